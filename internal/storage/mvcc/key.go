// Package mvcc stores the versions of user keys in an engine and reads them at a timestamp.
//
// An engine key is 'd', the user key with each 0x00 written as 0x00 0xff, the terminator 0x00 0x01
// and the complement of the timestamp in big-endian order. Engine keys therefore sort by user key,
// then from the newest version to the oldest. An empty value is a tombstone.
package mvcc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/engine"
)

const (
	dataPrefix     = 'd'
	escapedZero    = 0xff // follows 0x00 inside a user key
	terminator     = 0x01 // follows 0x00 at the end of a user key
	timestampBytes = 8
	suffixBytes    = 2 + timestampBytes
)

// AppendBound appends an engine key above every version of smaller user keys, and below every
// version of key.
func AppendBound(output, key []byte) []byte {
	output = append(output, dataPrefix)
	for _, character := range key {
		output = append(output, character)
		if character == 0 {
			output = append(output, escapedZero)
		}
	}
	return output
}

// DecodeBound returns the user key of a result of AppendBound, whose first byte it ignores.
func DecodeBound(bound []byte) []byte {
	return bytes.ReplaceAll(bound[1:], []byte{0, escapedZero}, []byte{0})
}

// appendSuffix turns the bound of a user key into the engine key of one of its versions.
func appendSuffix(bound []byte, timestamp kv.Timestamp) []byte {
	return binary.BigEndian.AppendUint64(append(bound, 0, terminator), ^timestamp)
}

// appendLimit turns the bound of a user key into an engine key above all of its versions, and
// below every version of greater user keys.
func appendLimit(bound []byte) []byte {
	return append(bound, 0, terminator+1)
}

// splitEngineKey returns the bound of the user key and the timestamp.
func splitEngineKey(engineKey []byte) (bound []byte, timestamp kv.Timestamp, err error) {
	length := len(engineKey) - suffixBytes
	if length < 1 || engineKey[0] != dataPrefix || engineKey[length] != 0 || engineKey[length+1] != terminator {
		return nil, 0, fmt.Errorf("corrupt engine key %q: no data prefix or terminator", engineKey)
	}
	return engineKey[:length], ^binary.BigEndian.Uint64(engineKey[length+2:]), nil
}

// IsVersionAfter reports whether engineKey is that of a version above timestamp.
func IsVersionAfter(engineKey []byte, timestamp kv.Timestamp) bool {
	return len(engineKey) > suffixBytes && engineKey[0] == dataPrefix && ^binary.BigEndian.Uint64(engineKey[len(engineKey)-timestampBytes:]) > timestamp
}

// appendUserKey reverses AppendBound.
func appendUserKey(output, bound []byte) ([]byte, error) {
	for rest := bound[1:]; ; {
		index := bytes.IndexByte(rest, 0)
		if index < 0 {
			return append(output, rest...), nil
		}
		if index+1 == len(rest) || rest[index+1] != escapedZero {
			return output, fmt.Errorf("corrupt engine key %q: unescaped zero byte", bound)
		}
		output, rest = append(output, rest[:index+1]...), rest[index+2:]
	}
}

// getUserKeyLength returns the length of the user key that bound encodes.
func getUserKeyLength(bound []byte) int {
	return len(bound) - 1 - bytes.Count(bound, []byte{0})
}

// GetEngineSpan returns the range of engine keys that holds every version of the keys in span.
func GetEngineSpan(span kv.Span) kv.Span {
	return appendEngineSpan(kv.Span{}, span)
}

func appendEngineSpan(output, span kv.Span) kv.Span {
	output.Start = AppendBound(output.Start, span.Start)
	if span.IsPoint() {
		output.End = appendLimit(append(output.End, output.Start...))
	} else {
		output.End = AppendBound(output.End, span.End)
	}
	return output
}

// GetEngineKey returns the engine key of the version of key at timestamp.
func GetEngineKey(key []byte, timestamp kv.Timestamp) []byte {
	return appendSuffix(AppendBound(make([]byte, 0, len(key)+2*suffixBytes), key), timestamp)
}

var keyBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// Put adds the version of pair.Key at timestamp to batch. An empty pair.Value is a tombstone.
func Put(batch engine.Setter, pair kv.Pair, timestamp kv.Timestamp) {
	buffer := keyBufferPool.Get().(*[]byte)
	*buffer = appendSuffix(AppendBound((*buffer)[:0], pair.Key), timestamp)
	batch.Set(*buffer, pair.Value)
	keyBufferPool.Put(buffer)
}
