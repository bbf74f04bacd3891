package kvtest

import (
	"time"

	"github.com/readset/readset/internal/cluster/kv"
)

// UncertainStore commits each transaction, and then reports kv.ErrOutcomeUnknown, as a leader that fails before its answer does.
// A caller learns of its commit only from a request record.
type UncertainStore struct{ kv.Store }

// Commit implements kv.Store.
func (s *UncertainStore) Commit(transaction *kv.Transaction, timeout time.Duration) (kv.CommitResult, error) {
	result, err := s.Store.Commit(transaction, timeout)
	if err == nil && len(result.Duplicates) == 0 {
		return kv.CommitResult{}, kv.ErrOutcomeUnknown
	}
	return result, err
}

// StartCommit implements kv.Store.
func (s *UncertainStore) StartCommit(transaction *kv.Transaction, timeout time.Duration, done func(kv.CommitResult, error)) {
	go func() { done(s.Commit(transaction, timeout)) }()
}
