package job

import (
	"context"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/jobstore"
)

// RunNextJobs is for a Runner on which Run is not called, and whose clock the caller controls. Unless no job is due by limit,
// it calls advanceClock with the earliest due time, and makes one attempt of each job with that due time, one after another.
func (r *Runner) RunNextJobs(ctx context.Context, limit time.Time, advanceClock func(time.Time)) (hasRun bool, err error) {
	if err := r.updateRecurrences(nil); err != nil {
		return false, err
	}
	var keys [][]byte
	// No job is due before the time at which it was stored, and the clock has passed no job.
	span := kv.Span{Start: jobstore.NewTimeBound(r.GetTime()), End: jobstore.NewTimeBound(limit.Add(time.Microsecond))}
	err = r.visitPairs([]kv.Span{span}, func(pair kv.Pair) (bool, error) {
		isEarliest := keys == nil || jobstore.GetDueTime(pair.Key).Equal(jobstore.GetDueTime(keys[0]))
		if isEarliest {
			keys = append(keys, pair.Key)
		}
		return isEarliest, nil
	})
	if keys == nil || err != nil {
		return false, err
	}
	advanceClock(jobstore.GetDueTime(keys[0]))
	for _, key := range keys {
		r.slots <- struct{}{}
		result, leased, err := r.runAttempt(ctx, key)
		if err != nil {
			return true, err
		} else if result == outcomeLeased {
			leased.run(ctx)
		}
	}
	return true, nil
}
