package membership

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/mutation"
)

const (
	storageTimeout = 1500 * time.Millisecond
	// frontierDelay lets the frontier reach a stamp, so that the cache can answer a read at it.
	frontierDelay = 150 * time.Millisecond
)

var errNoApp = errors.New("no app is deployed")

// Storage is a server's access to the cluster.
type Storage struct {
	Store      kv.Store
	Cache      *cache.Cache
	Transactor *mutation.Transactor
}

// Table stores one JSON record for each server, under Prefix and the server's name.
type Table[Record any] struct {
	Storage
	Prefix []byte
	Name   string // of this server
}

// CanStoreRecords leaves a new cluster empty, as a restore requires.
func CanStoreRecords(at kv.Stamp) bool {
	return at.CatalogVersion != 0 && at.CatalogVersion&kv.RestoringFlag == 0
}

// Write stores the record of this server, or removes it if own is nil. It also removes the records of expiredNames.
func (t *Table[Record]) Write(own *Record, expiredNames ...string) (err error) {
	var writes []kv.Pair
	for _, name := range append([]string{t.Name}, expiredNames...) {
		writes = append(writes, kv.Pair{Key: slices.Concat(t.Prefix, []byte(name))})
	}
	if own != nil {
		writes[0].Value, err = json.Marshal(own)
	}
	if err != nil {
		return err
	}
	_, err = t.Transactor.Transact(storageTimeout, func(_ function.Snapshot, at kv.Stamp) ([]kv.Pair, error) {
		if !CanStoreRecords(at) {
			return nil, errNoApp
		}
		return writes, nil
	})
	return err
}

// ReadOthers returns the records of the other servers.
func (t *Table[Record]) ReadOthers(ctx context.Context, at kv.Stamp) (records []Record, err error) {
	select {
	case <-time.After(frontierDelay):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	err = t.Cache.View(at, storageTimeout, func(snapshot function.Snapshot) error {
		records = nil
		return snapshot.Scan(kv.Span{Start: t.Prefix, End: kv.GetPrefixEnd(t.Prefix)}, false, 0, func(key, value []byte) bool {
			var record Record
			if string(key[len(t.Prefix):]) != t.Name && json.Unmarshal(value, &record) == nil {
				records = append(records, record)
			}
			return true
		})
	})
	return records, err
}
