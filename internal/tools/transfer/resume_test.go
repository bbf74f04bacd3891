package transfer_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/bulk"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
	"github.com/readset/readset/internal/tools/transfer"
)

// startLoads serves the table loads, with the fields id and status.
func startLoads(t *testing.T, primaryKey []string, indexCount int) (*database, *schema.Table) {
	text := &schema.Validator{Type: schema.TypeString}
	loads := schema.TableDefinition{Name: "loads", PrimaryKey: primaryKey, Fields: []schema.Field{{Name: "id", Validator: text}, {Name: "status", Validator: text}}}
	for index := range indexCount {
		loads.Indexes = append(loads.Indexes, schema.IndexDefinition{Name: fmt.Sprint("i", index), Fields: []string{"status"}})
	}
	d := startDatabase(t, schemaOnly{schema.Definition{Tables: []schema.TableDefinition{loads}}})
	return d, d.tables.Tables[0]
}

func formatLoads(rowCount int, status string) string {
	var content strings.Builder
	content.WriteString("id,status\n")
	for id := range rowCount {
		fmt.Fprintf(&content, "L%04d,%s\n", id, status)
	}
	return content.String()
}

type sendBatch func() (io.ReadCloser, error)

func deliverBatch(send sendBatch) (io.ReadCloser, error) { return send() }

// importLoads passes each request that writes rows to intercept. The file has a new modification time, as standard input does.
func (d *database) importLoads(mode bulk.Mode, content string, intercept func(sendBatch) (io.ReadCloser, error)) ([]transfer.ImportSummary, error) {
	return d.runImporter(transfer.Importer{Mode: mode}, content, intercept)
}

func (d *database) runImporter(importer transfer.Importer, content string, intercept func(sendBatch) (io.ReadCloser, error)) ([]transfer.ImportSummary, error) {
	importer.Report = func(transfer.Progress) {}
	importer.Send = func(_ context.Context, method, path string, reader io.Reader) (io.ReadCloser, error) {
		body, _ := io.ReadAll(reader)
		send := func() (io.ReadCloser, error) { return d.send(d.Context(), method, path, bytes.NewReader(body)) }
		if path != bulk.ImportPath || bytes.Contains(body, []byte("isDryRun")) {
			return send()
		}
		return intercept(send)
	}
	return d.importAndFinish(&importer, &transfer.Source{
		Name: "file", TableName: "loads", ModificationTime: time.Now(), Content: io.NewSectionReader(strings.NewReader(content), 0, int64(len(content))),
	})
}

// interruptImport fails each request that writes, after the first requestCount.
func (d *database) interruptImport(mode bulk.Mode, content string, requestCount int32) {
	var sentCount atomic.Int32
	_, err := d.importLoads(mode, content, func(send sendBatch) (io.ReadCloser, error) {
		if sentCount.Add(1) > requestCount {
			return nil, errors.New("interrupted")
		}
		return send()
	})
	require.ErrorContains(d, err, "the same command adds the others")
}

// claimLoads changes every stored row, and returns the new rows.
func (d *database) claimLoads(loads *schema.Table) []kv.Pair {
	for _, pair := range d.readPairs(loads.Primary) {
		fields := make([]value.Value, len(loads.Columns))
		require.NoError(d, value.Row(pair.Value).Decode(fields))
		fields[loads.FindColumn("status").ID] = value.NewString("claimed")
		d.storeRow(loads, fields)
	}
	return d.readPairs(loads.Primary)
}

func TestSecondOfTwoEqualFilesResumesItsOwnRun(t *testing.T) {
	t.Run("original", func(t *testing.T) { resumeEqualFiles(t, 1e9+1) })
	t.Run("copy after the first has finished", func(t *testing.T) { resumeEqualFiles(t, 1e9, 1e9+2) })
}

// newEqualSource returns a file that always has the same three rows.
func newEqualSource(modificationSeconds int64) *transfer.Source {
	content := formatLoads(3, "open")
	return &transfer.Source{
		Name: "file", TableName: "loads", ModificationTime: time.Unix(modificationSeconds, 0),
		Content: io.NewSectionReader(strings.NewReader(content), 0, int64(len(content))),
	}
}

