package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/keyspace"
)

// restoreSource is the value of keyspace.RestoreSourceKey. A run of a restore skips what earlier runs have written, so all must
// have the same source. The catalog version names the time that they restore.
type restoreSource struct {
	FullTimestamp kv.Timestamp `json:"fullTimestamp"`
	// ChunksSHA256 covers the names and checksums of the chunks of the full backup.
	ChunksSHA256 string `json:"chunksSha256"`
	HasVariables bool   `json:"hasVariables"` // whether the restore writes their values
}

func (r *restoration) describeSource(point *restorePoint) restoreSource {
	chunks, _ := json.Marshal(point.Chunks) // strings and integers always encode
	hasVariables := point.Variables != nil && point.ListOmittedVariables(r.VariablesKey) == nil
	return restoreSource{point.fullTimestamp, computeChecksum(chunks), hasVariables}
}

// readSource returns the zero value unless a run has claimed the cluster.
func (r *restoration) readSource(at kv.Stamp, timeout time.Duration) (source restoreSource, _ error) {
	stored, err := kv.ReadValue(r.client, at, keyspace.RestoreSourceKey, timeout)
	if stored == nil {
		return source, err
	}
	return source, json.Unmarshal(stored, &source)
}

// checkEqual explains why a run with the source next cannot continue the restore of s.
func (s restoreSource) checkEqual(next restoreSource) error {
	switch {
	case s.FullTimestamp != next.FullTimestamp || s.ChunksSHA256 != next.ChunksSHA256:
		return fmt.Errorf("the cluster holds an unfinished restore of another backup, whose full backup has timestamp %d; repeat that restore, or start a new cluster", s.FullTimestamp)
	case s.HasVariables && !next.HasVariables:
		return errors.New("the unfinished restore in this cluster had the key for variables; repeat it with that key, or start a new cluster")
	case next.HasVariables && !s.HasVariables:
		return errors.New("the unfinished restore in this cluster had no key for variables; repeat it without the key, or start a new cluster")
	}
	return nil
}

// claimCluster stores source before any other write of the restore, or checks it against the stored source.
func (r *restoration) claimCluster(ctx context.Context, source restoreSource) error {
	encoded, _ := json.Marshal(source) // as above
	return r.retryRequest(ctx, func(timeout time.Duration) error {
		stamp, err := r.getOwnStamp(timeout)
		if err != nil {
			return err
		}
		stored, err := r.readSource(stamp, timeout)
		if err != nil {
			return err
		}
		if stored != (restoreSource{}) {
			return stored.checkEqual(source)
		}
		_, err = r.client.Commit(&kv.Transaction{
			Snapshot: stamp, Priority: kv.Priority{Timestamp: stamp.Timestamp, Nonce: rand.Uint64()},
			Reads: kv.SpanSet{{Start: keyspace.RestoreSourceKey}}, Writes: []kv.Pair{{Key: keyspace.RestoreSourceKey, Value: encoded}},
		}, timeout)
		return err
	})
}
