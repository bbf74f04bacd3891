package simulation

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/testing/simulation/application"
)

const ingestedKeyCount = 12

// ingestedSpan is a table that the application lacks, so no server reads it, as during a restore.
var ingestedSpan = application.GetTableSpan(application.TableCount)

func getIngestedKey(index int) []byte {
	return append(slices.Clip(ingestedSpan.Start), byte('a'+index))
}

// restorer ingests pairs and then deletes some of them, as a restore does with a full backup and its log.
type restorer struct {
	*world
	expected map[string][]byte
}

// withRestorer returns run with a restorer beside it. Its keys are deleted at the end, so checkReplicas finds any that comes back.
func withRestorer(run func(*world)) func(*world) {
	return func(w *world) {
		w.splitRegions(ingestedSpan.Start, getIngestedKey(ingestedKeyCount/2))
		r, isRestoring, isStopped := &restorer{w, map[string][]byte{}}, true, false
		w.process.Go(func() {
			for round := byte(0); isRestoring; round++ {
				r.runRound(round)
			}
			r.deleteKeys(0, ingestedKeyCount)
			isStopped = true
		})
		run(w)
		isRestoring = false
		w.waitUntil("the last ingestion has ended", func() bool { return isStopped })
	}
}

func (r *restorer) drawKeyRange() (start, end int) {
	start = r.Random.IntN(ingestedKeyCount)
	return start, start + 1 + r.Random.IntN(ingestedKeyCount-start)
}

func (r *restorer) runRound(round byte) {
	var pairs []kv.Pair
	for index, end := r.drawKeyRange(); index < end; index++ {
		byteCount := 100
		if r.DrawBool(0.005) { // enough for a table
			byteCount = 256 << 10
		}
		pairs = append(pairs, kv.Pair{Key: getIngestedKey(index), Value: bytes.Repeat([]byte{round}, byteCount)})
		r.expected[string(getIngestedKey(index))] = pairs[len(pairs)-1].Value
	}
	for len(pairs) > 0 {
		r.retryAtFreshStamp("ingest", func(stamp kv.Stamp) error {
			stamp.CatalogVersion |= kv.RestoringFlag
			pairCount, err := r.admin.Ingest(stamp, pairs, time.Second)
			if delay, repeated := r.DrawDuration(0, 8*time.Second), pairs; r.DrawBool(0.3) {
				r.process.Go(func() {
					r.sleep(delay)
					_, _ = r.admin.Ingest(stamp, repeated, time.Second) // like a copy that the network has delayed
				})
			}
			pairs = pairs[pairCount:]
			return err
		})
	}
	r.checkKeys()
	r.deleteKeys(r.drawKeyRange())
	r.sleepBetween(0, choose(r.world, 100*time.Millisecond, 6*time.Second))
	r.checkKeys()
}

func (r *restorer) deleteKeys(start, end int) {
	var deletes []kv.Pair
	for index := start; index < end; index++ {
		deletes = append(deletes, kv.Pair{Key: getIngestedKey(index)})
		delete(r.expected, string(getIngestedKey(index)))
	}
	r.commitWrites(deletes...)
}

// commitWrites commits ascending writes through the admin client, and returns once that is acknowledged.
func (w *world) commitWrites(writes ...kv.Pair) {
	// The read makes an attempt that is delayed beyond the next write conflict with its repetition.
	w.retryAtFreshStamp("commit writes", func(stamp kv.Stamp) error {
		priority := kv.Priority{Timestamp: stamp.Timestamp, Nonce: w.Random.Uint64()}
		_, err := w.admin.Commit(&kv.Transaction{Snapshot: stamp, Priority: priority, Reads: kv.SpanSet{{Start: writes[0].Key}}, Writes: writes}, time.Second)
		return err
	})
}

func (r *restorer) checkKeys() {
	actual := map[string][]byte{}
	for span := ingestedSpan; span.Start != nil; {
		r.retryAtFreshStamp("read ingested keys", func(stamp kv.Stamp) error {
			results, err := r.admin.Read(stamp, []kv.ReadRange{{Span: span}}, time.Second)
			if err == nil {
				for _, pair := range results[0].Pairs {
					actual[string(pair.Key)] = pair.Value
				}
				span.Start = results[0].ResumeKey
			}
			return err
		})
	}
	if !maps.EqualFunc(actual, r.expected, bytes.Equal) {
		r.fail("violation of a restore (exact keys): found %.2q, expected %.2q", actual, r.expected)
	}
}

func (w *world) retryAtFreshStamp(action string, attempt func(kv.Stamp) error) {
	for ; ; w.sleepBetween(time.Millisecond, 50*time.Millisecond) {
		stamp, err := w.admin.GetFreshStamp(time.Second)
		if err == nil {
			err = attempt(stamp)
		}
		if err == nil || errors.Is(err, kv.ErrInvalid) {
			w.requireSuccess(action, err)
			return
		}
	}
}

// omitIngestedKeys returns a copy of commits with only the writes of the application.
func omitIngestedKeys(commits []kv.Commit) []kv.Commit {
	commits = slices.Clone(commits)
	for index := range commits {
		commits[index].Writes = slices.DeleteFunc(slices.Clone(commits[index].Writes), func(write kv.Pair) bool { return ingestedSpan.Contains(write.Key) || catalogSpan.Contains(write.Key) })
	}
	return commits
}