func TestCopyBeforeItsOriginalLeavesItTheUnfinishedRun(t *testing.T) {
	d, loads := startLoads(t, nil, 0)
	importer := transfer.Importer{Send: d.send, Report: func(transfer.Progress) {}}
	_, err := importer.Import(t.Context(), []*transfer.Source{newEqualSource(1e9)}) // unfinished
	require.NoError(t, err)

	summaries, err := d.importAndFinish(&importer, newEqualSource(1e9+1), newEqualSource(1e9))
	require.NoError(t, err)
	require.Equal(t, []int{3, 3}, []int{summaries[0].InsertedCount, summaries[1].SkippedCount})
	require.Len(t, d.readPairs(loads.Primary), 6)
}

// resumeEqualFiles interrupts an import of two equal files, and then imports one for each of modificationSeconds.
func resumeEqualFiles(t *testing.T, modificationSeconds ...int64) {
	d, loads := startLoads(t, nil, 0)
	importer := transfer.Importer{Report: func(transfer.Progress) {}}
	importer.Send = func(ctx context.Context, method, path string, body io.Reader) (io.ReadCloser, error) {
		if len(d.readPairs(loads.Primary)) > 0 {
			return nil, errors.New("interrupted")
		}
		return d.send(ctx, method, path, body)
	}
	_, err := d.importAndFinish(&importer, newEqualSource(1e9), newEqualSource(1e9+1))
	require.ErrorContains(t, err, "interrupted")
	require.Len(t, d.readPairs(loads.Primary), 3)

	importer.Send = d.send
	for _, seconds := range modificationSeconds {
		_, err = d.importAndFinish(&importer, newEqualSource(seconds))
		require.NoError(t, err)
	}
	require.Len(t, d.readPairs(loads.Primary), 6)
	_, err = d.importAndFinish(&importer, newEqualSource(1e9+1), newEqualSource(1e9))
	require.NoError(t, err)
	require.Len(t, d.readPairs(loads.Primary), 6)
}

func TestRepeatedBatchUndoesNoLaterWrite(t *testing.T) {
	d, loads := startLoads(t, []string{"id"}, 0)
	var claimed []kv.Pair
	var sendCopy sendBatch
	summaries, err := d.importLoads(bulk.Merge, formatLoads(3, "open"), func(send sendBatch) (io.ReadCloser, error) {
		body, err := send()
		if err != nil || claimed != nil {
			return body, err
		}
		claimed, sendCopy = d.claimLoads(loads), send
		return nil, errors.Join(body.Close(), &protocol.Error{Code: errorcode.Unavailable, IsRetryable: true})
	})
	require.NoError(t, err)
	require.Equal(t, claimed, d.readPairs(loads.Primary))
	require.Equal(t, bulk.ImportResult{InsertedCount: 3}, summaries[0].ImportResult)

	_, err = sendCopy() // as a server does that was paused until the import had ended
	require.ErrorContains(t, err, "finished")
	require.Equal(t, claimed, d.readPairs(loads.Primary))
}

func TestInterruptedImportResumesWithoutUndoingWrites(t *testing.T) {
	for name, c := range map[string]struct {
		mode                 bulk.Mode
		primaryKey           []string
		rowCount, indexCount int
		status               string
		requestCount         int32
	}{
		"add":            {bulk.Add, []string{"id"}, 1100, 0, "open", 1},
		"merge":          {bulk.Merge, []string{"id"}, 1100, 0, "open", 1},
		"generated keys": {bulk.Add, nil, 1100, 0, "open", 1},
		"split batch":    {bulk.Erase, []string{"id"}, 220, schema.MaxIndexCount, strings.Repeat("x", 4000), 2},
	} {
		t.Run(name, func(t *testing.T) {
			d, loads := startLoads(t, c.primaryKey, c.indexCount)
			content := formatLoads(c.rowCount, c.status)
			d.interruptImport(c.mode, content, c.requestCount)
			claimed := d.claimLoads(loads)
			require.NotEmpty(t, claimed)
			require.Less(t, len(claimed), c.rowCount)
			d.store.Write(kv.Pair{Key: claimed[0].Key})

			_, err := d.importLoads(c.mode, content, deliverBatch)
			require.ErrorContains(t, err, "pass --resume", "every written row has changed")
			summaries, err := d.runImporter(transfer.Importer{Mode: c.mode, ShouldResume: true}, content, deliverBatch)
			require.NoError(t, err)
			rows, claimedCount := d.readPairs(loads.Primary), 0
			for _, row := range rows {
				claimedCount += bytes.Count(row.Value, []byte("claimed"))
			}
			require.Equal(t, []int{c.rowCount - 1, len(claimed) - 1}, []int{len(rows), claimedCount})
			require.Equal(t, c.rowCount-len(claimed), summaries[0].InsertedCount)
			require.Equal(t, len(claimed), summaries[0].ChangedCount)
		})
	}
}

