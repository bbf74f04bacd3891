package history

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/readset/readset/internal/server/function"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/testing/simulation/application"
)

// model is the multi-version database that serial execution builds.
type model struct {
	keys     [][]byte // every possible key, in order
	versions map[string][]version
	commits  []commit // in timestamp order
}

type version struct {
	timestamp kv.Timestamp
	value     []byte
}

type commit struct {
	Reply  // the first
	writes []kv.Pair
}

// executeSerially checks that mutations are serializable in timestamp order, and that all attempts
// of a request got one answer.
func (h *History) executeSerially() (*model, error) {
	m := &model{keys: application.ListKeys(), versions: map[string][]version{}}
	mutations := slices.DeleteFunc(slices.Clone(h.Mutations), func(mutation *Mutation) bool { return len(mutation.Replies) == 0 })
	slices.SortStableFunc(mutations, func(a, b *Mutation) int { return cmp.Compare(a.Replies[0].Timestamp, b.Replies[0].Timestamp) })
	for _, mutation := range mutations {
		reply := mutation.Replies[0]
		for _, other := range mutation.Replies[1:] {
			if other.Timestamp != reply.Timestamp || other.Result != reply.Result {
				return nil, newViolation("P6 (at most once)", other.Time, "%+v was answered with both %+v and %+v", mutation.Call, reply, other)
			}
		}
		if count := len(m.commits); count > 0 && m.commits[count-1].Timestamp == reply.Timestamp {
			return nil, newViolation("P6 (unique timestamps)", reply.Time, "%+v shares timestamp %d with another mutation", mutation.Call, reply.Timestamp)
		}
		expected, _ := m.execute(mutation.Call, reply.Result.CatalogVersion, reply.Timestamp)
		if expected.Result != reply.Result {
			return nil, newViolation("P6 (serializability)", reply.Time, "%+v at %d returned %+v; serial execution returns %+v",
				mutation.Call, reply.Timestamp, reply.Result, expected.Result)
		}
		m.commits = append(m.commits, commit{Reply: reply, writes: expected.Writes})
		for _, write := range expected.Writes {
			m.versions[string(write.Key)] = append(m.versions[string(write.Key)], version{reply.Timestamp, write.Value})
		}
	}
	return m, nil
}

// execute returns the exact outcome of call at timestamp, and the snapshot with its read set.
func (m *model) execute(call application.Call, catalogVersion uint64, timestamp kv.Timestamp) (application.Execution, *modelSnapshot) {
	s := &modelSnapshot{model: m, timestamp: timestamp, clock: function.Clock{Timestamp: timestamp}}
	execution, _ := application.Execute(call, catalogVersion, s) // a modelSnapshot returns no error
	return execution, s
}

// findVersion returns the newest version of key at or below timestamp, or the zero version.
func (m *model) findVersion(key []byte, timestamp kv.Timestamp) version {
	versions := m.versions[string(key)]
	if count := sort.Search(len(versions), func(index int) bool { return versions[index].timestamp > timestamp }); count > 0 {
		return versions[count-1]
	}
	return version{}
}

func (m *model) listCommitsAbove(timestamp kv.Timestamp) []commit {
	return m.commits[sort.Search(len(m.commits), func(index int) bool { return m.commits[index].Timestamp > timestamp }):]
}

func (m *model) listPairs(span kv.Span, isReverse bool, timestamp kv.Timestamp) (pairs []kv.Pair) {
	start, _ := slices.BinarySearchFunc(m.keys, span.Start, bytes.Compare)
	for _, key := range m.keys[start:] {
		if !span.Contains(key) {
			break
		}
		if value := m.findVersion(key, timestamp).value; len(value) > 0 && !kv.IsExpired(key, value, timestamp) {
			pairs = append(pairs, kv.Pair{Key: key, Value: value})
		}
	}
	if isReverse {
		slices.Reverse(pairs)
	}
	return pairs
}

// modelSnapshot implements function.Snapshot.
type modelSnapshot struct {
	model     *model
	timestamp kv.Timestamp
	readSet   []kv.Span
	clock     function.Clock
}

func (s *modelSnapshot) GetClock() *function.Clock { return &s.clock }

func (s *modelSnapshot) Get(key []byte) ([]byte, error) {
	s.readSet = append(s.readSet, kv.Span{Start: key})
	return s.clock.ReadValue(key, s.model.findVersion(key, s.timestamp).value), nil
}

func (s *modelSnapshot) GetBeforeWrite(key []byte) ([]byte, error) { return s.Get(key) }

func (s *modelSnapshot) Scan(span kv.Span, isReverse bool, _ int, visit func(key, value []byte) bool) error {
	for _, pair := range s.model.listPairs(span, isReverse, s.timestamp) {
		if visit(pair.Key, s.clock.ReadValue(pair.Key, pair.Value)) {
			continue
		}
		if isReverse {
			span.Start = pair.Key
		} else {
			span.End = kv.GetSuccessor(pair.Key)
		}
		break
	}
	s.readSet = append(s.readSet, span)
	return nil
}

func (*modelSnapshot) PrefetchRanges([]kv.Span, bool, int) error { return nil }
func (*modelSnapshot) ReserveMemory(int) error                   { return nil }

func (*modelSnapshot) Prefetch([][]byte) error { return nil }

// checkReads checks that each read is exact for the part of its span that it claims to cover.
func (h *History) checkReads(m *model) error {
	isEqual := func(a, b kv.Pair) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }
	for _, read := range h.Reads {
		span := read.Range.Span
		if resumeKey := read.Result.ResumeKey; resumeKey != nil && read.Range.Reverse {
			span.Start = resumeKey
		} else if resumeKey != nil {
			span.End = resumeKey
		}
		if expected := m.listPairs(span, read.Range.Reverse, read.Stamp.Timestamp); !slices.EqualFunc(expected, read.Result.Pairs, isEqual) {
			return newViolation("P1 (exact reads)", read.Time, "read of %v at %d returned %q, expected %q", span, read.Stamp.Timestamp, read.Result.Pairs, expected)
		}
	}
	return nil
}

// findFirstWrite returns the acknowledgement of the first commit above timestamp that writes into
// readSet, and whether there is one.
func (m *model) findFirstWrite(readSet []kv.Span, timestamp kv.Timestamp) (Reply, bool) {
	for _, c := range m.listCommitsAbove(timestamp) {
		for _, write := range c.writes {
			if slices.ContainsFunc(readSet, func(span kv.Span) bool { return span.Contains(write.Key) }) {
				return c.Reply, true
			}
		}
	}
	return Reply{}, false
}
