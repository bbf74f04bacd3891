package bulk_test

import (
	"bytes"
	"context"
	"io"
	"math"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/bulk"
	"github.com/readset/readset/internal/server/servertest"
	"github.com/readset/readset/internal/tools/transfer"
)

// pagingStore returns one row per read of a range, and calls beforeRead first.
type pagingStore struct {
	kv.Store
	beforeRead func() error
}

func (s *pagingStore) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	if first := ranges[0]; first.Span.Start[0] == kv.TablePrefix && !first.Span.IsPoint() {
		ranges[0].Limit = 1
		if err := s.beforeRead(); err != nil {
			return nil, err
		}
	}
	return s.Store.Read(at, ranges, timeout)
}

// doubtingStore has a lock on the first row of each table, for as long as isLocked holds.
type doubtingStore struct {
	kv.Store
	isLocked func(kv.ReadRange) bool
}

func (s *doubtingStore) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	results, err := s.Store.Read(at, ranges, timeout)
	for index, result := range results {
		if ranges[index].Span.Start[0] != kv.TablePrefix || len(result.Pairs) == 0 || !s.isLocked(ranges[index]) {
			continue
		}
		if !ranges[index].IgnoresLocks {
			return nil, kv.ErrUnavailable
		}
		results[index].LockedKeys = [][]byte{result.Pairs[0].Key}
	}
	return results, err
}

// recoveringStore hides the last row of each page behind a lock, until it is sent the commit of its owner.
type recoveringStore struct {
	kv.Store
	isLocked         atomic.Bool
	findCount        atomic.Int32
	missingFindCount int32 // of the first calls of FindCommits, which find nothing
}

var lockOwner = kv.TransactionID{Nonce: 1}

func (s *recoveringStore) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	results, err := s.Store.Read(at, ranges, timeout)
	for index, result := range results {
		if ranges[index].Span.Start[0] != kv.TablePrefix || len(result.Pairs) == 0 || !s.isLocked.Load() {
			continue
		}
		if !ranges[index].IgnoresLocks {
			return nil, kv.ErrUnavailable
		}
		last := len(result.Pairs) - 1
		results[index] = kv.ReadResult{Pairs: result.Pairs[:last], LockedKeys: [][]byte{result.Pairs[last].Key}, LockOwners: []kv.TransactionID{lockOwner}}
	}
	return results, err
}

func (s *recoveringStore) FindCommits([]kv.TransactionID, time.Duration) (map[kv.TransactionID]kv.Timestamp, error) {
	if s.findCount.Add(1) <= s.missingFindCount {
		return map[kv.TransactionID]kv.Timestamp{}, nil
	}
	return map[kv.TransactionID]kv.Timestamp{lockOwner: 1}, nil
}

func (s *recoveringStore) SendCommit(_ []byte, id kv.TransactionID, _ kv.Timestamp) {
	s.isLocked.Store(id != lockOwner)
}

func TestExportIncludesATransactionThatAnyRegionHasCommitted(t *testing.T) {
	store := &recoveringStore{Store: servertest.NewConfig().Store, missingFindCount: 1}
	send, _ := startAccounts(t, store)
	store.isLocked.Store(true)
	var output bytes.Buffer
	exporter := transfer.Exporter{Send: send, IsSalvage: true, OpenOutput: func(string) (io.Writer, error) { return &output, nil }}
	_, err := exporter.Export(t.Context(), nil)
	require.ErrorContains(t, err, "was decided during the export")

	output.Reset()
	exporter.IsSalvage = false
	summary, err := exporter.Export(t.Context(), nil)
	require.NoError(t, err)
	require.Equal(t, original+original, output.String())
	require.Empty(t, summary.RowsInDoubt)
}

