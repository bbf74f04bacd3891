package action

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/keyspace"
	"github.com/readset/readset/internal/server/sweep"
)

// This file stores the messages of forward.go. Their area is in no backup, so a restore repeats no call.

// messageID is the timestamp at which a call was forwarded, and a random id.
type messageID [8 + 16]byte

func newMessageID(timestamp kv.Timestamp) (id messageID) {
	random := uuid.New()
	binary.BigEndian.PutUint64(id[:], timestamp)
	copy(id[8:], random[:])
	return id
}

// mailbox is the prefix of a set of messages. Each is JSON, in parts whose keys end with its id and one byte.
type mailbox []byte

var (
	forwardedCalls   = mailbox(keyspace.ClusterState.NewKey('f', 'c'))
	forwardedReplies = mailbox(keyspace.ClusterState.NewKey('f', 'r'))
	forwardedLeases  = mailbox(keyspace.ClusterState.NewKey('f', 'l'))
)

const maxMessageBytes = kv.MaxTransactionBytes - kv.MaxValueBytes

// The rules that select the messages whose reader has ended.
var (
	AbandonedCalls   = forwardedCalls.newSweepRule()
	AbandonedReplies = forwardedReplies.newSweepRule()
	AbandonedLeases  = forwardedLeases.newSweepRule()
)

func (m mailbox) newSweepRule() sweep.Rule {
	return sweep.Rule{
		GetSpan: func(at kv.Stamp) kv.Span {
			return kv.Span{Start: m, End: m.getAgeBound(at, 2*function.MaxActionTimeout)}
		},
		IsExpired: func(kv.Pair, kv.Stamp) bool { return true },
	}
}

// getAgeBound returns a key that is above those of the messages that are older than age.
func (m mailbox) getAgeBound(at kv.Stamp, age time.Duration) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(m), at.Timestamp-min(at.Timestamp, kv.Timestamp(age.Microseconds())))
}

func (m mailbox) newPartKey(id messageID, partIndex int) []byte {
	return slices.Concat(m, id[:], []byte{byte(partIndex)})
}

// encodeMessage returns the writes that store message.
func (m mailbox) encodeMessage(id messageID, message any) (writes []kv.Pair, _ error) {
	text, err := json.Marshal(message)
	if err != nil {
		return nil, err
	}
	if len(text) > maxMessageBytes {
		return nil, function.NewLimitError("a call that passes to a server with the current Go version takes %d bytes; the limit is %d", len(text), maxMessageBytes)
	}
	for part := range slices.Chunk(text, kv.MaxValueBytes) {
		writes = append(writes, kv.Pair{Key: m.newPartKey(id, len(writes)), Value: part})
	}
	return writes, nil
}

// readMessage decodes into message, and returns the writes that delete it, or nil if it is absent.
func (m mailbox) readMessage(snapshot function.Snapshot, id messageID, message any) (deletions []kv.Pair, _ error) {
	var text []byte
	prefix := slices.Concat(m, id[:])
	err := snapshot.Scan(kv.Span{Start: prefix, End: kv.GetPrefixEnd(prefix)}, false, 0, func(key, part []byte) bool {
		text, deletions = append(text, part...), append(deletions, kv.Pair{Key: bytes.Clone(key)})
		return true
	})
	if err != nil || deletions == nil {
		return nil, err
	}
	return deletions, json.Unmarshal(text, message)
}

// listMessages returns the ids of up to maxCount messages that are not older than maxAge.
func (m mailbox) listMessages(snapshot function.Snapshot, at kv.Stamp, maxAge time.Duration, maxCount int) (ids []messageID, _ error) {
	err := snapshot.Scan(kv.Span{Start: m.getAgeBound(at, maxAge), End: kv.GetPrefixEnd(m)}, false, 0, func(key, _ []byte) bool {
		if len(key) == len(m)+len(messageID{})+1 && key[len(key)-1] == 0 {
			ids = append(ids, messageID(key[len(m):]))
		}
		return len(ids) < maxCount
	})
	return ids, err
}
