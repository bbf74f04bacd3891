package engine

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/readset/readset/internal/cluster/kv"
)

// spanCursor checks that the keys of an ingestion ascend and lie in its spans.
type spanCursor struct {
	spans   []kv.Span
	index   int
	lastKey []byte // nil before the first key
}

func newSpanCursor(spans []kv.Span) (spanCursor, error) {
	copies := make([]kv.Span, len(spans))
	for index, span := range spans {
		if bytes.Compare(span.Start, span.End) >= 0 || index > 0 && bytes.Compare(span.Start, spans[index-1].End) < 0 {
			return spanCursor{}, fmt.Errorf("ingestion span %d, %v, is empty or out of order", index, span)
		}
		copies[index] = kv.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}
	}
	return spanCursor{spans: copies}, nil
}

// advanceTo moves index to the span that contains key.
func (c *spanCursor) advanceTo(key []byte) error {
	if c.lastKey != nil && bytes.Compare(key, c.lastKey) <= 0 {
		return fmt.Errorf("ingested key %q is not above the previous key %q", key, c.lastKey)
	}
	for index := c.index; index < len(c.spans); index++ {
		if c.spans[index].Contains(key) {
			c.index, c.lastKey = index, append(c.lastKey[:0], key...)
			return nil
		}
	}
	return fmt.Errorf("ingested key %q is outside the spans %v", key, c.spans)
}

func (c *spanCursor) truncate(end []byte) {
	c.spans = slices.DeleteFunc(c.spans, func(span kv.Span) bool { return bytes.Compare(span.Start, end) >= 0 })
	if last := len(c.spans) - 1; last >= 0 && c.spans[last].Contains(end) {
		c.spans[last].End = bytes.Clone(end)
	}
}

// pebbleIngestion writes one table per span. Each has a range deletion of its span, which
// does not cover the table's own pairs, because they share its sequence number.
type pebbleIngestion struct {
	engine *pebbleEngine
	cursor spanCursor
	paths  []string        // of the tables started so far
	writer *sstable.Writer // of the last path; nil once that table is finished
}

func (e *pebbleEngine) NewIngestion(spans []kv.Span) (Ingestion, error) {
	cursor, err := newSpanCursor(spans)
	if err != nil {
		return nil, err
	}
	return &pebbleIngestion{engine: e, cursor: cursor}, nil
}

func (i *pebbleIngestion) Set(key, value []byte) error {
	if err := i.cursor.advanceTo(key); err != nil {
		return err
	}
	if err := i.startTables(i.cursor.index + 1); err != nil {
		return err
	}
	return i.writer.Set(key, value)
}

// startTables starts the tables of the first tableCount spans, and finishes all but the last.
func (i *pebbleIngestion) startTables(tableCount int) error {
	for len(i.paths) < tableCount {
		if err := i.finishTable(); err != nil {
			return err
		}
		path, writer, err := i.engine.createStagedTable()
		if err != nil {
			return err
		}
		i.paths, i.writer = append(i.paths, path), writer
	}
	return nil
}

func (e *pebbleEngine) createStagedTable() (path string, _ *sstable.Writer, _ error) {
	path = filepath.Join(e.stagingDirectory, rand.Text()+".sst")
	file, err := e.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", nil, fmt.Errorf("create staged table: %w", err)
	}
	// Syncing in steps keeps one large final sync from delaying the log's syncs.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: e.options.BytesPerSync})
	return path, sstable.NewWriter(objstorageprovider.NewFileWritable(file), e.options.MakeWriterOptions(0, e.db.TableFormat())), nil
}

func (i *pebbleIngestion) finishTable() error {
	writer := i.writer
	if writer == nil {
		return nil
	}
	i.writer = nil
	span := i.cursor.spans[len(i.paths)-1]
	return errors.Join(writer.DeleteRange(span.Start, span.End), writer.Close())
}

func (i *pebbleIngestion) Truncate(end []byte) { i.cursor.truncate(end) }

func (i *pebbleIngestion) Commit() error {
	defer i.Discard()
	if err := i.startTables(len(i.cursor.spans)); err != nil {
		return err
	}
	if err := i.finishTable(); err != nil {
		return err
	}
	if err := i.engine.ingestTables(i.paths); err != nil {
		return fmt.Errorf("ingest spans %v: %w", i.cursor.spans, err)
	}
	i.paths = nil // Pebble removed them
	return nil
}

// Discard ignores errors: the next OpenPebble removes whatever is left.
func (i *pebbleIngestion) Discard() {
	_ = i.finishTable()
	for _, path := range i.paths {
		_ = i.engine.options.FS.Remove(path)
	}
	i.paths = nil
}
