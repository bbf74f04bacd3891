package index

import (
	"encoding/binary"

	"github.com/readset/readset/internal/cluster/kv"
)

// Entry is a key of a secondary index, which refers to one row.
type Entry struct {
	Key []byte
	// IsExclusive means that Key does not end with the primary key, so that only one row at a time can have the entry.
	IsExclusive bool
	// Payload is what GetPayload returns for an entry that is not exclusive. All entries of a row in one index have the same payload.
	Payload []byte
}

// ToPair returns the stored form of the entry. Its value is the length of the primary key at the end of the key and the
// payload, or 0 and the primary key.
func (e Entry) ToPair(primaryKey []byte) kv.Pair {
	if e.IsExclusive {
		return kv.Pair{Key: e.Key, Value: append([]byte{0}, primaryKey...)}
	}
	return kv.Pair{Key: e.Key, Value: append(binary.AppendUvarint(nil, uint64(len(primaryKey))), e.Payload...)}
}

// GetPrimaryKey returns the primary key in a result of Entry.ToPair. It is empty if stored is corrupt.
func GetPrimaryKey(stored kv.Pair) []byte {
	switch keyBytes, lengthBytes := binary.Uvarint(stored.Value); {
	case lengthBytes <= 0 || keyBytes > uint64(len(stored.Key)):
		return nil
	case keyBytes == 0:
		return stored.Value[lengthBytes:]
	default:
		return stored.Key[len(stored.Key)-int(keyBytes):]
	}
}

// GetPayload returns the payload in a result of Entry.ToPair.
func GetPayload(stored kv.Pair) []byte {
	_, lengthBytes := binary.Uvarint(stored.Value)
	return stored.Value[max(lengthBytes, 0):]
}
