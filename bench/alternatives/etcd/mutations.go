package etcd

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/readset/readset/bench/alternatives/app"
)

const routePeriodSeconds = 7 * 24 * 60 * 60

// transaction is one optimistic attempt. It reads at one revision, and commits if nothing that it read
// has changed. After an error, which it keeps, it finds no rows.
type transaction struct {
	client     *clientv3.Client
	ctx        context.Context
	revision   int64 // 0 before the first read, which is linearizable
	conditions []clientv3.Cmp
	writes     []clientv3.Op
	err        error
}

// readRange returns the rows of table with the given leading key part, and makes the commit depend on them.
func (t *transaction) readRange(table string, id any, limit int64) (rows []row) {
	if t.err != nil {
		return nil
	}
	prefix := makeKey(table, fmt.Sprint(id))
	var response *clientv3.GetResponse
	if response, t.err = t.client.Get(t.ctx, prefix, clientv3.WithPrefix(), clientv3.WithLimit(limit), clientv3.WithRev(t.revision)); t.err != nil {
		return nil
	}
	if t.revision == 0 {
		t.revision = response.Header.Revision
	}
	// The first condition finds insertions and updates, the others deletions.
	t.conditions = append(t.conditions, clientv3.Compare(clientv3.ModRevision(prefix).WithPrefix(), "<", t.revision+1))
	for _, pair := range response.Kvs {
		t.conditions = append(t.conditions, clientv3.Compare(clientv3.ModRevision(string(pair.Key)), "=", pair.ModRevision))
		rows = append(rows, decodeRow(table, pair.Value))
	}
	return rows
}

func (t *transaction) readFirst(table string, id any) row {
	if rows := t.readRange(table, id, 1); len(rows) > 0 {
		return rows[0]
	}
	return row{}
}

// replaceRow writes next instead of previous, with their index entries. Either may be absent.
func (t *transaction) replaceRow(previous, next row) {
	var keys []string
	if next.exists() {
		keys = next.listKeys()
	}
	for _, key := range keys {
		t.writes = append(t.writes, clientv3.OpPut(key, next.encode()))
	}
	if previous.exists() {
		for _, key := range previous.listKeys() {
			if !slices.Contains(keys, key) {
				t.writes = append(t.writes, clientv3.OpDelete(key))
			}
		}
	}
}

var mutators = map[string]func(t *transaction, arguments map[string]any) (reply any){
	app.RecordCheckpoint: (*transaction).recordCheckpoint, app.SetStatus: (*transaction).setStatus,
	app.CompleteStop: (*transaction).completeStop, app.ClaimLoad: (*transaction).claimLoad, app.PostLoad: (*transaction).postLoad,
	app.JoinQueue: (*transaction).joinQueue, app.LeaveQueue: (*transaction).leaveQueue, app.InsertRows: (*transaction).insertRows,
}

// CanBatch implements service.Store. A checkpoint reads nothing, so a batch of them never conflicts.
func (*Store) CanBatch(function string) bool { return function == app.RecordCheckpoint }

// Commit implements service.Store. It repeats an attempt that conflicts.
func (s *Store) Commit(ctx context.Context, mutations []*app.Mutation) error {
	for {
		t := &transaction{client: s.client, ctx: ctx}
		for _, mutation := range mutations {
			if err := t.runMutation(mutation); err != nil {
				return err
			}
		}
		if len(t.writes) == 0 {
			mutations[0].Timestamp = app.MakeLabel(uint64(t.revision))
			return nil
		}
		response, err := s.client.Txn(ctx).If(t.conditions...).Then(t.writes...).Commit()
		if err != nil {
			return err
		}
		if response.Succeeded {
			for index, mutation := range mutations {
				mutation.Timestamp = app.MakeTimestamp(uint64(response.Header.Revision), index)
			}
			return nil
		}
	}
}

func (t *transaction) runMutation(mutation *app.Mutation) error {
	mutate := mutators[mutation.Function]
	if mutate == nil {
		return fmt.Errorf("the mutation %q is unknown", mutation.Function)
	}
	arguments, err := parseObject(mutation.Arguments)
	if err != nil {
		return err
	}
	if mutation.Reply, err = json.Marshal(mutate(t, arguments)); err != nil {
		return err
	}
	return t.err
}

func (t *transaction) recordCheckpoint(arguments map[string]any) any {
	t.replaceRow(row{}, makeRow("checkpoints", arguments))
	return nil
}

func (t *transaction) setStatus(arguments map[string]any) any {
	truck := t.readFirst("trucks", arguments["truck"])
	if !truck.exists() {
		return nil
	}
	count := truck.getInteger("statusChangeCount") + 1
	t.replaceRow(truck, truck.withField("status", arguments["status"]).withField("statusChangeCount", count))
	return count
}

func (t *transaction) completeStop(arguments map[string]any) any {
	stop := t.readFirst("stops", arguments["truck"])
	if !stop.exists() {
		return nil
	}
	t.replaceRow(stop, stop.withField("arriveBy", stop.getInteger("arriveBy")+routePeriodSeconds))
	return stop.getText("id")
}

func (t *transaction) claimLoad(arguments map[string]any) any {
	load := t.readFirst("loads", arguments["load"])
	if load.getText("state") != "open" {
		return "unavailable"
	}
	for _, booking := range t.readRange("bookings", arguments["truck"], 0) {
		if booking.getInteger("pickupAt") < load.getInteger("deliverBy") && load.getInteger("pickupAt") < booking.getInteger("deliverBy") {
			return "truck_booked"
		}
	}
	for _, column := range []string{"pickupAt", "deliverBy", "notes"} {
		arguments[column] = load.getText(column)
	}
	t.replaceRow(row{}, makeRow("bookings", arguments))
	t.replaceRow(load, load.withField("state", "claimed").withField("truck", arguments["truck"]))
	return "claimed"
}

func (t *transaction) postLoad(arguments map[string]any) any {
	previous, reply := t.readFirst("loads", arguments["id"]), map[string]any{"releasedTruck": nil}
	if truck := previous.getText("truck"); truck != "" {
		reply["releasedTruck"] = truck
		t.replaceRow(makeRow("bookings", map[string]any{"truck": truck, "load": arguments["id"]}), row{})
	}
	t.replaceRow(previous, makeRow("loads", arguments).withField("state", "open").withField("truck", ""))
	return reply
}

func (t *transaction) joinQueue(arguments map[string]any) any {
	isWaiting := t.readFirst("queueEntries", arguments["driver"]).exists()
	if !isWaiting {
		t.replaceRow(row{}, makeRow("queueEntries", arguments))
	}
	return !isWaiting
}

func (t *transaction) leaveQueue(arguments map[string]any) any {
	entry := t.readFirst("queueEntries", arguments["driver"])
	t.replaceRow(entry, row{})
	return entry.exists()
}

func (t *transaction) insertRows(arguments map[string]any) any {
	for table, value := range arguments {
		objects, _ := value.([]any)
		for _, value := range objects {
			object, _ := value.(map[string]any)
			t.replaceRow(row{}, makeRow(table, object))
		}
	}
	return nil
}
