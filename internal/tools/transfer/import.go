package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/go-json-experiment/json"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/bulk"
	"github.com/readset/readset/internal/server/schema"
)

const (
	batchRowCount   = 1000
	batchBytes      = 1 << 20
	maxRequestCount = 48 // in flight; the server runs as many as its clients can bear
	// A large file is written in transactions of up to maxWrittenRowCount rows, since other commits wait behind each.
	maxWrittenRowCount = 250
	// minSpreadBytes is the size of rows from which they get regions of their own.
	minSpreadBytes = 32 << 20

	maxAttemptCount = 10
	retryDelay      = 500 * time.Millisecond
)

// SendRequest calls an admin endpoint, and returns the body of a successful response. A refusal is
// a *protocol.Error.
type SendRequest func(ctx context.Context, method, path string, body io.Reader) (io.ReadCloser, error)

// Progress is the number of rows of one file that a phase has handled.
type Progress struct {
	Phase        string
	Name         string
	RowCount     int
	DoneFraction float64 // 0 if it is unknown
}

// Importer loads files into tables.
type Importer struct {
	Send SendRequest
	Mode bulk.Mode
	// IsDryRun stops after the check.
	IsDryRun bool
	// ExpectedRowCount, unless nil, is the number of rows that the sources must have together.
	ExpectedRowCount *uint
	// ShouldResume skips the rows of an interrupted import even if it seems undone. ShouldRestart skips none.
	ShouldResume, ShouldRestart bool
	// Report is called after each batch, by one goroutine at a time.
	Report func(Progress)
}

// ImportSummary is the outcome for one source.
type ImportSummary struct {
	bulk.ImportResult
	// TitleLineCount is the number of lines above the header, which were not imported.
	TitleLineCount int
	// UnterminatedRow is the last row, as JSON, of a CSV file without a final line end. Its last cell may have been cut.
	UnterminatedRow string
}

// CountRows returns the number of rows in the source.
func (s *ImportSummary) CountRows() int {
	return s.InsertedCount + s.UpdatedCount + s.UnchangedCount + s.SkippedCount
}

// Import checks every row of every source, against the schema, the other rows and the database,
// and only then writes them, in batches that each commit on their own. It skips the batches that an
// interrupted import of the same source has committed. Until Finish, this import counts as interrupted too.
func (i *Importer) Import(ctx context.Context, sources []*Source) ([]ImportSummary, error) {
	var definition schema.Definition
	if err := i.call(ctx, http.MethodGet, bulk.SchemaPath, nil, &definition); err != nil {
		return nil, err
	}
	checks, err := i.checkSources(ctx, &definition, sources)
	if err != nil {
		return nil, err
	}
	summaries := make([]ImportSummary, len(sources))
	var report []string
	problemCount := 0
	for index, check := range checks {
		summaries[index], problemCount, report = check.summary, problemCount+check.problems.count, append(report, check.listProblems()...)
	}
	if problemCount > 0 {
		return nil, fmt.Errorf("nothing was imported, because of %s:\n%s", english.Plural(problemCount, "error", ""), strings.Join(report, "\n"))
	}
	if err := i.checkRowCount(summaries); err != nil {
		return nil, err
	}
	if i.IsDryRun {
		return summaries, nil
	}
	for index, source := range sources { // all before the first row, so that --restart is complete once one is written
		if err := i.startRun(ctx, source, sources[:index]); err != nil {
			return nil, source.newCheckError(err)
		}
	}
	repetition := "the same command"
	if i.ShouldRestart {
		repetition += " without --restart"
	}
	for index := range sources {
		if sources[index].run.IsFinished {
			continue
		}
		i.spreadRows(ctx, checks[index])
		write := importPass{Importer: i, source: sources[index], checked: checks[index]}
		err := write.run(ctx)
		if actual, expected := write.summary.CountRows(), summaries[index].CountRows(); err == nil && actual != expected {
			write.problems.add(newProblem(0, "%d rows were read, but %d were checked", actual, expected))
		}
		if write.problems.count > 0 {
			return nil, fmt.Errorf("the table or the file changed after the check, and only some rows were imported:\n%s",
				strings.Join(write.listProblems(), "\n"))
		} else if refusal, ok := errors.AsType[*protocol.Error](err); ok && refusal.Code == errorcode.RequestExpired {
			return nil, fmt.Errorf("%s: %s", sources[index].Name, refusal.Message)
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w. Some rows may have been imported; %s adds the others", sources[index].Name, err, repetition)
		}
		write.summary.ChangedCount = summaries[index].ChangedCount // only the check counts them
		summaries[index] = write.summary
	}
	return summaries, nil
}

