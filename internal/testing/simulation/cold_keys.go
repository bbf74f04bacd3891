package simulation

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/mvcc"
)

// The application rewrites its keys all the time, which hides a version that a replica has wrongly kept or lost. A cold key gets a few
// versions within a second, and then none for the rest of the run.

const (
	coldWriterCount = 3
	coldPrefixCount = 16
)

// coldSpan holds the cold keys. No scenario has both those and a restorer.
var coldSpan = ingestedSpan

// useColdKeys makes a sweep take many steps, and a replica that was down for a second need a snapshot of many chunks.
func useColdKeys(w *world) {
	c, tuning := &w.config, &w.config.tuning
	c.hasColdKeys, c.nodeCount, c.replicationFactor, c.splitCount = true, choose(w, 3, 4), 3, choose(w, 0, 2)
	c.mutatorCount, c.subscriberCount, c.maxThinkTime = 2, 2, 200*time.Millisecond
	*tuning = w.drawSmallTuning()
	tuning.WorkerCount, tuning.MaxRegionBytes, tuning.MaxRegionWritesPerSecond, tuning.MaxBucketBytes = 2, 0, 0, choose[uint64](w, 0, 4<<10)
	tuning.MinLogBytes, tuning.MaxLogBytes, tuning.CheckpointInterval = 1, choose(w, 1, 16<<10, 0), 100*time.Millisecond
	tuning.SnapshotChunkBytes, tuning.SnapshotPieceBytes, tuning.SnapshotBytesPerSecond = 256, choose(w, 256, 1<<10, 1<<20), choose(w, 32<<10, 128<<10)
	tuning.VersionRetention, tuning.TransactionRetention, tuning.SweepStepCount = time.Second, time.Second, choose(w, 3, 3, 12)
}

func (w *world) drawColdPrefix() []byte { return getIngestedKey(w.Random.IntN(coldPrefixCount)) }

type coldWriter struct {
	*world
	keyCount int
	// expected holds the keys whose last version is neither a tombstone nor expired.
	expected map[string][]byte
}

// withColdKeys returns run with writers of cold keys beside it. Every replica must end with exactly their last versions.
func withColdKeys(run func(*world)) func(*world) {
	return func(w *world) {
		writer := &coldWriter{world: w, expected: map[string][]byte{}}
		var stops []func()
		for range coldWriterCount {
			stops = append(stops, w.startLoop(writer.writeNewKeys))
		}
		run(w)
		for _, stop := range stops {
			stop()
		}
		writer.checkDisks()
		for _, key := range slices.Sorted(maps.Keys(writer.expected)) { // the history knows only the keys of the application
			w.commitWrites(kv.Pair{Key: []byte(key)})
		}
	}
}

// writeNewKeys writes two keys, which may be in different regions, and then deletes them, lets them expire or leaves them.
func (c *coldWriter) writeNewKeys() {
	keys := [][]byte{fmt.Appendf(c.drawColdPrefix(), "%04d", c.keyCount), fmt.Appendf(c.drawColdPrefix(), "%04d", c.keyCount+1)}
	slices.SortFunc(keys, bytes.Compare)
	c.keyCount += len(keys)
	writeValue := func(value []byte) {
		c.commitWrites(kv.Pair{Key: keys[0], Value: value}, kv.Pair{Key: keys[1], Value: value})
	}
	var value []byte
	for revision := range 1 + c.Random.IntN(4) {
		value = bytes.Repeat([]byte{byte('0' + revision)}, 64)
		writeValue(value)
		c.sleepBetween(0, choose(c.world, 20*time.Millisecond, 20*time.Millisecond, 400*time.Millisecond))
	}
	switch c.Random.IntN(8) {
	case 0:
		c.expected[string(keys[0])], c.expected[string(keys[1])] = value, value
	case 1, 2:
		writeValue(kv.AddExpiry(value, 1))
	default:
		writeValue(nil)
	}
}

// checkDisks waits for the followers, which apply the last entries late.
func (c *coldWriter) checkDisks() {
	var difference string
	isEqual := c.pollUntil(recoveryTimeout, func() bool {
		c.waitUntilReplicated()
		difference = c.findDifference()
		return difference == ""
	})
	if !isEqual {
		c.fail("violation of durability (cold keys) at %v: %s", c.PeekTime(), difference)
	}
}

// findDifference describes a cold key for which some replica has another value than expected, or returns "".
func (c *coldWriter) findDifference() string {
	stamp, err := c.admin.GetFreshStamp(recoveryTimeout)
	c.requireSuccess("get a stamp", err)
	for _, report := range c.status.Regions[1:] {
		if !report.Region.GetSpan().Overlaps(coldSpan) {
			continue
		}
		span := report.Region.GetSpan().Intersect(coldSpan)
		for _, replica := range report.Region.Replicas {
			n, actual := c.findNode(replica.StoreId), map[string][]byte{}
			results, err := mvcc.ReadAll(n.engine, stamp.Timestamp, []kv.ReadRange{{Span: span}}, math.MaxInt)
			c.requireSuccess("read a disk", err)
			for _, pair := range results[0].Pairs {
				actual[string(pair.Key)] = pair.Value
			}
			for _, key := range slices.Concat(slices.Sorted(maps.Keys(actual)), slices.Sorted(maps.Keys(c.expected))) {
				if span.Contains([]byte(key)) && !bytes.Equal(actual[key], c.expected[key]) {
					return fmt.Sprintf("key %q has value %.2q in region %d on %s, expected %.2q", key, actual[key], report.Region.Id, n.address, c.expected[key])
				}
			}
		}
	}
	return ""
}