func TestFinishedImportLeavesNoProgress(t *testing.T) {
	d, loads := startLoads(t, []string{"id"}, 0)
	for _, expected := range []bulk.ImportResult{{InsertedCount: 3}, {UpdatedCount: 3}} {
		summaries, err := d.runImporter(transfer.Importer{Mode: bulk.Merge, ShouldRestart: true}, formatLoads(3, "open"), deliverBatch)
		require.NoError(t, err)
		require.Equal(t, expected, summaries[0].ImportResult)
		d.claimLoads(loads)
	}
	progress := kv.Span{Start: []byte{kv.CatalogPrefix, 'i'}, End: []byte{kv.CatalogPrefix, 'j'}}
	results, err := d.store.Read(d.store.GetNewestStamp(), []kv.ReadRange{{Span: progress}}, time.Minute)
	require.NoError(t, err)
	require.Len(t, results[0].Pairs, 2, "only the table's epoch and the finished run remain")
}

func TestRepetitionOfAFinishedImportWritesOnlyWithRestart(t *testing.T) {
	for name, c := range map[string]struct {
		mode       bulk.Mode
		primaryKey []string
		expected   bulk.ImportResult
	}{
		"merge":          {bulk.Merge, []string{"id"}, bulk.ImportResult{InsertedCount: 1, UnchangedCount: 2}},
		"add":            {bulk.Add, []string{"id"}, bulk.ImportResult{InsertedCount: 1, UnchangedCount: 2}},
		"generated keys": {bulk.Add, nil, bulk.ImportResult{InsertedCount: 3}},
	} {
		t.Run(name, func(t *testing.T) {
			d, loads := startLoads(t, c.primaryKey, 0)
			content := formatLoads(3, "open")
			for _, imported := range []string{content, "id,status\nother,open"} {
				_, err := d.importLoads(c.mode, imported, deliverBatch)
				require.NoError(t, err)
			}
			d.store.Write(kv.Pair{Key: d.readPairs(loads.Primary)[0].Key})
			rows := d.readPairs(loads.Primary)
			time.Sleep(2 * time.Millisecond) // generated keys have the millisecond of the command

			_, err := d.importLoads(c.mode, content, deliverBatch)
			require.ErrorContains(t, err, "an earlier import of this file has finished")
			summaries, err := d.runImporter(transfer.Importer{Mode: c.mode, ShouldResume: true}, content, deliverBatch)
			require.NoError(t, err)
			require.Equal(t, 3, summaries[0].SkippedCount)
			require.Equal(t, rows, d.readPairs(loads.Primary))
			summaries, err = d.runImporter(transfer.Importer{Mode: c.mode, ShouldRestart: true}, content, deliverBatch)
			require.NoError(t, err)
			require.Equal(t, c.expected, summaries[0].ImportResult)
		})
	}
}

func TestImportIsRefusedAfterThePrimaryKeyChanged(t *testing.T) {
	before, _ := startLoads(t, []string{"id"}, 0)
	after, loads := startLoads(t, []string{"status"}, 0)
	_, err := before.importLoads(bulk.Merge, formatLoads(3, "open"), func(send sendBatch) (io.ReadCloser, error) {
		before.url = after.url
		return send()
	})
	require.ErrorContains(t, err, "changed the primary key")
	require.Empty(t, after.readPairs(loads.Primary))
}

