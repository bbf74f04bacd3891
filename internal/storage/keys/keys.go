// Package keys lays out a store's engine. The first byte of a key selects its kind:
//
//	d  versions of user keys (package mvcc)
//	l  region id, index: the Raft log entries that a checkpoint had to keep
//	m  region id, kind: the replicated state of a region, other than its rows and requests
//	p  region id, kind: a resumable snapshot that is not installed yet
//	q  routing key, time, hash: request records
//	r  region id: the Raft state of a replica
//	s  the state of the store itself
//
// A snapshot of a region consists of its d, m and q keys.
package keys

import (
	"encoding/binary"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/mvcc"
)

// The keys of the store itself.
var (
	StoreIdentity  = []byte("s/identity")
	StorePositions = []byte("s/positions")
	ClusterInfo    = []byte("s/cluster")
)

// LogStates contains the GetLogState key of every replica and tombstone.
var LogStates = getPrefixSpan([]byte{'r'})

// RegionStates contains the m keys of all regions.
var RegionStates = getPrefixSpan([]byte{'m'})

// SpansByKind names the parts of the engine that grow with the load.
var SpansByKind = map[string]kv.Span{
	"rows": getPrefixSpan([]byte{'d'}), "raft_log": getPrefixSpan([]byte{'l'}),
	"region_state": getPrefixSpan([]byte{'m'}), "requests": getPrefixSpan([]byte{'q'}),
}

// StateKind is the byte after the region id in an m key.
type StateKind byte

// The kinds of replicated state.
const (
	AbsorbedRegions StateKind = 'A'
	AppliedState    StateKind = 'a'
	Outcomes        StateKind = 'O' // followed by the number of their chunk
	Prepare         StateKind = 'P' // followed by the transaction id and the part index
	RegionState     StateKind = 'r'
	SystemState     StateKind = 's'
	// Of format version 1; followed by the transaction id.
	LegacyOutcome StateKind = 'o'
	LegacyPrepare StateKind = 'p'
)

const (
	regionPrefixLength = 1 + 8
	// RequestHashLength is the length of wire.RequestRecord.Hash.
	RequestHashLength   = 16
	requestSuffixLength = 8 + RequestHashLength
	// RequestMillisLimit is above the time of every record. A routing key has no terminator, so the two leading zeros of a
	// time are what sorts its records before those of a longer routing key.
	RequestMillisLimit = 1 << 48
)

func getRegionPrefix(kind byte, regionID uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 32), kind), regionID)
}

func getPrefixSpan(prefix []byte) kv.Span {
	return kv.Span{Start: prefix, End: kv.GetPrefixEnd(prefix)}
}

// GetRegionID returns the region of an l, m or r key.
func GetRegionID(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

// GetLogState returns the key of a replica's format.LogState.
func GetLogState(regionID uint64) []byte { return getRegionPrefix('r', regionID) }

// GetLogStateSpan returns a range that contains only GetLogState(regionID).
func GetLogStateSpan(regionID uint64) kv.Span { return getPrefixSpan(GetLogState(regionID)) }

// GetLogEntry returns the key of a format.LogEntry.
func GetLogEntry(regionID, index uint64) []byte {
	return binary.BigEndian.AppendUint64(getRegionPrefix('l', regionID), index)
}

// GetLogSpan returns the keys of a replica's log entries.
func GetLogSpan(regionID uint64) kv.Span { return getPrefixSpan(getRegionPrefix('l', regionID)) }

// GetState returns the key of a kind of state that a region has once.
func GetState(regionID uint64, kind StateKind) []byte {
	return append(getRegionPrefix('m', regionID), byte(kind))
}

// GetPrepare returns the key of a format.Prepare.
func GetPrepare(regionID uint64, id kv.TransactionID, partIndex uint32) []byte {
	key := binary.BigEndian.AppendUint64(GetState(regionID, Prepare), id.SnapshotTimestamp)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(key, id.Nonce), partIndex)
}

// GetOutcomes returns the key of a format.Outcomes.
func GetOutcomes(regionID, chunkNumber uint64) []byte {
	return binary.BigEndian.AppendUint64(GetState(regionID, Outcomes), chunkNumber)
}

// GetStateKind returns the kind of an m key.
func GetStateKind(key []byte) StateKind { return StateKind(key[regionPrefixLength]) }

// GetStateSpan returns the m keys of a region.
func GetStateSpan(regionID uint64) kv.Span { return getPrefixSpan(getRegionPrefix('m', regionID)) }

// GetPartialSnapshot returns the key of a replica's format.PartialSnapshot.
func GetPartialSnapshot(regionID uint64) []byte { return append(getRegionPrefix('p', regionID), 'h') }

// GetPartialSnapshotState returns the key of the m keys and values of that snapshot, which are kv.PackedPairs.
func GetPartialSnapshotState(regionID uint64) []byte {
	return append(getRegionPrefix('p', regionID), 's')
}

// GetRequestSpan returns the records whose routing keys lie in span. Routing keys are encoded like user keys.
func GetRequestSpan(span kv.Span) kv.Span {
	encoded := mvcc.GetEngineSpan(span)
	return kv.Span{Start: append([]byte{'q'}, encoded.Start[1:]...), End: append([]byte{'q'}, encoded.End[1:]...)}
}

// GetRequest returns the key of a format.StoredRequest.
func GetRequest(routingKey []byte, timeMillis uint64, hash []byte) []byte {
	key := mvcc.AppendBound(make([]byte, 0, 1+2*len(routingKey)+requestSuffixLength), routingKey)
	key[0] = 'q'
	return append(AppendRequestTime(key, timeMillis), hash...)
}

// DecodeRequest returns the time and the hash in the key of a request.
func DecodeRequest(key []byte) (timeMillis uint64, hash []byte) {
	suffix := key[len(key)-requestSuffixLength:]
	return binary.BigEndian.Uint64(suffix), suffix[8:]
}

// DecodeRoutingKey returns a copy of the routing key in the key of a request.
func DecodeRoutingKey(key []byte) []byte { return mvcc.DecodeBound(GetRequestPrefix(key)) }

// GetRequestPrefix returns the part of a request key that all records of its routing key share.
func GetRequestPrefix(key []byte) []byte {
	length := len(key) - requestSuffixLength
	return key[:length:length]
}

// AppendRequestTime returns the lowest key of a routing key's records at or after timeMillis.
func AppendRequestTime(prefix []byte, timeMillis uint64) []byte {
	return binary.BigEndian.AppendUint64(prefix, timeMillis)
}

// GetReplicatedSpans returns, in key order, the spans that a snapshot of the region consists of.
func GetReplicatedSpans(region *wire.Region) []kv.Span {
	if region.Id == wire.SystemRegionID {
		return []kv.Span{GetStateSpan(region.Id)}
	}
	return []kv.Span{mvcc.GetEngineSpan(region.GetSpan()), GetStateSpan(region.Id), GetRequestSpan(region.GetSpan())}
}
