package daemon

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/peer"
)

func TestClockFileMeasuresAStopWithinOneBoot(t *testing.T) {
	const measured, second = kv.Timestamp(1_800_000_000_000_000), kv.Timestamp(1_000_000)
	path, now := filepath.Join(t.TempDir(), clockFileName), bootTime{"first", time.Hour}
	openFile := func() *clockFile { return &clockFile{path: path, readClock: func() bootTime { return now }} }
	file := openFile()
	require.NoError(t, file.saveTime(peer.Measurement{}))
	require.Zero(t, openFile().loadTime())
	require.NoError(t, file.saveTime(peer.Measurement{Time: measured}))
	now.uptime += time.Minute
	require.Equal(t, measured+60*second, openFile().loadTime().Time)
	require.NoError(t, file.saveTime(peer.Measurement{Time: measured + 100*second}))
	require.Equal(t, measured+100*second, openFile().loadTime().Time, "after a confirmed step")
	require.NoError(t, file.saveTime(peer.Measurement{Time: measured + 80*second}))
	require.NoError(t, file.saveTime(peer.Measurement{}))
	require.Equal(t, measured+80*second, openFile().loadTime().Time, "after timestamps have stood still")
	recent := peer.Measurement{Time: measured + 80*second, Since: measured + 80*second}
	require.NoError(t, file.saveTime(recent))
	require.Equal(t, recent, openFile().loadTime(), "after a current stamp")

	text, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, bootID := range []string{"second", ""} {
		now.bootID = bootID
		require.Zero(t, openFile().loadTime())
	}
	now.bootID = "first"
	for length := range len(text) {
		require.NoError(t, os.WriteFile(path, text[:length], 0o600))
		require.Zero(t, openFile().loadTime(), "%q", text[:length])
	}
}
