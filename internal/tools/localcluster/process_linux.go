package localcluster

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// newProcessAttributes keeps a terminal's SIGINT from a node, which is stopped in order instead, and
// kills the node if the thread that started it ends.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// waitUntilStopped returns once the child pid has stopped or ended, and leaves its status to be collected.
func waitUntilStopped(pid int) {
	for {
		if err := unix.Waitid(unix.P_PID, pid, &unix.Siginfo{}, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil); !errors.Is(err, unix.EINTR) {
			return
		}
	}
}