// checkSources returns the finished check of each source.
func (i *Importer) checkSources(ctx context.Context, definition *schema.Definition, sources []*Source) ([]*importPass, error) {
	keys, checks := &keyLog{runKeyCount: defaultRunKeyCount}, make([]*importPass, len(sources))
	defer keys.close()
	var known []*Source
	for index, source := range sources {
		if err := source.checkOptions(); err != nil {
			return nil, err
		}
		checks[index] = &importPass{Importer: i, source: source, keys: keys, sourceIndex: index}
		declared := definition.FindTable(source.TableName)
		if declared == nil {
			checks[index].problems.add(newProblem(0, "the schema has no table %q; name one with --table, or deploy the schema first", source.TableName))
			continue
		}
		source.table, source.mode, known = compileTable(declared), i.Mode, append(known, source)
		if err := source.describeRun(declared); err != nil {
			return nil, source.newCheckError(err)
		}
	}
	if err := i.findRuns(ctx, known); err != nil {
		return nil, err
	}
	for _, check := range checks {
		source, summary := check.source, &check.summary
		if check.problems.count > 0 {
			continue
		}
		if err := check.run(ctx); err != nil {
			return nil, source.newCheckError(err)
		}
		check.problems.add(i.checkResumption(source, *summary)...)
		if source.run.IsFinished && summary.ChangedCount == 0 {
			summary.UnchangedCount, summary.SkippedCount = summary.SkippedCount, 0
		}
	}
	return checks, keys.findDuplicates(func(first, later keyUse) {
		checks[later.sourceIndex].problems.add(describeDuplicate(sources, first, later))
	})
}

func (s *Source) newCheckError(cause error) error {
	return fmt.Errorf("%s: %w. Nothing was imported", s.Name, cause)
}

// spreadRows prepares regions for the rows of a large source. It ignores a failure, which costs only speed.
func (i *Importer) spreadRows(ctx context.Context, check *importPass) {
	summary := &check.summary
	if byteCount := int64(float64(check.survey.byteCount) * float64(summary.InsertedCount) / float64(max(1, summary.CountRows()))); byteCount >= minSpreadBytes {
		request := bulk.SpreadRequest{ImportRequest: check.request, ByteCount: byteCount}
		_ = i.postRequest(ctx, bulk.SpreadPath, request, slices.Concat(check.survey.sample...), &struct{}{})
	}
}

func (i *Importer) checkRowCount(summaries []ImportSummary) error {
	rowCount := 0
	for _, summary := range summaries {
		rowCount += summary.CountRows()
	}
	if i.ExpectedRowCount == nil || uint(rowCount) == *i.ExpectedRowCount {
		return nil
	}
	return fmt.Errorf("nothing was imported, because --expect-rows is %d and the input has %s", *i.ExpectedRowCount, english.Plural(rowCount, "row", ""))
}

// Finish marks a successful Import as finished, and removes its progress. The caller reports the success first: an import
// that looks interrupted must resume without a flag.
func (i *Importer) Finish(ctx context.Context, sources []*Source) error {
	if i.IsDryRun {
		return nil
	}
	runs := make([]bulk.Run, len(sources))
	for index, source := range sources {
		runs[index] = source.run
	}
	return i.postRequest(ctx, bulk.FinishPath, runs, nil, &struct{}{})
}

// postRequest sends parameters as one line of JSON, and then lines.
func (i *Importer) postRequest(ctx context.Context, path string, parameters any, lines []byte, result any) error {
	encoded, err := json.Marshal(parameters)
	if err != nil {
		return err
	}
	return i.call(ctx, http.MethodPost, path, slices.Concat(encoded, []byte("\n"), lines), result)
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
