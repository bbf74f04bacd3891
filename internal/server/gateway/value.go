package gateway

import (
	"bytes"
	"encoding/json"
	"strings"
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
		value := &encodedValue{id: lastValueID.Add(1), text: normalizeValue(result.Value), thrown: result.Thrown, isLowPriority: result.IsLowPriority}
		value.memory.ByteCount = valueBytes + result.GetRetainedBytes()
		if len(value.text) > 0 && &value.text[0] != &result.Value[0] {
			value.memory.ByteCount += cap(value.text)
		}
		result.Encoding.CompareAndSwap(nil, value)
	}
	return result.Encoding.Load().(*encodedValue)
}

// normalizeValue returns JSON without control characters or invalid UTF-8: a newline would divide
// a line, and invalid UTF-8 makes a browser close the socket. Only a Go function that returns raw
// JSON can produce them.
func normalizeValue(text []byte) []byte {
	if !utf8.Valid(text) {
		text = []byte(strings.ToValidUTF8(string(text), "\uFFFD"))
	}
	if bytes.IndexByte(text, '\n') >= 0 || bytes.IndexByte(text, '\r') >= 0 || bytes.IndexByte(text, '\t') >= 0 {
		var compact bytes.Buffer
		if err := json.Compact(&compact, text); err != nil {
			panic("function returned invalid JSON: " + err.Error())
		}
		return compact.Bytes()
	}
	return text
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
	delta := &cachedDelta{baseID: base.id, length: 1}
	memory.PrefetchSlice(base.text, maxPrefetchedBytes)
	memory.PrefetchSlice(v.text, maxPrefetchedBytes)
	scratch := getBuffer()
	if *scratch = protocol.AppendDelta(*scratch, base.text, v.text); len(*scratch) < len(v.text)*7/8 {
		delta.splices = bytes.Clone(*scratch)
	}
	putBuffer(scratch)
	if head := v.deltas.Load(); head != nil && head.length < maxCachedDeltas {
		delta.next, delta.length, delta.byteCount = head, head.length+1, head.byteCount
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
