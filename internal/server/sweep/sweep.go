// Package sweep deletes the server's own records once they have no effect any more.
package sweep

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/keyspace"
	"github.com/readset/readset/internal/server/mutation"
)

const (
	meanInterval   = time.Hour
	batchSize      = 1000
	storageTimeout = 10 * time.Second
)

// Rule describes one kind of record.
type Rule struct {
	// GetSpan returns the keys that may have expired at the stamp.
	GetSpan   func(at kv.Stamp) kv.Span
	IsExpired func(pair kv.Pair, at kv.Stamp) bool
}

// Sweeper applies rules. Every server has one.
type Sweeper struct {
	Store      kv.Store
	Transactor *mutation.Transactor
	Logger     *slog.Logger
}

// Run applies rules about once an hour, until ctx ends.
func (s *Sweeper) Run(ctx context.Context, rules ...Rule) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(meanInterval/2 + rand.N(meanInterval)):
		}
		for _, rule := range rules {
			if err := s.Apply(ctx, rule); err != nil {
				s.Logger.Warn("could not delete expired records, and will retry", "records", keyspace.DescribeKey(rule.GetSpan(s.Store.GetNewestStamp()).Start), "error", err)
			}
		}
	}
}

// Apply deletes the expired records. Its scan bypasses the cache.
func (s *Sweeper) Apply(ctx context.Context, rule Rule) error {
	for span := rule.GetSpan(s.Store.GetNewestStamp()); span.Start != nil && ctx.Err() == nil; {
		at, err := s.Store.GetFreshStamp(storageTimeout)
		if err = cmp.Or(err, function.CheckNotRestoring(at)); err != nil {
			return err
		}
		results, err := s.Store.Read(at, []kv.ReadRange{{Span: span, Limit: batchSize}}, storageTimeout)
		if err != nil {
			return err
		}
		var keys [][]byte
		for _, pair := range results[0].Pairs {
			if rule.IsExpired(pair, at) {
				keys = append(keys, pair.Key)
			}
		}
		if len(keys) > 0 {
			if _, err := s.Transactor.Transact(storageTimeout, newDeletion(keys, rule)); err != nil {
				return err
			}
		}
		span.Start = results[0].ResumeKey
	}
	return nil
}

// newDeletion spares the keys that have been renewed since the scan.
func newDeletion(keys [][]byte, rule Rule) mutation.Body {
	return func(snapshot function.Snapshot, at kv.Stamp) (deletions []kv.Pair, _ error) {
		if err := snapshot.Prefetch(keys); err != nil {
			return nil, err
		}
		for _, key := range keys {
			stored, err := snapshot.Get(key)
			if err != nil {
				return nil, err
			}
			if stored != nil && rule.IsExpired(kv.Pair{Key: key, Value: stored}, at) {
				deletions = append(deletions, kv.Pair{Key: key})
			}
		}
		return deletions, nil
	}
}
