package localcluster

import (
	"os/exec"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestPauseReturnsOnceTheProcessHasStopped(t *testing.T) {
	command := exec.CommandContext(t.Context(), "sleep", "600")
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	node := &Node{process: &process{handle: command.Process}}
	child, err := procfs.NewProc(command.Process.Pid)
	require.NoError(t, err)
	for range 1000 {
		node.Pause()
		status, err := child.Stat()
		require.NoError(t, err)
		require.Equal(t, "T", status.State)
		node.Resume()
	}
}
