package transfer

import (
	"context"
	"errors"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/readset/readset/internal/server/bulk"
)

// findRun sets source.run to the stored run that the source resumes or repeats, if there is one.
func (i *Importer) findRun(ctx context.Context, source *Source) error {
	var found bulk.StartResult
	if err := i.postRequest(ctx, bulk.StartPath, bulk.StartRequest{Run: source.run, IsDryRun: true, File: source.describeFile()}, nil, &found); err != nil {
		return err
	}
	if found.Run.IsFinished && !i.ShouldResume || found.Run.StartTimestamp == 0 {
		found.Run.KeyTime = found.FileKeyTime // the check must generate the keys that a new import would write
	}
	if source.run, source.isSuperseded = found.Run, found.Run.Epoch != found.TableEpoch; i.ShouldRestart {
		source.discardedTimestamp, source.run.StartTimestamp, source.run.IsFinished = found.Run.StartTimestamp, 0, false
	}
	return nil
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
