package transfer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/bulk"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
	"github.com/readset/readset/internal/server/value"
)

const (
	batchRowCount   = 1000
	batchBytes      = 1 << 20
	maxRequestCount = 8 // in flight

	maxAttemptCount = 10
	retryDelay      = 500 * time.Millisecond
)

// SendRequest calls an admin endpoint, and returns the body of a successful response. A refusal is
// a *protocol.Error.
type SendRequest func(ctx context.Context, method, path string, body io.Reader) (io.ReadCloser, error)

// Progress is the number of rows of one file that a phase has handled.
type Progress struct {
	Phase    string
	Name     string
	RowCount int
}

// Importer loads files into tables.
type Importer struct {
	Send SendRequest
	// AllowsReplace lets a row overwrite a different one with its primary key.
	AllowsReplace bool
	// IsDryRun stops after the check.
	IsDryRun bool
	// Report is called after each batch, by one goroutine at a time.
	Report func(Progress)
}

// ImportSummary is the outcome for one source.
type ImportSummary struct {
	bulk.ImportResult
	// TitleLineCount is the number of lines above the header, which were not imported.
	TitleLineCount int
}

// Import checks every row of every source, against the schema, the other rows and the database,
// and only then writes them, in batches that each commit on their own.
func (i *Importer) Import(ctx context.Context, sources []*Source) ([]ImportSummary, error) {
	var definition schema.Definition
	if err := i.call(ctx, http.MethodGet, bulk.SchemaPath, nil, &definition); err != nil {
		return nil, err
	}
	firstLines := map[xxh3.Uint128]position{}
	summaries := make([]ImportSummary, len(sources))
	for index, source := range sources {
		declared := definition.FindTable(source.TableName)
		if declared == nil {
			return nil, fmt.Errorf("%s: the schema has no table %q; name one with --table, or deploy the schema first", source.Name, source.TableName)
		}
		source.table = compileTable(declared)
		check := importPass{Importer: i, source: source, firstLines: firstLines}
		if err := check.run(ctx); err != nil {
			return nil, fmt.Errorf("%s: %w. Nothing was imported", source.Name, err)
		}
		summaries[index] = check.summary
	}
	for index := 0; index < len(sources) && !i.IsDryRun; index++ {
		write := importPass{Importer: i, source: sources[index]}
		if err := write.run(ctx); err != nil {
			return nil, fmt.Errorf("%s: %w. Some rows may have been imported; the same command adds the others", sources[index].Name, err)
		}
		summaries[index] = write.summary
	}
	return summaries, nil
}

// call repeats a request that failed in a way that may pass.
func (i *Importer) call(ctx context.Context, method, path string, body []byte, result any) error {
	for attemptCount := 1; ; attemptCount++ {
		response, err := i.Send(ctx, method, path, bytes.NewReader(body))
		if err == nil {
			defer response.Close()
			return json.UnmarshalRead(response, result)
		}
		if refusal, ok := errors.AsType[*protocol.Error](err); !ok || !refusal.IsRetryable || attemptCount == maxAttemptCount {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(time.Duration(attemptCount) * retryDelay):
		}
	}
}

// position is where a primary key first appeared.
type position struct {
	source     *Source
	lineNumber int
}

// importPass reads a source once, and sends its rows.
type importPass struct {
	*Importer
	source *Source
	// firstLines is keyed by a hash of the table and the primary key. It is set for the check, which
	// writes nothing.
	firstLines map[xxh3.Uint128]position

	mutex   sync.Mutex
	summary ImportSummary
}

type batch struct {
	body        []byte
	lineNumbers []int
}

func (p *importPass) run(ctx context.Context) error {
	rows, err := p.source.openRows()
	if err != nil {
		return err
	}
	if reader, isCSV := rows.(*csvReader); isCSV {
		p.summary.TitleLineCount = reader.header.lineNumber - 1
	}
	digest := sha256.New()
	if p.source.table.HasGeneratedKey {
		if _, err := io.Copy(digest, p.source.openBytes()); err != nil {
			return err
		}
	}
	ids := table.NewIDSequence(p.source.ModificationTime, digest.Sum(nil))
	requests, requestContext := errgroup.WithContext(ctx)
	requests.SetLimit(maxRequestCount)
	for err == nil && requestContext.Err() == nil {
		var next batch
		if next, err = p.readBatch(rows, &ids); len(next.lineNumbers) > 0 {
			requests.Go(func() error { return p.sendBatch(requestContext, next) })
		}
	}
	if requestErr := requests.Wait(); requestErr != nil {
		return requestErr // of an earlier line than err
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return errors.Join(err, ctx.Err())
}

func (p *importPass) readBatch(rows rowReader, ids *table.IDSequence) (next batch, err error) {
	target := p.source.table
	var encoded []byte
	for len(next.lineNumbers) < batchRowCount && len(next.body) < batchBytes {
		fields, lineNumber, err := rows.readRow()
		if err != nil {
			return next, err
		}
		if key := &fields[target.Primary.Columns[0].ID]; target.HasGeneratedKey && key.Kind == value.Absent {
			*key = ids.GenerateKey()
		}
		if err := target.CheckFields(fields); err != nil {
			return next, &lineError{lineNumber, err}
		}
		if encoded = value.AppendRow(encoded[:0], fields); len(encoded) > table.MaxRowBytes {
			return next, &lineError{lineNumber, fmt.Errorf("the row of %d bytes exceeds the limit of %d", len(encoded), table.MaxRowBytes)}
		}
		if err := p.checkUnique(fields, lineNumber); err != nil {
			return next, &lineError{lineNumber, err}
		}
		if next.body, err = target.AppendRowJSON(next.body, encoded); err != nil {
			return batch{}, err
		}
		next.body, next.lineNumbers = append(next.body, '\n'), append(next.lineNumbers, lineNumber)
	}
	return next, nil
}

func (p *importPass) checkUnique(fields []value.Value, lineNumber int) error {
	if p.firstLines == nil {
		return nil
	}
	hash := xxh3.Hash128(p.source.table.Primary.AppendKey([]byte(p.source.TableName), fields))
	if first, exists := p.firstLines[hash]; exists {
		return fmt.Errorf("line %d of %s has the same primary key", first.lineNumber, first.source.Name)
	}
	p.firstLines[hash] = position{p.source, lineNumber}
	return nil
}

func (p *importPass) sendBatch(ctx context.Context, rows batch) error {
	isCheck := p.firstLines != nil
	parameters := url.Values{
		"table":   {p.source.TableName},
		"replace": {strconv.FormatBool(p.AllowsReplace)},
		"dryRun":  {strconv.FormatBool(isCheck)},
	}
	var result bulk.ImportResult
	if err := p.call(ctx, http.MethodPost, bulk.ImportPath+"?"+parameters.Encode(), rows.body, &result); err != nil {
		return err
	}
	if refusal := result.Refusal; refusal != nil {
		return &lineError{rows.lineNumbers[refusal.RowIndex], errors.New(refusal.Message)}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	total := &p.summary
	total.InsertedCount += result.InsertedCount
	total.ReplacedCount += result.ReplacedCount
	total.UnchangedCount += result.UnchangedCount
	progress := Progress{Phase: "Writing", Name: p.source.Name, RowCount: total.InsertedCount + total.ReplacedCount + total.UnchangedCount}
	if isCheck {
		progress.Phase = "Checking"
	}
	p.Report(progress)
	return nil
}
