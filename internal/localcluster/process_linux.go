package localcluster

import "syscall"

// newProcessAttributes keeps a terminal's SIGINT from a node, which is stopped in order instead, and
// kills the node if the thread that started it ends.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
