package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
)

// TimeRange is the timestamps from First to Last, both included.
type TimeRange struct {
	First, Last kv.Timestamp
}

// Verify returns an error unless the files that Restore would read are complete and unchanged. Of a continuous backup without
// Options.Time it reads all files, and returns the times that can be restored, also with an error.
func Verify(ctx context.Context, location Location, options Options) (*Manifest, []TimeRange, error) {
	files, err := findArchive(ctx, location)
	if err != nil {
		return nil, nil, err
	}
	if files != nil && len(files.fullTimestamps) > 0 && options.Time == "" {
		return options.verifyArchive(ctx, location, files)
	}
	point, err := options.findRestorePoint(ctx, location, 0)
	if err != nil {
		return nil, nil, err
	}
	return point.Manifest, nil, options.verifyFull(ctx, point)
}

// verifyArchive reads each full backup, and the log from it to the next. It returns the manifest of the newest time.
func (o Options) verifyArchive(ctx context.Context, location Location, files *archive) (newest *Manifest, ranges []TimeRange, _ error) {
	var damages []error
	for index, full := range files.fullTimestamps {
		last := files.getNewestTime()
		if index+1 < len(files.fullTimestamps) {
			last = files.fullTimestamps[index+1] - 1
		}
		point, err := o.followLog(ctx, location, files, full, last)
		if point != nil {
			newest = point.Manifest
			fullErr := o.verifyFull(ctx, point)
			if fullErr == nil {
				ranges = appendRange(ranges, TimeRange{full, point.Timestamp})
			}
			err = errors.Join(fullErr, err)
		}
		switch {
		case errors.Is(err, ErrDamaged):
			current, listErr := listArchive(ctx, location)
			if listErr != nil || slices.Contains(current.fullTimestamps, full) { // otherwise the running backup has removed it as expired
				damages = append(damages, err)
			}
		case err != nil && (!errors.Is(err, errLogInterrupted) || last == files.getNewestTime()):
			return nil, ranges, err
		}
	}
	return newest, ranges, errors.Join(damages...)
}

// appendRange joins adjacent ranges.
func appendRange(ranges []TimeRange, next TimeRange) []TimeRange {
	if len(ranges) == 0 || ranges[len(ranges)-1].Last+1 < next.First {
		return append(ranges, next)
	}
	ranges[len(ranges)-1].Last = next.Last
	return ranges
}

func (o Options) verifyFull(ctx context.Context, point *restorePoint) error {
	if _, err := point.Variables.decrypt(o.VariablesKey); err != nil {
		return err
	}
	chunks := slices.Concat(point.Chunks, point.RequestChunks)
	verified := make([]verifiedChunk, len(chunks))
	err := o.runPhase(ctx, "verifying chunks", len(chunks), func(ctx context.Context, index int, addBytes func(int64)) error {
		pairs, err := readChunk(ctx, point.full, chunks[index])
		if err == nil && len(pairs) > 0 {
			verified[index] = verifiedChunk{chunks[index], bytes.Clone(pairs[0].Key), bytes.Clone(pairs[len(pairs)-1].Key)}
			addBytes(chunks[index].DataBytes)
		}
		return err
	})
	point.verifiedChunks = slices.DeleteFunc(verified[:len(point.Chunks)], func(chunk verifiedChunk) bool { return chunk.PairCount == 0 })
	if point.archive != nil && errors.Is(err, ErrDamaged) {
		return fmt.Errorf("%v: %w; move its %s away to restore from the full backup before it, if there is one", point.full, err, manifestName)
	}
	return err
}
