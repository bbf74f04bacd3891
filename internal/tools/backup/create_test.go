package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
)

func TestBackupHasOneRecordOfEachRequest(t *testing.T) {
	first, second, other := kv.CommittedRequest{Hash: [16]byte{1}, Timestamp: 5}, kv.CommittedRequest{Hash: [16]byte{1}, Timestamp: 7}, kv.CommittedRequest{Hash: [16]byte{2}, Timestamp: 6}
	require.Equal(t, []kv.CommittedRequest{first, other}, keepFirstRecords([]kv.CommittedRequest{second, other, first}))
}
