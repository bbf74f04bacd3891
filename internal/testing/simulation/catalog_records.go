package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/testing/simulation/history"
)

// A catalog record has one committed value, although aborted transactions have proposed others. Any replica may answer a read of it.

const (
	recordWriterCount = 2
	// maxRecordReadDelay bounds the read of a record from the last replica of its region.
	maxRecordReadDelay = 3 * time.Second
)

var catalogSpan = kv.Span{Start: []byte{kv.CatalogPrefix}, End: []byte{kv.CatalogPrefix + 1}}

// getRecordKey returns a key in the first half of catalogSpan.
func getRecordKey(index int) []byte { return fmt.Appendf([]byte{kv.CatalogPrefix}, "a%04d", index) }

// recordLockKey is in the second half of catalogSpan. Each writer reads it, so one participant can abort after the other has prepared.
var recordLockKey = []byte{kv.CatalogPrefix, 'z'}

// recordWorkload writes, reads and deletes records.
type recordWorkload struct {
	*world
	records []*history.Record
	// deletedCount is the number of records whose deletion has begun.
	deletedCount int
}

// withCatalogRecords returns run with a recordWorkload beside it.
func withCatalogRecords(run func(*world)) func(*world) {
	return func(w *world) {
		w.requireSuccess("split the catalog", choose(w, w.admin.SplitRegions, w.admin.PresplitRegions)([][]byte{catalogSpan.Start, recordLockKey}, recoveryTimeout))
		r := &recordWorkload{world: w}
		r.addRecord()
		var stops []func()
		for range recordWriterCount {
			stops = append(stops, w.startLoop(r.writeLastRecord))
		}
		for index := range 3 {
			client := w.newClient(w.process, fmt.Sprintf("reader%d", index), nil)
			stops = append(stops, w.startLoop(func() { r.readRandomRecord(client) }))
		}
		run(w)
		for _, stop := range stops {
			stop()
		}
		r.deleteRecords(len(r.records))
	}
}

func (r *recordWorkload) addRecord() *history.Record {
	record := &history.Record{Key: getRecordKey(len(r.records))}
	r.records, r.history.Records = append(r.records, record), append(r.history.Records, record)
	return record
}

// writeLastRecord proposes a new value in each attempt, until a leader reports the one that has committed.
func (r *recordWorkload) writeLastRecord() {
	record := r.records[len(r.records)-1]
	for record.Value == nil {
		r.retryAtFreshStamp("write a record", func(stamp kv.Stamp) error {
			value, err := kv.ReadValue(r.admin, stamp, record.Key, time.Second)
			if err != nil || record.Value != nil {
				return err
			}
			if value != nil {
				record.Value, record.Stamp = value, stamp
				r.addRecord()
				return nil
			}
			priority := kv.Priority{Timestamp: stamp.Timestamp, Nonce: r.Random.Uint64()}
			value = fmt.Appendf(nil, "%x", priority.Nonce)
			_, err = r.admin.Commit(&kv.Transaction{
				Snapshot: stamp, Priority: priority, Reads: kv.SpanSet{{Start: record.Key}, {Start: recordLockKey}},
				Writes: []kv.Pair{{Key: record.Key, Value: value}, {Key: recordLockKey, Value: value}},
			}, time.Second)
			return err
		})
	}
	if count := len(r.records) - 8; count > r.deletedCount && r.DrawBool(0.3) {
		r.deleteRecords(count)
	}
	r.sleepBetween(0, choose(r.world, time.Millisecond, 300*time.Millisecond))
}

// deleteRecords deletes those before count, and recordLockKey.
func (r *recordWorkload) deleteRecords(count int) {
	var deletes []kv.Pair
	for _, record := range r.records[r.deletedCount:count] {
		record.DeletionTime, deletes = r.Now(), append(deletes, kv.Pair{Key: record.Key})
	}
	r.deletedCount = count
	r.commitWrites(append(deletes, kv.Pair{Key: recordLockKey})...)
}

// readRandomRecord prefers the records that some replicas lack, and that which is being written.
func (r *recordWorkload) readRandomRecord(client *kvclient.Client) {
	record := r.records[max(0, len(r.records)-1-r.Random.IntN(choose(r.world, 2, 12)))]
	err := r.readRecord(client, record, r.admin.GetNewestStamp(), r.DrawDuration(100*time.Millisecond, time.Second))
	if !errors.Is(err, kv.ErrUnavailable) && !errors.Is(err, kv.ErrSnapshotTooOld) {
		r.requireSuccess("read a record", err)
	}
	r.sleepBetween(0, 50*time.Millisecond)
}

func (r *recordWorkload) readRecord(client *kvclient.Client, record *history.Record, at kv.Stamp, timeout time.Duration) error {
	results, err := client.Read(at, []kv.ReadRange{{Span: kv.Span{Start: record.Key}, IsImmutable: true}}, timeout)
	if err == nil {
		read := history.RecordRead{Time: r.Now(), Stamp: at}
		for _, pair := range results[0].Pairs {
			read.Value = bytes.Clone(pair.Value)
		}
		record.Reads = append(record.Reads, read)
	}
	return err
}

// runCatalogWithoutMajority requires that a running and a starting client read a record from the last replica of its region, which
// may have led it. That replica has missed a second record.
func runCatalogWithoutMajority(w *world) {
	r := &recordWorkload{world: w}
	defer w.beginOutage(history.Outage{})()
	w.splitRegions(catalogSpan.Start, catalogSpan.End)
	a, d, e := w.nodes[0], w.nodes[3], w.nodes[4]
	regionID := w.findRegion(catalogSpan.Start).Region.Id
	w.moveRegion(wire.SystemRegionID, w.nodes[:3]...)
	w.moveRegion(regionID, choose(w, []*node{a, d, e}, []*node{d, e, a})...)
	stored := r.addRecord()
	r.writeLastRecord()
	w.sleep(time.Second)
	missed, healReplica := r.records[1], func() {}
	isLagging := w.DrawBool(0.5)
	if isLagging {
		w.moveRegion(regionID, d, e, a)
		healReplica = w.isolateReplica(regionID, a)
		r.writeLastRecord()
	}
	f := findFault(nodeFaults, choose(w, "power-loss", "pause", "partition"))
	healD, healE := f.inject(w, d), f.inject(w, e)
	healReplica()

	at := w.admin.GetNewestStamp()
	for _, client := range []*kvclient.Client{w.admin, w.newClient(w.process, "reader", nil)} {
		w.requireSuccess("read a record from its last replica", r.readRecord(client, stored, at, maxRecordReadDelay))
		if isLagging {
			_ = r.readRecord(client, missed, at, time.Second) // the history checks any answer
		}
	}
	healD()
	healE()
	r.deleteRecords(len(r.records))
}
