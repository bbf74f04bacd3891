package typescript

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/btree"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/typescript/quickjs"
)

const testSchema = `
import { defineSchema, defineTable, v } from "readset/server";
export default defineSchema({
  loads: defineTable({ id: v.string(), depot: v.string(), rate: v.number(), truck: v.optional(v.string()), extra: v.optional(v.any()) })
    .primaryKey(["id"])
    .index("by_depot", ["depot", "rate"]),
  bookings: defineTable({ truck: v.string(), day: v.integer() }).primaryKey(["truck", "day"]),
  notes: defineTable({ text: v.string() }),
});`

const testImports = `import { ApplicationError, internalMutation, mutation, query, v } from "readset/server";`

var testWallClock = time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC)

// memorySnapshot is a function.Snapshot that counts the round trips that a cold cache would make.
type memorySnapshot struct {
	pairs          *btree.BTreeG[kv.Pair]
	cachedKeys     map[string]bool // nil if everything is cached
	roundTripCount int
	delay          time.Duration
	err            error
	clock          function.Clock
	reservedBytes  int
	memoryErr      error // of ReserveMemory
}

func (s *memorySnapshot) GetClock() *function.Clock { return &s.clock }

func (s *memorySnapshot) fetch(keys ...[]byte) error {
	isMiss := false
	for _, key := range keys {
		if s.cachedKeys != nil && !s.cachedKeys[string(key)] {
			s.cachedKeys[string(key)], isMiss = true, true
		}
	}
	if isMiss {
		s.roundTripCount++
		time.Sleep(s.delay)
	}
	return s.err
}

func (s *memorySnapshot) Get(key []byte) ([]byte, error) {
	pair, _ := s.pairs.Get(kv.Pair{Key: key})
	return pair.Value, s.fetch(key)
}

func (s *memorySnapshot) GetBeforeWrite(key []byte) ([]byte, error) { return s.Get(key) }

func (s *memorySnapshot) PrefetchRanges([]kv.Span, bool, int) error { return nil }

func (s *memorySnapshot) ReserveMemory(byteCount int) error {
	s.reservedBytes += byteCount
	return s.memoryErr
}

func (s *memorySnapshot) Prefetch(keys [][]byte) error { return s.fetch(keys...) }

func (s *memorySnapshot) Scan(span kv.Span, reverse bool, _ int, visit func(key, value []byte) bool) error {
	if reverse {
		s.pairs.Descend(kv.Pair{Key: span.End}, func(pair kv.Pair) bool {
			return bytes.Equal(pair.Key, span.End) || span.Contains(pair.Key) && visit(pair.Key, pair.Value)
		})
	} else {
		s.pairs.Ascend(kv.Pair{Key: span.Start}, func(pair kv.Pair) bool {
			return span.Contains(pair.Key) && visit(pair.Key, pair.Value)
		})
	}
	return s.fetch(span.Start)
}

// testApp is a loaded app on a database in memory.
type testApp struct {
	t        testing.TB
	program  function.Program
	snapshot *memorySnapshot
	identity function.Identity
	log      bytes.Buffer
}

func writeFiles(t testing.TB, directory string, files map[string]string) {
	for name, contents := range files {
		file := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(file), 0o755))
		require.NoError(t, os.WriteFile(file, []byte(contents), 0o644))
	}
}

// writeApp returns a directory with testSchema and the files.
func writeApp(t testing.TB, files map[string]string) string {
	directory := t.TempDir()
	writeFiles(t, directory, map[string]string{"schema.ts": testSchema})
	writeFiles(t, directory, files)
	return directory
}

func loadApp(t testing.TB, directory string, limits quickjs.Limits) (*testApp, error) {
	encodedBundle, err := Build(directory)
	if err != nil {
		return nil, err
	}
	return loadBundle(t, encodedBundle, limits)
}

func loadBundle(t testing.TB, encodedBundle []byte, limits quickjs.Limits) (*testApp, error) {
	pairs := btree.NewBTreeGOptions(func(a, b kv.Pair) bool { return bytes.Compare(a.Key, b.Key) < 0 }, btree.Options{NoLocks: true})
	app := &testApp{t: t, snapshot: &memorySnapshot{pairs: pairs}}
	code, err := loadWithLimits(encodedBundle, slog.New(slog.NewTextHandler(&app.log, nil)), limits)
	if err != nil {
		return nil, err
	}
	app.program, err = code.Bind(schema.Compile(schema.Layout{}.Evolve(code.GetDefinition()), nil))
	return app, err
}

// newTestApp loads the module "app", whose source follows testImports on the first line.
func newTestApp(t testing.TB, source string) *testApp {
	app, err := loadApp(t, writeApp(t, map[string]string{"app.ts": testImports + source}), defaultLimits)
	require.NoError(t, err)
	return app
}

func (a *testApp) findFunction(name string) function.Function {
	found, err := a.program.FindFunction(name)
	require.NoError(a.t, err)
	return found
}

// run executes a function and applies its writes.
func (a *testApp) run(name, arguments string) (function.Outcome, error) {
	found := a.findFunction(name)
	canonical, err := found.CanonicalizeArguments([]byte(arguments))
	if err != nil {
		return function.Outcome{}, err
	}
	outcome, err := found.Run(&function.Call{Arguments: canonical, Identity: a.identity, Snapshot: a.snapshot, WallClock: testWallClock})
	for _, write := range outcome.Writes {
		if a.snapshot.pairs.Set(write); len(write.Value) == 0 {
			a.snapshot.pairs.Delete(write)
		}
	}
	return outcome, err
}

func (a *testApp) requireValue(name, arguments string) string {
	outcome, err := a.run(name, arguments)
	require.NoError(a.t, err)
	require.Nil(a.t, outcome.Thrown)
	return string(outcome.Value)
}

func (a *testApp) requireThrown(name string) *function.Error {
	outcome, err := a.run(name, "{}")
	require.NoError(a.t, err)
	require.NotNil(a.t, outcome.Thrown, "%s returned %s", name, outcome.Value)
	require.Empty(a.t, outcome.Writes)
	return outcome.Thrown
}

func requireErrorCode(t testing.TB, expected errorcode.Code, err error) {
	actual, isClassified := errors.AsType[*function.Error](err)
	require.True(t, isClassified, "error: %v", err)
	require.Equal(t, expected, actual.Code)
}
