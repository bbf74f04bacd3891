package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
)

// Any field of a message from another process may be absent.
func TestAbsentMessagesConvertToZeroValues(t *testing.T) {
	var prepare *Prepare
	require.Equal(t, []any{kv.TransactionID{}, kv.Priority{}, kv.Span{}, kv.Span{}, kv.Stamp{}, kv.Stamp{}}, []any{
		prepare.GetId().ToKV(), prepare.GetPriority().ToKV(), (*Span)(nil).ToKV(), (*Region)(nil).GetSpan(), (*Stamp)(nil).ToKV(), (*FencedStamp)(nil).ToKV(),
	})
	require.Nil(t, (*Region)(nil).FindReplica(1))
	require.Nil(t, (*ClusterInfo)(nil).FindStore(1))
}

func TestConversionsRoundTrip(t *testing.T) {
	id, priority, stamp := kv.TransactionID{SnapshotTimestamp: 1, Nonce: 2}, kv.Priority{Timestamp: 3, Nonce: 4}, kv.Stamp{Timestamp: 5, CatalogVersion: 6}
	require.Equal(t, []any{id, priority, stamp, kv.KeySpace},
		[]any{NewTransactionID(id).ToKV(), NewPriority(priority).ToKV(), NewStamp(stamp).ToKV(), NewSpan(kv.KeySpace).ToKV()})
}

func TestClusterInfoIsOrderedByTermAndThenVersion(t *testing.T) {
	ascending := []*ClusterInfo{nil, {SystemTerm: 1, Version: 8}, {SystemTerm: 1, Version: 9}, {SystemTerm: 2, Version: 1}}
	for index, info := range ascending {
		for otherIndex, other := range ascending {
			require.Equal(t, index > otherIndex, info.IsNewer(other))
		}
	}
}
