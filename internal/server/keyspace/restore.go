package keyspace

import (
	"encoding/binary"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
)

// The keys of ClusterState. They are immutable.
var (
	// HistoryMarkKey gets a version at the end of each file of a continuous backup.
	HistoryMarkKey = ClusterState.NewKey('h')
	// RestoreSourceKey names the full backup that a restore has begun to write.
	RestoreSourceKey = ClusterState.NewKey('s')
	// PausedActionsKey exists from a restore until an operator lets scheduled actions run.
	PausedActionsKey = ClusterState.NewKey('a')
)

// RestoreRecord is the value of the only key of LastRestore. It is zero in a cluster that was not restored.
type RestoreRecord struct {
	// BackupTimestamp is the timestamp of the restored state, all of which was written below EndTimestamp.
	BackupTimestamp, EndTimestamp kv.Timestamp
}

// ToPair returns the stored form of the record.
func (r RestoreRecord) ToPair() kv.Pair {
	return kv.Pair{Key: LastRestore.NewKey(), Value: binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.BackupTimestamp), r.EndTimestamp)}
}

// ReadRestoreRecord reads the record past any cache.
func ReadRestoreRecord(store kv.Store, at kv.Stamp, timeout time.Duration) (RestoreRecord, error) {
	stored, err := kv.ReadValue(store, at, LastRestore.NewKey(), timeout)
	if len(stored) < 16 {
		return RestoreRecord{}, err
	}
	return RestoreRecord{binary.BigEndian.Uint64(stored), binary.BigEndian.Uint64(stored[8:])}, nil
}