func TestInterruptedImportResumesByItselfUnlessItMayBeUndone(t *testing.T) {
	content := formatLoads(1100, "open")
	for _, isSuperseded := range []bool{false, true} {
		d, loads := startLoads(t, []string{"id"}, 0)
		d.interruptImport(bulk.Merge, content, 1)
		d.store.Write(kv.Pair{Key: d.readPairs(loads.Primary)[0].Key})
		expectedCount := 1099
		if isSuperseded {
			_, err := d.importLoads(bulk.Merge, "id,status\nother,open", deliverBatch)
			require.NoError(t, err)
			_, err = d.importLoads(bulk.Merge, content, deliverBatch)
			require.ErrorContains(t, err, "of which 1 were changed or deleted")
			expectedCount = 1101
		}
		_, err := d.runImporter(transfer.Importer{Mode: bulk.Merge, ShouldRestart: isSuperseded}, content, deliverBatch)
		require.NoError(t, err)
		require.Len(t, d.readPairs(loads.Primary), expectedCount)
	}
}

func TestLaterImportVoidsOnlyTheBatchesOfEndedCommands(t *testing.T) {
	d, loads := startLoads(t, []string{"id"}, 0)
	var sendLate sendBatch
	_, err := d.importLoads(bulk.Merge, formatLoads(3, "open"), func(send sendBatch) (io.ReadCloser, error) {
		sendLate = send
		return nil, errors.New("interrupted")
	})
	require.Error(t, err)
	importOther := sync.OnceValues(func() ([]transfer.ImportSummary, error) {
		return d.importLoads(bulk.Add, "id,status\nother,open", deliverBatch)
	})
	_, err = d.importLoads(bulk.Merge, formatLoads(4, "open"), func(send sendBatch) (io.ReadCloser, error) {
		if _, err := importOther(); err != nil {
			return nil, err
		}
		return send()
	})
	require.NoError(t, err)
	claimed := d.claimLoads(loads)
	require.Len(t, claimed, 5)
	body, err := sendLate()
	require.NoError(t, errors.Join(err, body.Close()))
	require.Equal(t, claimed, d.readPairs(loads.Primary))
}

func TestInterruptedRestartDoesNotAdviseAnother(t *testing.T) {
	d, _ := startLoads(t, []string{"id"}, 0)
	_, err := d.runImporter(transfer.Importer{ShouldRestart: true}, formatLoads(3, "open"), func(sendBatch) (io.ReadCloser, error) {
		return nil, errors.New("interrupted")
	})
	require.ErrorContains(t, err, "the same command without --restart adds the others")
}

func TestFileKeepsTheGeneratedKeysOfTheImportThatItResumed(t *testing.T) {
	const rowCount = 1100
	d, loads := startLoads(t, nil, 0)
	content := formatLoads(rowCount, "open")
	d.interruptImport(bulk.Add, content, 1)
	importFile := func(importer transfer.Importer, modificationTime time.Time) bulk.ImportResult {
		importer.Send, importer.Report = d.send, func(transfer.Progress) {}
		summaries, err := d.importAndFinish(&importer, &transfer.Source{
			Name: "file", TableName: "loads", ModificationTime: modificationTime, Content: io.NewSectionReader(strings.NewReader(content), 0, int64(len(content))),
		})
		require.NoError(t, err)
		return summaries[0].ImportResult
	}
	downloadTime := time.Now().Add(time.Hour)
	require.Positive(t, importFile(transfer.Importer{}, downloadTime).SkippedCount)
	for _, importer := range []transfer.Importer{{Mode: bulk.Replace}, {ShouldRestart: true}, {}, {ShouldRestart: true}} {
		require.Equal(t, bulk.ImportResult{UnchangedCount: rowCount}, importFile(importer, downloadTime))
	}
	for _, importer := range []transfer.Importer{{ShouldResume: true}, {Mode: bulk.Erase}} { // another copy resumes the finished import
		require.Equal(t, bulk.ImportResult{UnchangedCount: rowCount}, importFile(importer, downloadTime.Add(time.Minute)))
	}
	require.Len(t, d.readPairs(loads.Primary), rowCount)
	require.Equal(t, bulk.ImportResult{InsertedCount: rowCount}, importFile(transfer.Importer{ShouldRestart: true}, downloadTime.Add(time.Hour)))
}
