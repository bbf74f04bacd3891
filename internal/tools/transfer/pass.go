package transfer

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/bulk"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
	"github.com/readset/readset/internal/server/value"
)

// position is where a primary key first appeared.
type position struct {
	source     *Source
	lineNumber int
}

// importPass reads a source once, and sends its rows. The check goes on after a problem; the pass
// that writes ends at the first.
type importPass struct {
	*Importer
	source *Source
	// firstLines is keyed by a hash of the table and the primary key. It is set for the check, which
	// writes nothing.
	firstLines map[xxh3.Uint128]position

	request        bulk.ImportRequest // without Part
	ids            table.IDSequence
	lastLineNumber int
	lastRow        []byte        // as JSON
	epoch          atomic.Uint64 // the last bulk.ImportResult.RequiredEpoch
	problems       problemLog

	mutex   sync.Mutex
	summary ImportSummary
}

// batch is the rows of one request.
type batch struct {
	lines       []byte
	lineNumbers []int // in the file
	part        bulk.BatchPart
}

// errProblem ends the pass that writes.
var errProblem = errors.New("a row has a problem")

func (p *importPass) isCheck() bool { return p.firstLines != nil }

func (p *importPass) addProblems(problems ...problem) error {
	if p.problems.add(problems...); !p.isCheck() {
		return errProblem
	}
	return nil
}

func (p *importPass) listProblems() []string {
	lines := p.problems.listLines()
	for index, line := range lines {
		lines[index] = p.source.Name + ": " + line
	}
	return lines
}

// run returns errProblem or a failure of the server. What is wrong with the file goes to p.problems.
func (p *importPass) run(ctx context.Context) error {
	rows, err := p.source.openRows()
	if err != nil {
		return p.addProblems(newProblem(0, "%v", err))
	}
	p.request = bulk.ImportRequest{Run: p.source.run, Mode: p.Mode, IsDryRun: p.isCheck()}
	reader, isCSV := rows.(*csvReader)
	if isCSV {
		p.summary.TitleLineCount, p.lastLineNumber, p.request.Columns = reader.header.lineNumber-1, reader.header.lineNumber, reader.listColumnNames()
	}
	p.ids = table.NewIDSequence(p.source.run.KeyTime, p.source.contentDigest)
	requests, requestContext := errgroup.WithContext(ctx)
	requests.SetLimit(maxRequestCount)
	for err == nil && requestContext.Err() == nil {
		var next batch
		if next, err = p.readBatch(requestContext, rows); len(next.lineNumbers) > 0 {
			next.part = bulk.BatchPart{FirstLine: next.lineNumbers[0], LastLine: slices.Max(next.lineNumbers)}
			requests.Go(func() error { return p.sendBatch(requestContext, next) })
		}
	}
	if requestErr := requests.Wait(); requestErr != nil {
		return requestErr
	}
	if !errors.Is(err, io.EOF) {
		return errors.Join(err, ctx.Err())
	}
	if isCSV && !p.source.hasFinalLineEnd() {
		p.summary.UnterminatedRow = string(p.lastRow)
	}
	return nil
}

// readBatch returns the next rows that have no problem, and io.EOF with the last of them.
func (p *importPass) readBatch(ctx context.Context, rows rowReader) (next batch, err error) {
	target := p.source.table
	var encoded value.Row
	// The end of a batch depends on the file alone, so that a resumed import has the same batches under any schema.
	for byteCount := 0; len(next.lineNumbers) < batchRowCount && byteCount < batchBytes && ctx.Err() == nil; {
		current, err := rows.readRow()
		if err != nil && !errors.Is(err, io.EOF) {
			p.problems.add(newProblem(0, "after line %d: %v", p.lastLineNumber, err))
			err = io.EOF
		}
		if err != nil {
			return next, err
		}
		if byteCount += current.byteCount; current.fields != nil {
			p.lastLineNumber = current.lineNumber
			p.checkKey(&current)
		}
		start := len(next.lines)
		if current.problems == nil && !current.isIncomplete {
			encoded = value.AppendRow(encoded[:0], current.fields)
			if next.lines, err = target.AppendRowJSON(next.lines, encoded); err != nil {
				return batch{}, err
			}
			if len(next.lines)-start <= maxLineBytes {
				p.lastRow = next.lines[start:]
				next.lines, next.lineNumbers = append(next.lines, '\n'), append(next.lineNumbers, current.lineNumber)
				continue
			}
			next.lines = next.lines[:start]
			current.problems = []problem{newProblem(current.lineNumber, "the row exceeds the limit of %d bytes", table.MaxRowBytes)}
		}
		if err := p.addProblems(current.problems...); err != nil {
			return batch{}, err
		}
	}
	return next, nil
}

