package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/bulk"
)

// Behind a partition, the server keeps sending while the command waits for a line and then reconnects.
func TestStorageKeepsChangesForAsLongAsTheCommandReconnects(t *testing.T) {
	require.Greater(t, bulk.ResumeMargin, transferIdleTimeout+reconnectTimeout)
}
