package keyspace

import (
	"encoding/binary"

	"github.com/readset/readset/internal/cluster/kv"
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

// DecodeRestoreRecord returns the record in the result of a read of its key.
func DecodeRestoreRecord(result kv.ReadResult) RestoreRecord {
	if len(result.Pairs) == 0 || len(result.Pairs[0].Value) < 16 {
		return RestoreRecord{}
	}
	stored := result.Pairs[0].Value
	return RestoreRecord{binary.BigEndian.Uint64(stored), binary.BigEndian.Uint64(stored[8:])}
}
