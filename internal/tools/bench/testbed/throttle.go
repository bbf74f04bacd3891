package testbed

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// throttleInterval is how often ThrottleCPU compares a node's use with its quota.
const throttleInterval = time.Millisecond

// ReadCPUTime returns the CPU time of the node's process, which must be running.
func (n *Node) ReadCPUTime() (time.Duration, error) {
	const schedulerClock = 2 // the id is that of clock_getcpuclockid(3)
	var value unix.Timespec
	if err := unix.ClockGettime(int32(^n.process.PID<<3|schedulerClock), &value); err != nil {
		return 0, fmt.Errorf("read the CPU time of %s: %w", n, err)
	}
	return time.Duration(value.Nano()), nil
}

// ThrottleCPU holds the node to a number of cores until ctx ends. Like a quota of a control group, but without
// privileges, it stops the process whenever that is ahead of its quota.
func (n *Node) ThrottleCPU(ctx context.Context, cores float64) error {
	defer n.Resume()
	startCPUTime, err := n.ReadCPUTime()
	startTime, isPaused := time.Now(), false
	for cpuTime := startCPUTime; err == nil && ctx.Err() == nil; cpuTime, err = n.ReadCPUTime() {
		if isAhead := (cpuTime - startCPUTime).Seconds() > cores*time.Since(startTime).Seconds(); isAhead != isPaused {
			if isPaused = isAhead; isPaused {
				n.Pause()
			} else {
				n.Resume()
			}
		}
		time.Sleep(throttleInterval)
	}
	return err
}
