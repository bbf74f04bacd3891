package transfer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/readset/readset/internal/server/bulk"
)

// findRuns gives each source the stored run that it resumes or repeats, if there is one. A source whose generated keys are those of a run
// chooses first, so that an equal file cannot take that run.
func (i *Importer) findRuns(ctx context.Context, sources []*Source) error {
	var assigned []*Source
	for _, needsOwnKeys := range []bool{true, false} {
		for _, source := range sources {
			if slices.Contains(assigned, source) || needsOwnKeys && len(sources) == 1 {
				continue
			}
			found, err := i.selectRun(ctx, source, assigned)
			if err != nil {
				return source.newCheckError(err)
			}
			if !needsOwnKeys || found.Run.StartTimestamp != 0 && found.Run.KeyTime.Equal(found.FileKeyTime) {
				i.assignRun(source, found)
				assigned = append(assigned, source)
			}
		}
	}
	return nil
}

func (i *Importer) assignRun(source *Source, found *bulk.StartResult) {
	if found.Run.IsFinished && !i.ShouldResume || found.Run.StartTimestamp == 0 {
		found.Run.KeyTime = found.FileKeyTime // the check must generate the keys that a new import would write
	}
	if source.run, source.isSuperseded = found.Run, found.Run.Epoch != found.TableEpoch; i.ShouldRestart {
		source.discardedTimestamp, source.run.StartTimestamp, source.run.IsFinished = found.Run.StartTimestamp, 0, false
	}
}

// selectRun searches the runs of equal files, each of which has the hash of the previous one's digest. Of those that
// earlier does not use, it returns the one with the generated keys of source, or else the first unfinished one, or else the first.
func (i *Importer) selectRun(ctx context.Context, source *Source, earlier []*Source) (*bulk.StartResult, error) {
	var first *bulk.StartResult
	request := bulk.StartRequest{Run: source.run, IsDryRun: true, File: source.describeFile()}
	for digest := [sha256.Size]byte(source.run.Digest); ; digest = sha256.Sum256(digest[:]) {
		if slices.ContainsFunc(earlier, func(other *Source) bool {
			return other.TableName == source.TableName && bytes.Equal(other.run.Digest, digest[:])
		}) {
			continue
		}
		var found bulk.StartResult
		request.Run.Digest = digest[:]
		if err := i.postRequest(ctx, bulk.StartPath, request, nil, &found); err != nil {
			return nil, err
		}
		switch first = cmp.Or(first, &found); {
		case found.Run.StartTimestamp == 0:
			return first, nil
		case found.Run.KeyTime.Equal(found.FileKeyTime):
			return &found, nil
		case first.Run.IsFinished && !found.Run.IsFinished:
			first = &found
		}
	}
}

// checkResumption refuses to skip rows that an operator may have undone, rather than the app changed: all of them differ
// from the file, or some do after another import. After a finished run, any difference is refused, since the command
// may be either a retry or a deliberate second import.
func (i *Importer) checkResumption(source *Source, checked ImportSummary) []problem {
	switch {
	case i.ShouldResume || checked.ChangedCount == 0:
		return nil
	case source.run.IsFinished:
		return []problem{newProblem(0, "an earlier import of this file has finished, and another would write %s again; "+
			"pass --resume to leave the table as it is, or --restart to import every row", english.Plural(checked.ChangedCount, "row", ""))}
	case checked.ChangedCount < checked.SkippedCount && !source.isSuperseded:
		return nil
	}
	return []problem{newProblem(0, "an interrupted import of this file wrote %s, of which %d were changed or deleted since; "+
		"pass --resume to leave them as they are, or --restart to import every row", english.Plural(checked.SkippedCount, "row", ""), checked.ChangedCount)}
}

// startRun stores source.run. The first source of a table voids the batches that ended commands have left in flight.
func (i *Importer) startRun(ctx context.Context, source *Source, earlier []*Source) error {
	isFirst := !slices.ContainsFunc(earlier, func(other *Source) bool { return other.TableName == source.TableName })
	var started bulk.StartResult
	request := bulk.StartRequest{Run: source.run, RaisesEpoch: isFirst, DiscardedTimestamp: source.discardedTimestamp, File: source.describeFile()}
	err := i.postRequest(ctx, bulk.StartPath, request, nil, &started)
	if err == nil && started.Run.IsFinished && !source.run.IsFinished {
		return errors.New("another command has finished the import of this file")
	}
	source.run = started.Run
	return err
}
