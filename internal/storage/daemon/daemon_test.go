package daemon

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDiskReserveIsIndependentOfTheDiskSize(t *testing.T) {
	for _, totalBytes := range []uint64{3 << 30, 1 << 40} {
		require.True(t, isDiskFull(vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: 2<<30 - 1}))
		require.False(t, isDiskFull(vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: 2 << 30}))
	}
}
