package cache

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"sync/atomic"
	"unsafe"

	"github.com/readset/readset/internal/cluster/kv"
)

const (
	// historyMicroseconds and maxHistoryBytes bound the superseded versions that an entry keeps for
	// snapshots behind the frontier. An older snapshot reads storage.
	historyMicroseconds = 1_000_000
	maxHistoryBytes     = 8 << 10

	// An entry outgrows these only if writes continue while its frontier is stalled. It is dropped.
	maxEntryVersionCount = 1024
	maxEntryBytes        = 4 * kv.MaxValueBytes

	entryHeaderBytes   = 24 // size (4), version count (4), base (8), limit (8); then one offset per version
	offsetBytes        = 4
	versionHeaderBytes = 10 // timestamp (8), key length (2); then the key and the value
)

// version is one value of a key. An empty value means that the key is absent.
type version struct {
	key, value []byte
	timestamp  kv.Timestamp // 0 for the value at the base of the entry
}

func (v *version) getSize() int {
	return offsetBytes + versionHeaderBytes + len(v.key) + len(v.value)
}

// compareVersions orders by key, then newest first.
func compareVersions(a, b version) int {
	return cmp.Or(bytes.Compare(a.key, b.key), cmp.Compare(b.timestamp, a.timestamp))
}

// validity is the timestamps [base, limit) that an entry can answer, as far as its span's frontier has reached them.
type validity struct {
	base kv.Timestamp
	// limit is that of the first intent above the base whose value nobody has fetched, or noLimit.
	limit kv.Timestamp
}

const noLimit = kv.Timestamp(math.MaxUint64)

// entry holds the exact content of a span at a base timestamp, and every delivered write to the span above the base.
//
// An entry is one immutable allocation without pointers: readers need no lock, and the collector
// does not scan it. A write replaces the whole entry.
type entry []byte

// newEntry packs versions, which are in compareVersions order.
func newEntry(valid validity, versions []version) entry {
	e := make(entry, entryHeaderBytes+sumSizes(versions))
	binary.LittleEndian.PutUint32(e, uint32(len(e)))
	binary.LittleEndian.PutUint32(e[4:], uint32(len(versions)))
	binary.LittleEndian.PutUint64(e[8:], valid.base)
	binary.LittleEndian.PutUint64(e[16:], valid.limit)
	offset := entryHeaderBytes + offsetBytes*len(versions)
	for index, v := range versions {
		binary.LittleEndian.PutUint32(e[entryHeaderBytes+offsetBytes*index:], uint32(offset))
		binary.LittleEndian.PutUint64(e[offset:], v.timestamp)
		binary.LittleEndian.PutUint16(e[offset+8:], uint16(len(v.key)))
		offset += versionHeaderBytes
		offset += copy(e[offset:], v.key)
		offset += copy(e[offset:], v.value)
	}
	return e
}

func sumSizes(versions []version) int {
	size := 0
	for index := range versions {
		size += versions[index].getSize()
	}
	return size
}

func (e entry) getCount() int         { return int(binary.LittleEndian.Uint32(e[4:])) }
func (e entry) getBase() kv.Timestamp { return binary.LittleEndian.Uint64(e[8:]) }

func (e entry) getValidity() validity {
	return validity{e.getBase(), binary.LittleEndian.Uint64(e[16:])}
}

func (e entry) isValidAt(at kv.Timestamp) bool {
	return e.getBase() <= at && at < binary.LittleEndian.Uint64(e[16:])
}

func (e entry) getOffset(index int) int {
	return int(binary.LittleEndian.Uint32(e[entryHeaderBytes+offsetBytes*index:]))
}

func (e entry) getTimestamp(index int) kv.Timestamp {
	return binary.LittleEndian.Uint64(e[e.getOffset(index):])
}

func (e entry) getKey(index int) []byte {
	start := e.getOffset(index) + versionHeaderBytes
	end := start + int(binary.LittleEndian.Uint16(e[start-2:]))
	return e[start:end:end]
}

// getValue returns nil for an absent key.
func (e entry) getValue(index int) []byte {
	start := e.getOffset(index) + versionHeaderBytes
	start += int(binary.LittleEndian.Uint16(e[start-2:]))
	end := len(e)
	if index+1 < e.getCount() {
		end = e.getOffset(index + 1)
	}
	if start == end {
		return nil
	}
	return e[start:end:end]
}

// findVersion returns the index of the version at the timestamp, in the entry of a point.
func (e entry) findVersion(at kv.Timestamp) int {
	index := 0
	for e.getTimestamp(index) > at {
		index++
	}
	return index
}

// seekKey returns the index of the first version whose key is at least key.
func (e entry) seekKey(key []byte) int {
	return sort.Search(e.getCount(), func(index int) bool { return bytes.Compare(e.getKey(index), key) >= 0 })
}

// isVisible reports whether the version at index is the newest of its key at the timestamp.
func (e entry) isVisible(index int, at kv.Timestamp) bool {
	if e.getTimestamp(index) > at {
		return false
	}
	if index == 0 {
		return true
	}
	previous := e.getTimestamp(index - 1)
	return previous == 0 || previous > at || !bytes.Equal(e.getKey(index-1), e.getKey(index))
}

