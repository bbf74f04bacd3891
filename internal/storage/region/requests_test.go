package region

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/wire"
)

func TestRecordsAreFoundInAStoreWithoutMaxRequestMillis(t *testing.T) {
	d := disk.New(engine.NewMemory(host.NewSystem(), nil))
	Create(d, &wire.RegionState{Region: &wire.Region{Id: 2, Generation: 1, Start: []byte("b"), End: []byte("e")}}, nil, nil)
	putRecord := func(anchor string, timeMillis uint64) *wire.RequestRecord {
		record := &wire.RequestRecord{Anchor: []byte(anchor), TimeMillis: timeMillis, Hash: make([]byte, keys.RequestHashLength)}
		d.Put(keys.GetRequest(record), &wire.StoredRequest{CommitTimestamp: 1})
		return record
	}
	putRecord("a", 99) // of the neighboring regions
	putRecord("e", 99)
	records := []*wire.RequestRecord{putRecord("b", 20), putRecord("c", 10), putRecord("c", 40), putRecord("cc", 5), putRecord("d", 30)}

	state := Load(d, 2)
	for _, record := range records {
		require.NotNil(t, state.FindRequest(record), "%v", record)
	}
	require.EqualValues(t, 40, state.Applied.MaxRequestMillis)
}
