package scheduler

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
)

func TestOutcomesInUseDoNotDisplaceEachOther(t *testing.T) {
	const outcomeBytes, capacity, commonCount = 1000, 1000, 200
	var table subqueryTable
	table.initialize(capacity * outcomeBytes)
	loadOrStore := func(name string, argument int, timestamp kv.Timestamp) (isFound bool) {
		key := subqueryKey{name: name, arguments: strconv.Itoa(argument), stamp: kv.Stamp{Timestamp: timestamp}}
		found, hash := table.findOutcome(&key, nil)
		if found == nil {
			table.storeEntry(hash, &subqueryOutcome{key: key, byteCount: outcomeBytes})
		}
		return found != nil
	}
	for parentIndex := range 2 * capacity {
		for index := range commonCount {
			require.Equal(t, parentIndex > 0, loadOrStore("common", index/2, kv.Timestamp(1+index%2)))
		}
		require.False(t, loadOrStore("private", parentIndex, 1))
	}
	require.False(t, loadOrStore("private", capacity-1, 1), "the table is bounded")

	table.removeEntriesBelow(3)
	table.removeEntriesBelow(3)
	require.False(t, loadOrStore("common", 0, 1))
}
