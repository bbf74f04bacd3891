package engine

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
)

// testDisk opens an engine. After a power loss, the next open sees what survived.
type testDisk interface {
	open(t require.TestingT) Engine
	losePower(t require.TestingT, e Engine)
}

type memoryDisk struct{ image *Image }

func (d *memoryDisk) open(require.TestingT) Engine           { return NewMemory(host.NewSystem(), d.image) }
func (d *memoryDisk) losePower(_ require.TestingT, e Engine) { d.image = e.(*Memory).Crash() }

type pebbleDisk struct{ fileSystem *vfs.MemFS }

func (d *pebbleDisk) open(t require.TestingT) Engine {
	e, err := OpenPebble("db", PebbleOptions{FileSystem: d.fileSystem, BlockCacheBytes: 1 << 20})
	require.NoError(t, err)
	return e
}

func (d *pebbleDisk) losePower(t require.TestingT, e Engine) {
	d.fileSystem = d.fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, 2))})
	require.NoError(t, e.Close())
}

var testDisks = map[string]func() testDisk{
	"memory": func() testDisk { return &memoryDisk{} },
	"pebble": func() testDisk { return &pebbleDisk{vfs.NewCrashableMem()} },
}

type contents map[string]string

func (c contents) deleteRange(span kv.Span) {
	maps.DeleteFunc(c, func(key, _ string) bool { return span.Contains([]byte(key)) })
}

func readContents(t require.TestingT, reader Reader) contents {
	iterator, err := reader.NewIterator(nil, nil)
	require.NoError(t, err)
	result := contents{}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		result[string(iterator.Key())] = string(iterator.Value())
	}
	require.NoError(t, iterator.Close())
	return result
}

var (
	keyGenerator   = rapid.StringMatching("[a-d]{1,2}")
	valueGenerator = rapid.StringMatching("[0-9]{0,3}")
)

// drawSpans returns sorted, disjoint ranges, some of them adjacent.
func drawSpans(t *rapid.T) (spans []kv.Span) {
	bounds := rapid.SliceOfNDistinct(keyGenerator, 2, 5, rapid.ID).Draw(t, "bounds")
	slices.Sort(bounds)
	for index := 1; index < len(bounds); index++ {
		if index == 1 || rapid.Bool().Draw(t, "isIncluded") {
			spans = append(spans, kv.Span{Start: []byte(bounds[index-1]), End: []byte(bounds[index])})
		}
	}
	return spans
}

// conformanceModel checks an engine against maps.
type conformanceModel struct {
	disk   testDisk
	engine Engine
	batch  Batch
	// states holds the contents at the last sync and after each later batch.
	states []contents
}

func (m *conformanceModel) getCurrent() contents { return m.states[len(m.states)-1] }

func (m *conformanceModel) commitBatch(t *rapid.T) {
	next := maps.Clone(m.getCurrent())
	// Drawn first: rapid abandons an action when it fails to draw distinct bounds.
	span := drawSpans(t)[0]
	for range rapid.IntRange(0, 6).Draw(t, "operationCount") {
		key, value := keyGenerator.Draw(t, "key"), valueGenerator.Draw(t, "value")
		switch rapid.IntRange(0, 9).Draw(t, "kind") {
		case 9:
			m.batch.DeleteRange(span.Start, span.End)
			next.deleteRange(span)
		case 8, 7:
			m.batch.Delete([]byte(key))
			delete(next, key)
		default:
			m.batch.Set([]byte(key), []byte(value))
			next[key] = value
		}
		require.False(t, m.batch.IsEmpty())
	}
	snapshot := m.engine.NewSnapshot()
	require.NoError(t, m.batch.Commit())
	require.True(t, m.batch.IsEmpty())
	require.Equal(t, m.getCurrent(), readContents(t, snapshot))
	require.NoError(t, snapshot.Close())
	m.states = append(m.states, next)
}

func (m *conformanceModel) sync(t *rapid.T) {
	require.NoError(t, m.engine.Sync())
	m.states = []contents{m.getCurrent()}
}