// findPair returns an immutable copy of key, which must be in the entry's span, with its value.
func (e entry) findPair(key []byte, at kv.Timestamp) kv.Pair {
	for index := e.seekKey(key); index < e.getCount() && bytes.Equal(e.getKey(index), key); index++ {
		if e.getTimestamp(index) <= at {
			return kv.Pair{Key: e.getKey(index), Value: e.getValue(index)}
		}
	}
	return kv.Pair{Key: bytes.Clone(key)}
}

// visitPairs visits the live pairs of the range span until visit returns false, and reports
// whether it visited them all.
func (e entry) visitPairs(span kv.Span, reverse bool, at kv.Timestamp, visit func(key, value []byte) bool) bool {
	index, end, step := e.seekKey(span.Start), e.seekKey(span.End), 1
	if reverse {
		index, end, step = end-1, index-1, -1
	}
	for ; index != end; index += step {
		if !e.isVisible(index, at) {
			continue
		}
		if value := e.getValue(index); value != nil && !visit(e.getKey(index), value) {
			return false
		}
	}
	return true
}

// appendVersions appends the versions in the index range [start, end).
func (e entry) appendVersions(versions []version, start, end int) []version {
	for index := start; index < end; index++ {
		versions = append(versions, version{e.getKey(index), e.getValue(index), e.getTimestamp(index)})
	}
	return versions
}

// atomicEntry holds an entry in one word. The entry's header supplies its length.
type atomicEntry struct {
	firstByte atomic.Pointer[byte]
}

func (a *atomicEntry) store(e entry) { a.firstByte.Store(unsafe.SliceData(e)) }

func (a *atomicEntry) load() entry { return expandEntry(a.firstByte.Load()) }

func expandEntry(firstByte *byte) entry {
	if firstByte == nil {
		return nil
	}
	return unsafe.Slice(firstByte, binary.LittleEndian.Uint32(unsafe.Slice(firstByte, 4)))
}

// draft is the mutable form of an entry.
type draft struct {
	validity
	versions []version
}

// loadEntry replaces the content of the draft with that of e.
func (d *draft) loadEntry(e entry) {
	d.validity, d.versions = e.getValidity(), e.appendVersions(d.versions[:0], 0, e.getCount())
}

// addVersion reports whether the write was new. Writes arrive in any order, and may repeat.
func (d *draft) addVersion(write version) bool {
	index, isPresent := slices.BinarySearchFunc(d.versions, write, compareVersions)
	if isPresent || write.timestamp <= d.base {
		return false
	}
	d.versions = slices.Insert(d.versions, index, write)
	return true
}

// isEmpty reports whether the newest version of every key is a tombstone.
func (d *draft) isEmpty() bool {
	for index, v := range d.versions {
		if len(v.value) > 0 && (index == 0 || !bytes.Equal(v.key, d.versions[index-1].key)) {
			return false
		}
	}
	return true
}

func (d *draft) isOversized() bool {
	return len(d.versions) > maxEntryVersionCount || sumSizes(d.versions) > maxEntryBytes
}

// compactHistory brings the history within its bounds.
func (d *draft) compactHistory(span kv.Span, frontier kv.Frontier) {
	d.foldHistory(span, d.chooseHorizon(), frontier)
}

// foldHistory folds the versions of span up to limit into the base. The base never passes the
// frontier: a write at or below the base is ignored, so none may still be undelivered.
func (d *draft) foldHistory(span kv.Span, limit kv.Timestamp, frontier kv.Frontier) {
	horizon := kv.Timestamp(0)
	for index := range d.versions {
		if timestamp := d.versions[index].timestamp; timestamp <= limit {
			horizon = max(horizon, timestamp)
		}
	}
	// Frontier.Get visits every lock in span, and a large transaction has one for each of its writes.
	if horizon > frontier.GetMinimum() {
		horizon = min(horizon, frontier.Get(span))
	}
	kept := d.versions[:0]
	var foldedKey []byte
	for _, v := range d.versions {
		if v.timestamp > horizon {
			kept = append(kept, v)
			continue
		}
		if bytes.Equal(v.key, foldedKey) {
			continue
		}
		foldedKey, d.base, v.timestamp = v.key, max(d.base, v.timestamp), 0
		if span.IsPoint() || len(v.value) > 0 {
			kept = append(kept, v)
		}
	}
	d.versions = kept
}

// chooseHorizon returns a timestamp above which the history is within its bounds.
func (d *draft) chooseHorizon() kv.Timestamp {
	var newest kv.Timestamp
	for index := range d.versions {
		newest = max(newest, d.versions[index].timestamp)
	}
	for age := min(newest, historyMicroseconds); ; age /= 2 {
		size := 0
		for index := range d.versions {
			if d.versions[index].timestamp > newest-age {
				size += d.versions[index].getSize()
			}
		}
		if size <= maxHistoryBytes {
			return newest - age
		}
	}
}
