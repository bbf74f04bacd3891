package actor

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/format"
)

func TestOnlyIngestionsAndLargeWritesWithoutRequestsAreBulkWrites(t *testing.T) {
	newPrepare := func(keyCount int, records ...*format.RequestRecord) *format.Command {
		writes := kv.PackPairs(slices.Repeat([]kv.Pair{{Key: []byte("key"), Value: []byte("value")}}, keyCount))
		return &format.Command{Body: &format.Command_Prepare{Prepare: &format.Prepare{Writes: writes, Records: records}}}
	}
	assert.True(t, isBulkWrite(newPrepare(minBulkKeyCount)))
	assert.True(t, isBulkWrite(&format.Command{Body: &format.Command_Ingest{Ingest: &format.Ingest{}}}))
	assert.False(t, isBulkWrite(newPrepare(minBulkKeyCount-1)))
	assert.False(t, isBulkWrite(newPrepare(minBulkKeyCount, &format.RequestRecord{})))
	assert.False(t, isBulkWrite(&format.Command{Body: &format.Command_Resolve{Resolve: &format.Resolve{}}}))
}
