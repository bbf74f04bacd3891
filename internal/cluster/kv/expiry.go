package kv

import (
	"cmp"
	"encoding/binary"
)

// An expiring value is stored under TablePrefix as expiryMarker, its expiry in 8 big-endian bytes, and its content. It counts as
// absent at and above its expiry, without a write. No other value under TablePrefix may start with the marker, which is not the
// shortest form of a varint.
const (
	expiryMarker      = "\x80\x00"
	expiryHeaderBytes = len(expiryMarker) + 8
)

// AddExpiry returns the stored form of content that expires at expiry. An expiry of 0 means never, and a delete stays a delete.
func AddExpiry(content []byte, expiry Timestamp) []byte {
	if expiry == 0 || len(content) == 0 {
		return content
	}
	stored := append(make([]byte, 0, expiryHeaderBytes+len(content)), expiryMarker...)
	return append(binary.BigEndian.AppendUint64(stored, expiry), content...)
}

// SplitExpiry reverses AddExpiry for the stored value of key. It uses only the first byte of key.
func SplitExpiry(key, stored []byte) (content []byte, expiry Timestamp) {
	if len(stored) <= expiryHeaderBytes || string(stored[:len(expiryMarker)]) != expiryMarker || len(key) == 0 || key[0] != TablePrefix {
		return stored, 0
	}
	return stored[expiryHeaderBytes:], binary.BigEndian.Uint64(stored[len(expiryMarker):])
}

// IsExpired reports whether the stored value of key has expired at timestamp.
func IsExpired(key, stored []byte, timestamp Timestamp) bool {
	_, expiry := SplitExpiry(key, stored)
	return expiry != 0 && expiry <= timestamp
}

// GetExpiryCutoff returns the timestamp at which a value must not have expired for a read of r at timestamp to return it.
func (r ReadRange) GetExpiryCutoff(timestamp Timestamp) Timestamp {
	if r.IncludesExpired {
		return 0
	}
	return min(timestamp, cmp.Or(r.ExpiredAfter, timestamp))
}