// checkKey generates the primary key of a row if it may, and refuses a primary key, or the fields of a unique index, that an earlier row has.
func (p *importPass) checkKey(current *row) {
	target := p.source.table
	if key := &current.fields[target.Primary.Columns[0].ID]; target.HasGeneratedKey && key.Kind == value.Absent {
		*key = p.ids.GenerateKey()
	}
	isAbsent := func(column *schema.Column) bool { return current.fields[column.ID].Kind == value.Absent }
	if !p.isCheck() || slices.ContainsFunc(target.Primary.Columns, isAbsent) {
		return
	}
	if first, isRepeated := p.recordKey(current, target.Primary.AppendKey(nil, current.fields)); isRepeated {
		current.problems = append(current.problems, newProblem(current.lineNumber, "line %d of %s has the same primary key", first.lineNumber, first.source.Name))
		return
	}
	for index, key := range target.ListExclusiveKeys(current.fields) {
		if first, isRepeated := p.recordKey(current, key); isRepeated {
			current.problems = append(current.problems,
				newProblem(current.lineNumber, "%s", index.DescribeDuplicate(fmt.Sprintf("line %d of %s", first.lineNumber, first.source.Name))))
		}
	}
}

// recordKey returns the first line that has key in the table of current.
func (p *importPass) recordKey(current *row, key []byte) (first position, isRepeated bool) {
	hash := xxh3.Hash128Seed(key, xxh3.HashString(p.source.TableName))
	first, isRepeated = p.firstLines[hash]
	if !isRepeated {
		p.firstLines[hash] = position{p.source, current.lineNumber}
	}
	return first, isRepeated
}

// sendBatch splits rows that are too much for one transaction. Their size does not tell, since the
// index entries and the stored rows count too.
func (p *importPass) sendBatch(ctx context.Context, rows batch) error {
	result, err := p.postBatch(ctx, rows)
	if refusal, ok := errors.AsType[*protocol.Error](err); ok && refusal.Code == errorcode.LimitExceeded && len(rows.lineNumbers) > 1 {
		first, second := rows.split()
		if err := p.sendBatch(ctx, first); err != nil {
			return err
		}
		return p.sendBatch(ctx, second)
	} else if err != nil {
		return err
	}
	for _, refusal := range result.Refusals {
		err = p.addProblems(newProblem(rows.lineNumbers[refusal.RowIndex], "%s", refusal.Message))
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	total := &p.summary
	total.InsertedCount += result.InsertedCount
	total.UpdatedCount += result.UpdatedCount
	total.UnchangedCount += result.UnchangedCount
	total.SkippedCount += result.SkippedCount
	total.ChangedCount += result.ChangedCount
	progress := Progress{Phase: "Writing", Name: p.source.Name, RowCount: total.CountRows()}
	if p.isCheck() {
		progress.Phase = "Checking"
	}
	p.Report(progress)
	return err
}

func (p *importPass) postBatch(ctx context.Context, rows batch) (bulk.ImportResult, error) {
	if len(rows.lines) > maxLineBytes+1 {
		return bulk.ImportResult{}, protocol.NewError(errorcode.LimitExceeded, "the rows exceed %d bytes", maxLineBytes)
	}
	request := p.request
	request.Part = rows.part
	request.Part.RequestID = rand.Text()
	for {
		var result bulk.ImportResult
		request.Run.Epoch = max(request.Run.Epoch, p.epoch.Load())
		if err := p.postRequest(ctx, bulk.ImportPath, request, rows.lines, &result); err != nil || result.RequiredEpoch == 0 {
			return result, err
		}
		request.Run.Epoch = result.RequiredEpoch
		p.epoch.Store(result.RequiredEpoch)
	}
}

func (b batch) split() (first, second batch) {
	rowCount := len(b.lineNumbers) / 2
	rest := bytes.SplitN(b.lines, []byte("\n"), rowCount+1)[rowCount]
	first, second = batch{b.lines[:len(b.lines)-len(rest)], b.lineNumbers[:rowCount], b.part}, batch{rest, b.lineNumbers[rowCount:], b.part}
	second.part.RowOffset += rowCount
	return first, second
}
