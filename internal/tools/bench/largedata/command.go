package largedata

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/readset/readset/internal/tools/localcluster"
)

func (r *run) addServerFlags(arguments ...string) []string {
	return append(arguments, "--url", r.cluster.Servers[0].URL, "--admin-token-file", r.cluster.GetPath(localcluster.AdminTokenFile))
}

func (r *run) addStorageFlags(arguments ...string) []string {
	return append(arguments, "--join", strings.Join(r.cluster.GetStorageAddresses(), ","))
}

// commandUsage is what one process of the readset command has used.
type commandUsage struct {
	cpuTime   time.Duration
	peakBytes uint64 // resident
}

// runCommand passes the command's standard output to checkOutput, which may be nil.
func (r *run) runCommand(ctx context.Context, checkOutput func(io.Reader) error, arguments ...string) (usage commandUsage, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var messages bytes.Buffer
	command := exec.CommandContext(ctx, r.Command[0], slices.Concat(r.Command[1:], arguments)...)
	command.Stderr = &messages
	output, err := command.StdoutPipe()
	if err = cmp.Or(err, command.Start()); err != nil {
		return usage, err
	}
	peakBytes := make(chan uint64, 1)
	go func() { peakBytes <- followPeakBytes(ctx, command.Process.Pid) }()
	var checkErr error
	if checkOutput != nil {
		checkErr = checkOutput(output)
	}
	_, _ = io.Copy(io.Discard, output) // Wait reports a failure
	if err := command.Wait(); err != nil {
		return usage, fmt.Errorf("readset %s: %w: %s", arguments[0], err, messages.Bytes()[max(0, messages.Len()-2000):])
	}
	cancel()
	return commandUsage{command.ProcessState.UserTime() + command.ProcessState.SystemTime(), <-peakBytes}, checkErr
}

// followPeakBytes polls until ctx ends. The peak that wait4 reports would include the memory of this process at the fork.
func followPeakBytes(ctx context.Context, processID int) (peakBytes uint64) {
	for process, err := procfs.NewProc(processID); err == nil && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		status, _ := process.NewStatus() // fails once the process has ended
		peakBytes = max(peakBytes, status.VmHWM)
	}
	return peakBytes
}
