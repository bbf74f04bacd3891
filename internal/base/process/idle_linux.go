package process

import (
	"bytes"
	"errors"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// clockTick is the unit of /proc/stat.
const clockTick = 10 * time.Millisecond

// getIdleTime returns the time for which the cores that the process may use ran no process. That includes the time that a
// hypervisor has stolen: a thread keeps its processor meanwhile, so fewer processors would not help another process.
func getIdleTime() (time.Duration, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return 0, err
	}
	statistics, err := os.ReadFile("/proc/stat")
	if err != nil {
		return 0, err
	}
	return parseIdleTime(statistics, allowed.IsSet)
}

// parseIdleTime takes a tenth of the time of procfs.FS.Stat, which scans every column of every core.
func parseIdleTime(statistics []byte, isAllowed func(core int) bool) (idleTime time.Duration, _ error) {
	const idleColumn, diskWaitColumn, stolenColumn = 4, 5, 8
	for line := range bytes.Lines(statistics) {
		name, _, _ := bytes.Cut(line, []byte(" "))
		number, isCore := bytes.CutPrefix(name, []byte("cpu"))
		if !isCore || len(number) == 0 {
			continue
		}
		core, err := strconv.Atoi(string(number))
		if err != nil || !isAllowed(core) {
			continue
		}
		column := 0
		for field := range bytes.FieldsSeq(line) {
			if column == idleColumn || column == diskWaitColumn || column == stolenColumn {
				tickCount, _ := strconv.ParseInt(string(field), 10, 64)
				idleTime += time.Duration(tickCount) * clockTick
			}
			column++
		}
	}
	if idleTime == 0 {
		return 0, errors.ErrUnsupported // a sandbox that reports no times
	}
	return idleTime, nil
}
