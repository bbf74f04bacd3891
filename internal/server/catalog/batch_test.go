package catalog_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
)

// resizingStore refuses the first attempt of a backfill, and hides the outcome of the second. Some rows are large only in between.
type resizingStore struct {
	kv.Store
	setNoteBytes         func(byteCount int)
	conflict, concealing sync.Once
}

func (s *resizingStore) Commit(transaction *kv.Transaction, timeout time.Duration) (result kv.CommitResult, err error) {
	if writesSecondIndex(transaction) {
		s.conflict.Do(func() {
			s.setNoteBytes(1 << 20)
			err = kv.ErrConflict
		})
	}
	if err != nil {
		return result, err
	}
	return s.Store.Commit(transaction, timeout)
}

func (s *resizingStore) StartCommit(transaction *kv.Transaction, timeout time.Duration, done func(kv.CommitResult, error)) {
	go func() {
		result, err := s.Store.Commit(transaction, timeout)
		if err == nil && writesSecondIndex(transaction) {
			s.concealing.Do(func() {
				s.setNoteBytes(0)
				result, err = kv.CommitResult{}, kv.ErrOutcomeUnknown
			})
		}
		done(result, err)
	}()
}

func TestBackfillResumesAfterTheRunThatCommitted(t *testing.T) {
	c := newCluster(t)
	writer := c.startLoadedNode(400)
	writer.Close()
	store := &resizingStore{Store: c.store, setNoteBytes: func(byteCount int) {
		for id := range 6 {
			_, err := writer.Call("items:put", fmt.Sprintf(`{"Rows":[{"id":%d,"rate":1,"note":%q}]}`, id, strings.Repeat("x", byteCount)))
			assert.NoError(t, err)
		}
	}}
	node := catalogtest.Start(t, catalog.Config{Store: store, LoadBundle: loadBundle})
	require.NoError(t, c.deploy(node, "indexed"))
	require.Equal(t, `"0"`, node.MustCall(t, "items:compare", ""))
}