func (m *conformanceModel) ingest(t *rapid.T) {
	spans, next := drawSpans(t), maps.Clone(m.getCurrent())
	pairs := rapid.MapOf(keyGenerator, valueGenerator).Draw(t, "pairs")
	ingestion, err := m.engine.NewIngestion(spans)
	require.NoError(t, err)
	defer ingestion.Discard()
	for _, span := range spans {
		next.deleteRange(span)
	}
	for _, key := range slices.Sorted(maps.Keys(pairs)) {
		err := ingestion.Set([]byte(key), []byte(pairs[key]))
		if slices.ContainsFunc(spans, func(span kv.Span) bool { return span.Contains([]byte(key)) }) {
			require.NoError(t, err)
			require.ErrorContains(t, ingestion.Set([]byte(key), nil), "not above")
			next[key] = pairs[key]
		} else {
			require.ErrorContains(t, err, "outside the spans")
		}
	}
	if rapid.Bool().Draw(t, "shouldCommit") {
		require.NoError(t, ingestion.Commit())
		m.states = []contents{next}
	}
}

func (m *conformanceModel) crash(t *rapid.T) {
	m.disk.losePower(t, m.engine)
	m.engine = m.disk.open(t)
	m.batch = m.engine.NewBatch()
	recovered := readContents(t, m.engine)
	require.Contains(t, m.states, recovered)
	m.states = []contents{recovered}
}

func (m *conformanceModel) checkReads(t *rapid.T) {
	require.Equal(t, m.getCurrent(), readContents(t, m.engine))
	target, span := keyGenerator.Draw(t, "target"), drawSpans(t)[0]
	value, err := m.engine.Get([]byte(target))
	require.NoError(t, err)
	expectedValue, isPresent := m.getCurrent()[target]
	require.Equal(t, isPresent, value != nil)
	require.Equal(t, expectedValue, string(value))

	iterator, err := m.engine.NewIterator([]byte("x"), []byte("y"))
	require.NoError(t, err)
	iterator.SetBounds(span.Start, span.End)
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(m.getCurrent())), func(key string) bool { return !span.Contains([]byte(key)) })
	index, _ := slices.BinarySearch(keys, target)
	isValid := iterator.SeekGE([]byte(target))
	if rapid.Bool().Draw(t, "isSeekLT") {
		isValid, index = iterator.SeekLT([]byte(target)), index-1
	}
	for _, isForward := range rapid.SliceOfN(rapid.Bool(), 1, 6).Draw(t, "steps") {
		require.Equal(t, index >= 0 && index < len(keys), isValid)
		if !isValid {
			break
		}
		require.Equal(t, keys[index], string(iterator.Key()))
		if isForward {
			isValid, index = iterator.Next(), index+1
		} else {
			isValid, index = iterator.Prev(), index-1
		}
	}
	require.NoError(t, iterator.Close())
}

func TestConformance(t *testing.T) {
	for name, newDisk := range testDisks {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			m := &conformanceModel{disk: newDisk(), states: []contents{{}}}
			m.engine = m.disk.open(t)
			m.batch = m.engine.NewBatch()
			t.Repeat(map[string]func(*rapid.T){
				"": m.checkReads, "commit": m.commitBatch, "commitAgain": m.commitBatch,
				"sync": m.sync, "ingest": m.ingest, "crash": m.crash,
			})
			require.NoError(t, m.engine.Close())
		}))
	}
}

func commitPair(e Engine, key string) error {
	batch := e.NewBatch()
	batch.Set([]byte(key), []byte("value"))
	return batch.Commit()
}

func TestMemoryCrashKeepsEveryPrefixLength(t *testing.T) {
	keyCounts := map[int]bool{}
	for range 1000 {
		e := NewMemory(host.NewSystem(), nil)
		require.NoError(t, errors.Join(commitPair(e, "a"), e.Sync(), commitPair(e, "b"), commitPair(e, "c")))
		keyCounts[len(readContents(t, NewMemory(nil, e.Crash())))] = true
	}
	require.Equal(t, map[int]bool{1: true, 2: true, 3: true}, keyCounts)
}

func TestMemoryFaults(t *testing.T) {
	e := NewMemory(host.NewSystem(), nil)
	require.NoError(t, commitPair(e, "a"))
	oldImage := e.GetImage()
	e.SetStalled(true)
	result := make(chan error)
	go func() { result <- e.Sync() }()
	require.Never(t, func() bool { e.mutex.Lock(); defer e.mutex.Unlock(); return e.durableCount > 0 }, 50*time.Millisecond, time.Millisecond)
	require.NoError(t, commitPair(e, "b"))
	e.FailWrites(syscall.ENOSPC)
	require.ErrorIs(t, <-result, syscall.ENOSPC)
	require.ErrorIs(t, commitPair(e, "c"), syscall.ENOSPC)
	require.Equal(t, contents{"a": "value"}, readContents(t, NewMemory(nil, oldImage)))
}
