package gateway

import (
	"bytes"
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"
	"unicode/utf8"

	"github.com/readset/readset/internal/base/memory"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/scheduler"
)

// maxCachedDeltas bounds the bases for which one value keeps a delta. Subscribers that keep up all
// have the same base.
const maxCachedDeltas = 8

// maxPrefetchedBytes is the start of a value, after which the processor prefetches by itself.
const maxPrefetchedBytes = 1 << 10

// maxInlineDeltaBytes holds the change of a few fields.
const maxInlineDeltaBytes = 80

// valueBytes is the memory of an encodedValue, its scheduler.Result and a small delta.
const valueBytes = 512

var lastValueID atomic.Uint64

// encodedValue is the wire form of one result. All subscribers of the result share it, so its
// deltas and its hash are computed once.
type encodedValue struct {
	id            uint64          // names the value as a base without keeping it alive
	text          []byte          // nil if the query threw
	isLowPriority bool            // see scheduler.Result
	thrown        *function.Error // nil if it returned

	pushCount atomic.Int32 // of subscribers that changed to the value; it stops near maxPromptPushCount
	deltas    atomic.Pointer[cachedDelta]
	mutex     sync.Mutex // held to compute a delta, and guards hash
	hash      string
	memory    budget.Shared
	// Most values have one short delta, which needs no allocation.
	firstDelta   cachedDelta
	firstSplices [maxInlineDeltaBytes]byte
}

// cachedDelta is a node of an immutable list.
type cachedDelta struct {
	baseID            uint64
	splices           []byte // nil if the full value is about as short
	next              *cachedDelta
	length, byteCount int // of the list from this node
}

func getEncodedValue(result *scheduler.Result) *encodedValue {
	if result.Encoding.Load() == nil {
		result.Encoding.CompareAndSwap(nil, newEncodedValue(result, normalizeValue(result.Value)))
	}
	return result.Encoding.Load().(*encodedValue)
}

func newEncodedValue(result *scheduler.Result, text []byte) *encodedValue {
	value := &encodedValue{id: lastValueID.Add(1), text: text, thrown: result.Thrown.Redact(), isLowPriority: result.IsLowPriority}
	value.memory.ByteCount = valueBytes + result.GetRetainedBytes()
	if !value.isTextOf(result) {
		value.memory.ByteCount += cap(text)
	}
	if value.thrown != result.Thrown {
		value.memory.ByteCount += len(value.thrown.Message) + len(value.thrown.Data) + len(value.thrown.Detail)
	}
	return value
}

// isTextOf reports whether the value of result has needed no normalization.
func (v *encodedValue) isTextOf(result *scheduler.Result) bool {
	return len(v.text) == 0 || &v.text[0] == &result.Value[0]
}

// EncodePatch implements scheduler.PatchEncoder. It reads only the edited parts of both texts.
func (v *encodedValue) EncodePatch(base, patched *scheduler.Result, edits []protocol.Edit) {
	if !v.isTextOf(base) || slices.ContainsFunc(edits, func(edit protocol.Edit) bool { return !isNormalized(patched.Value[edit.Start:edit.End]) }) {
		return
	}
	value := newEncodedValue(patched, patched.Value)
	value.memory.ByteCount += len(value.addDelta(v, edits))
	patched.Encoding.Store(value)
}

func isNormalized(text []byte) bool {
	return utf8.Valid(text) && bytes.IndexByte(text, '\n') < 0 && bytes.IndexByte(text, '\r') < 0 && bytes.IndexByte(text, '\t') < 0
}

// normalizeValue returns JSON without control characters or invalid UTF-8: a newline would divide
// a line, and invalid UTF-8 makes a browser close the socket. Only a Go function that returns raw
// JSON can produce them.
func normalizeValue(text []byte) []byte {
	if isNormalized(text) {
		return text
	}
	var compact bytes.Buffer
	if err := json.Compact(&compact, bytes.ToValidUTF8(text, []byte("\uFFFD"))); err != nil {
		panic("function returned invalid JSON: " + err.Error())
	}
	return compact.Bytes()
}

// estimateGroupBytes returns the length of a group's value, apart from the escaping of errors.
func estimateGroupBytes(members []*scheduler.Result) (byteCount int) {
	for _, member := range members {
		byteCount += len(`{"value":},[`) + len(member.Value)
		if thrown := member.Thrown; thrown != nil {
			byteCount += len(thrown.Message) + len(thrown.Data) + len(thrown.Detail)
		}
	}
	return byteCount
}

// encodeGroup joins the results of a group's members into the group's value.
func encodeGroup(members []*scheduler.Result, isAdmin bool) *encodedValue {
	text := append(make([]byte, 0, estimateGroupBytes(members)), '[')
	for _, member := range members {
		if value := getEncodedValue(member); value.thrown != nil {
			text = append(append(text, `{"error":`...), encodeJSON(toClientError(value.thrown, isAdmin))...)
		} else {
			text = append(append(text, `{"value":`...), value.text...)
		}
		text = append(text, "},"...)
	}
	text[len(text)-1] = ']'
	return &encodedValue{id: lastValueID.Add(1), text: text, memory: budget.Shared{ByteCount: valueBytes + cap(text)}}
}

func (v *encodedValue) getHash() string {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.hash == "" {
		v.hash = protocol.HashValue(v.text)
	}
	return v.hash
}

// getDelta returns the splices from base, or nil if they would save little.
func (v *encodedValue) getDelta(base *encodedValue) []byte {
	if delta := v.findDelta(base); delta != nil {
		return delta.splices
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if delta := v.findDelta(base); delta != nil {
		return delta.splices
	}
	memory.PrefetchSlice(base.text, maxPrefetchedBytes)
	memory.PrefetchSlice(v.text, maxPrefetchedBytes)
	return v.addDelta(base, []protocol.Edit{{BaseEnd: len(base.text), End: len(v.text)}})
}

// addDelta is getDelta for a base that differs only in edits. It requires v.mutex once v is shared.
func (v *encodedValue) addDelta(base *encodedValue, edits []protocol.Edit) []byte {
	head, delta, splices := v.deltas.Load(), &v.firstDelta, v.firstSplices[:0]
	if head != nil {
		delta, splices = new(cachedDelta), nil
	}
	delta.baseID, delta.length = base.id, 1
	scratch := getBuffer()
	if *scratch = protocol.AppendEditDelta(*scratch, base.text, v.text, edits); len(*scratch) < len(v.text)*7/8 {
		delta.splices = append(splices, *scratch...)
	}
	putBuffer(scratch)
	if head != nil && head.length < maxCachedDeltas {
		delta.next, delta.length, delta.byteCount = head, head.length+1, head.byteCount
	} else if head != nil {
		delta.byteCount = len(v.firstDelta.splices) // which v still refers to
	}
	if delta.byteCount += len(delta.splices); delta.byteCount > valueBytes {
		v.memory.SetExtraBytes(delta.byteCount)
	}
	v.deltas.Store(delta)
	return delta.splices
}

func (v *encodedValue) findDelta(base *encodedValue) *cachedDelta {
	delta := v.deltas.Load()
	for delta != nil && delta.baseID != base.id {
		delta = delta.next
	}
	return delta
}
