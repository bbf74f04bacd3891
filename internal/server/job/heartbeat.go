package job

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/keyspace"
)

// heartbeatKey holds the timestamp at which some server last finished a late job. A scan of the queue cannot tell
// whether such a server or a cancellation removed a job.
var heartbeatKey = keyspace.JobHeartbeat.NewKey()

// writeHeartbeat ignores errors, which can only make a standby take over.
func (r *Runner) writeHeartbeat() {
	if at, err := r.Store.GetFreshStamp(takeoverDelay); err == nil {
		_, _ = r.Store.Commit(&kv.Transaction{
			Snapshot: at, Priority: kv.Priority{Timestamp: at.Timestamp, Nonce: rand.Uint64()},
			Writes: []kv.Pair{{Key: heartbeatKey, Value: binary.BigEndian.AppendUint64(nil, at.Timestamp)}},
		}, takeoverDelay)
	}
}

// hasHeartbeat reports whether heartbeatKey is known to have been written within takeoverDelay before at.
func (r *Runner) hasHeartbeat(at kv.Stamp) bool {
	results, err := r.Store.Read(at, []kv.ReadRange{{Span: kv.Span{Start: heartbeatKey}, IgnoresLocks: true}}, standbyLookInterval)
	return err == nil && len(results[0].Pairs) > 0 && kv.GetKeyHead(results[0].Pairs[0].Value) > kv.SubtractDuration(at.Timestamp, takeoverDelay)
}