// The commit of row 3 precedes that of row 0, and only a lost region knows its outcome.
func TestExportBesideALostRegionFailsInsteadOfOmittingACommit(t *testing.T) {
	store := &recoveringStore{Store: servertest.NewConfig().Store, missingFindCount: math.MaxInt32}
	send, writeRows := startAccounts(t, store)
	const earlierRow, laterRow = `{"id":3,"balance":7}`, `{"id":0,"balance":7}`
	require.True(t, writeRows(earlierRow) && writeRows(laterRow))
	store.isLocked.Store(true)
	var output bytes.Buffer
	exporter := transfer.Exporter{Send: send, OpenOutput: func(string) (io.Writer, error) { return &output, nil }}
	_, err := exporter.Export(t.Context(), []string{"first"})
	require.ErrorContains(t, err, "first[3]")
	require.ErrorContains(t, err, "--salvage")
	require.NotContains(t, output.String(), laterRow)
}

const original = `{"id":1,"balance":5}` + "\n" + `{"id":2,"balance":5}` + "\n"

// startAccounts serves the tables first and second, each with the rows of original.
func startAccounts(t *testing.T, store kv.Store) (send transfer.SendRequest, writeRows func(rows string) bool) {
	type account struct {
		ID      int `json:"id"`
		Balance int `json:"balance"`
	}
	app := readset.NewApp()
	app.Version = "1"
	readset.NewTable[account](app, "first", "id")
	readset.NewTable[account](app, "second", "id")
	config := servertest.NewConfig()
	var err error
	config.Store = store
	config.GoApp, err = app.Build()
	require.NoError(t, err)
	url := servertest.Start(t, config).GetURL()
	send = func(ctx context.Context, method, path string, body io.Reader) (io.ReadCloser, error) {
		request, err := http.NewRequestWithContext(ctx, method, url+path, body)
		if err != nil {
			return nil, err
		}
		request.Header.Set("Authorization", "Bearer "+servertest.AdminToken)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return nil, err
		}
		return response.Body, nil
	}
	writeRows = func(rows string) (isWritten bool) {
		for _, table := range []string{"first", "second"} {
			importer := transfer.Importer{Send: send, Mode: bulk.Replace, Report: func(transfer.Progress) {}}
			source := &transfer.Source{TableName: table, Content: io.NewSectionReader(strings.NewReader(rows), 0, int64(len(rows)))}
			if _, err := importer.Import(t.Context(), []*transfer.Source{source}); err != nil {
				return false
			}
		}
		return true
	}
	require.Eventually(t, func() bool { return writeRows(original) }, time.Minute, 10*time.Millisecond)
	return send, writeRows
}

func TestSalvageOmitsOnlyTransactionsThatStayInDoubt(t *testing.T) {
	store := &doubtingStore{Store: servertest.NewConfig().Store, isLocked: func(kv.ReadRange) bool { return true }}
	send, _ := startAccounts(t, store)
	var output bytes.Buffer
	exporter := transfer.Exporter{Send: send, IsSalvage: true, OpenOutput: func(string) (io.Writer, error) { return &output, nil }}
	summary, err := exporter.Export(t.Context(), nil)
	require.NoError(t, err)
	require.Equal(t, original+original, output.String())
	require.Equal(t, []string{"first[1]", "second[1]"}, summary.RowsInDoubt)

	store.isLocked = func(read kv.ReadRange) bool { return !read.Span.IsPoint() }
	_, err = exporter.Export(t.Context(), nil)
	require.ErrorContains(t, err, "was decided during the export")
}

func TestExportIsOneSnapshotOrFails(t *testing.T) {
	store := &pagingStore{Store: servertest.NewConfig().Store}
	send, writeRows := startAccounts(t, store)
	var output bytes.Buffer
	exporter := transfer.Exporter{Send: send, OpenOutput: func(string) (io.Writer, error) { return &output, nil }}
	store.beforeRead = func() error {
		if !writeRows(`{"id":2,"balance":0}` + "\n" + `{"id":3,"balance":5}`) {
			return io.ErrShortWrite
		}
		return nil
	}
	_, err := exporter.Export(t.Context(), nil)
	require.NoError(t, err)
	require.Equal(t, original+original, output.String())

	store.beforeRead = func() error { return kv.ErrUnavailable }
	_, err = exporter.Export(t.Context(), nil)
	require.ErrorContains(t, err, kv.ErrUnavailable.Error())
}
