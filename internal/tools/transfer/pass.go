package transfer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/bulk"
	"github.com/readset/readset/internal/server/table"
)

// importPass reads a source once, and sends its rows. The check goes on after a problem; the pass
// that writes ends at the first.
type importPass struct {
	*Importer
	source *Source
	// keys and sourceIndex are set for the check, which writes nothing.
	keys        *keyLog
	sourceIndex int
	// checked is set for the pass that writes.
	checked *importPass

	request  bulk.ImportRequest // without Part
	requests *errgroup.Group
	epoch    atomic.Uint64 // the last bulk.ImportResult.RequiredEpoch
	isEnded  atomic.Bool   // see row.isLast
	problems problemLog

	mutex          sync.Mutex
	summary        ImportSummary
	survey         survey
	readFraction   float64
	lastLineNumber int
	lastRow        []byte // as JSON
}

// errProblem ends the pass that writes.
var errProblem = errors.New("a row has a problem")

func (p *importPass) isCheck() bool { return p.checked == nil }

func (p *importPass) addProblems(problems ...problem) error {
	if p.problems.add(problems...); len(problems) > 0 && !p.isCheck() {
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
	// A row that expires after the check must not end the import halfway.
	p.request.AcceptsExpired = !p.isCheck() || slices.Contains(p.source.Accepted, Expired)
	reader, isCSV := rows.(*csvReader)
	if isCSV {
		p.summary.TitleLineCount, p.request.Columns = reader.header.lineNumber-1, reader.listColumnNames()
	}
	// A failed request ends the context of the readers too.
	p.requests, ctx = errgroup.WithContext(ctx)
	p.requests.SetLimit(maxRequestCount)
	var readers sync.WaitGroup
	if p.isCheck() {
		p.readBatches(ctx, rows, table.NewIDSequence(p.source.run.KeyTime, p.source.contentDigest), func(int, *recordBatch) bool { return true })
	} else {
		for index := range p.checked.survey.sections {
			readers.Go(func() { p.readSection(ctx, rows, index) })
		}
	}
	readers.Wait()
	cause := context.Cause(ctx) // Wait cancels it
	if err := cmp.Or(p.requests.Wait(), cause); err != nil {
		return err
	}
	if isCSV && !p.source.hasFinalLineEnd() {
		p.summary.UnterminatedRow = string(p.lastRow)
	}
	return nil
}

// readSection starts the requests of one section that the check has found. The first continues after the header of rows.
func (p *importPass) readSection(ctx context.Context, rows rowReader, index int) {
	survey := &p.checked.survey
	current, isLast := survey.sections[index], index == len(survey.sections)-1
	fail := func(format string, arguments ...any) {
		p.requests.Go(func() error { return p.addProblems(newProblem(current.start.lineCount+1, format, arguments...)) })
	}
	if index > 0 {
		var err error
		if rows, err = rows.openAt(current.start); err != nil {
			fail("%v", err)
			return
		}
	}
	p.readBatches(ctx, rows, current.ids, func(batchIndex int, next *recordBatch) bool {
		if batchIndex == 0 && next.computeHash() != current.firstBatchHash {
			fail("the rows from here on are not those that were checked")
			return false
		}
		next.isLast = next.isLast || batchIndex == survey.sectionBatchCount-1 && !isLast
		return true
	})
}

// readBatches starts a task for each batch of rows, until isAccepted returns false for one. The tasks work at once, except in a short step
// that each takes after its predecessor.
func (p *importPass) readBatches(ctx context.Context, rows rowReader, ids table.IDSequence, isAccepted func(index int, next *recordBatch) bool) {
	turn := make(chan sequence, 1)
	turn <- sequence{ids: ids}
	for index, isLast := 0, false; !isLast && ctx.Err() == nil && !p.isEnded.Load(); index++ {
		next, ownTurn, nextTurn := readBatch(rows), turn, make(chan sequence, 1)
		if !isAccepted(index, &next) {
			return
		}
		isLast, turn = next.isLast, nextTurn
		p.requests.Go(func() error {
			converted := next.convertRecords(rows)
			state := <-ownTurn
			if p.isCheck() {
				p.survey.addBatch(&next, state.ids)
			}
			if converted = state.advance(p.source.table, converted); state.isEnded {
				p.isEnded.Store(true)
			}
			nextTurn <- state
			return p.sendRows(ctx, converted, next.readFraction)
		})
	}
}

func (p *importPass) sendRows(ctx context.Context, rows []row, readFraction float64) error {
	if p.isCheck() {
		if err := p.keys.add(listKeyUses(p.source, p.sourceIndex, rows)); err != nil {
			return err
		}
	}
	next, problems, err := encodeBatch(p.source.table, rows)
	if err = cmp.Or(err, p.addProblems(problems...)); err != nil || len(next.lineNumbers) == 0 {
		return err
	}
	p.mutex.Lock()
	if p.readFraction = max(p.readFraction, readFraction); next.part.LastLine > p.lastLineNumber {
		p.lastLineNumber, p.lastRow = next.part.LastLine, next.lastRow
	}
	if p.isCheck() {
		p.survey.addRows(&next)
	}
	p.mutex.Unlock()
	return p.sendBatch(ctx, next)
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
	if len(result.MergedKeys) > 0 {
		if err := p.keys.add(listMergedKeyUses(p.source, p.sourceIndex, rows.lineNumbers, result.MergedKeys)); err != nil {
			return err
		}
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
	total.ExpiredCount += result.ExpiredCount
	total.SkippedCount += result.SkippedCount
	total.ChangedCount += result.ChangedCount
	progress := Progress{Phase: "Checking", Name: p.source.Name, RowCount: total.CountRows(), DoneFraction: p.readFraction}
	if !p.isCheck() {
		progress.Phase, progress.DoneFraction = "Writing", float64(progress.RowCount)/float64(max(progress.RowCount, p.checked.summary.CountRows(), 1))
	}
	p.Report(progress)
	return err
}

func (p *importPass) postBatch(ctx context.Context, rows batch) (bulk.ImportResult, error) {
	if !p.isCheck() && len(p.checked.survey.sections) > 1 && len(rows.lineNumbers) > maxWrittenRowCount {
		return bulk.ImportResult{}, protocol.NewError(errorcode.LimitExceeded, "the rows exceed the count of %d", maxWrittenRowCount)
	}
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
