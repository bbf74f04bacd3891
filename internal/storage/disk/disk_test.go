package disk

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
)

func runTask(task func()) (err error) {
	defer Recover(&err)
	task()
	return nil
}

func TestWritesStayInTheBatchUntilARead(t *testing.T) {
	store := engine.NewMemory(host.NewSystem(), nil)
	writer, other, loaded := New(store), New(store), &format.StoredRequest{}
	for _, key := range []string{"long key", "b", "a"} {
		record := &format.StoredRequest{Reply: []byte(key)}
		require.Equal(t, record.SizeVT(), writer.Put([]byte(key), record))
	}
	require.False(t, other.Load([]byte("a"), loaded))
	var replies []string
	writer.Scan(kv.KeySpace, func(key, value []byte) bool {
		Decode(key, value, loaded)
		replies = append(replies, string(loaded.Reply))
		return len(replies) < 2
	})
	require.Equal(t, []string{"a", "b"}, replies)
	require.True(t, other.Load([]byte("long key"), loaded))
	require.Equal(t, "long key", string(loaded.Reply))
}

func TestRecoverReturnsOnlyFailuresOfTheDisk(t *testing.T) {
	store := engine.NewMemory(host.NewSystem(), nil)
	d := New(store)
	d.Set([]byte("key"), []byte{0xff})
	require.ErrorContains(t, runTask(func() { d.Load([]byte("key"), &format.StoredRequest{}) }), `corrupt record at engine key "key"`)
	store.FailWrites(syscall.ENOSPC)
	d.Delete([]byte("key"))
	require.ErrorIs(t, runTask(func() { d.Flush() }), syscall.ENOSPC)
	require.PanicsWithValue(t, "invariant", func() { _ = runTask(func() { panic("invariant") }) })
}
