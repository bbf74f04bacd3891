package etcd

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/readset/readset/bench/alternatives/app"
	"github.com/readset/readset/internal/tools/bench/workload"
)

// reader reads for a batch of queries at one revision, with one request for each step of their joins.
// After an error, which it keeps, it finds no rows.
type reader struct {
	store    *Store
	ctx      context.Context
	revision int64
	ids      [][]byte // of the queries
	err      error
}

// readRanges returns the rows of table under prefix and each of ids.
func (r *reader) readRanges(table, prefix string, ids [][]byte, options ...clientv3.OpOption) [][]row {
	ranges := make([][]row, len(ids))
	if r.err != nil || len(ids) == 0 {
		return ranges
	}
	options = append(options, clientv3.WithRev(r.revision), clientv3.WithSerializable())
	operations := make([]clientv3.Op, len(ids))
	for index, id := range ids {
		operations[index] = clientv3.OpGet(makeKey(prefix, string(id)), options...)
	}
	var response *clientv3.TxnResponse
	// A member sends the events of a revision just before it publishes that revision to readers.
	for r.err = rpctypes.ErrFutureRev; errors.Is(r.err, rpctypes.ErrFutureRev); {
		response, r.err = r.store.client.Txn(r.ctx).Then(operations...).Commit()
	}
	for index := 0; index < len(ids) && r.err == nil; index++ {
		pairs := response.Responses[index].GetResponseRange().Kvs
		ranges[index] = make([]row, len(pairs))
		for pairIndex, pair := range pairs {
			ranges[index][pairIndex] = decodeRow(table, pair.Value)
		}
	}
	return ranges
}

// scan returns, for each query, the rows of table under prefix and the query's id. A limit of 0 is none.
func (r *reader) scan(table, prefix string, limit int64, options ...clientv3.OpOption) [][]row {
	return r.readRanges(table, prefix, r.ids, append(options, clientv3.WithPrefix(), clientv3.WithLimit(limit))...)
}

// getRows returns the row with each of ids. It reads from etcd, once each, those that the cache
// does not hold at the reader's revision.
func (r *reader) getRows(table string, ids [][]byte) []row {
	rows := make([]row, len(ids))
	var missingIDs [][]byte
	missingIndexes := map[string][]int{}
	r.store.mutex.RLock()
	cache := r.store.cache[table]
	for index, id := range ids {
		if cached := cache[string(id)]; cached.exists() && cached.revision <= r.revision {
			rows[index] = cached.row
		} else if missingIndexes[string(id)] = append(missingIndexes[string(id)], index); len(missingIndexes[string(id)]) == 1 {
			missingIDs = append(missingIDs, id)
		}
	}
	r.store.mutex.RUnlock()
	for missingIndex, found := range r.readRanges(table, table, missingIDs) {
		for _, index := range missingIndexes[string(missingIDs[missingIndex])] {
			if len(found) > 0 {
				rows[index] = found[0]
			}
		}
	}
	return rows
}

// join returns the rows of table that column of sources refers to, in the same arrangement.
func (r *reader) join(sources [][]row, column, table string) [][]row {
	ids := make([][][]byte, len(sources))
	for index, group := range sources {
		ids[index] = make([][]byte, len(group))
		for rowIndex, source := range group {
			ids[index][rowIndex] = source.getField(column)
		}
	}
	return r.getRowGroups(table, ids)
}

func (r *reader) getRowGroups(table string, ids [][][]byte) [][]row {
	rows, groups := r.getRows(table, slices.Concat(ids...)), make([][]row, len(ids))
	for index := range ids {
		groups[index], rows = rows[:len(ids[index])], rows[len(ids[index]):]
	}
	return groups
}

// addOwnRows fills the first section of each result from the row of table with the query's id.
func (r *reader) addOwnRows(results []app.Result, table string, columns ...string) []row {
	rows, fields := r.getRows(table, r.ids), make([][]byte, len(columns))
	for index, own := range rows {
		for columnIndex, column := range columns {
			fields[columnIndex] = own.getField(column)
		}
		if own.exists() {
			results[index].AddRow(0, fields...)
		}
	}
	return rows
}

var evaluators = [app.QueryKindCount]func(*reader, []app.Result){
	app.RouteView: (*reader).readRoutes, app.LoadBoard: (*reader).readBoards, app.DepotQueue: (*reader).readQueues,
	app.DriverOffers: (*reader).readOffers, app.FleetRoster: (*reader).readRosters, app.TruckHistory: (*reader).readHistories,
}

// Evaluate implements service.Store. The results are exact at position.
func (s *Store) Evaluate(ctx context.Context, position uint64, results []app.Result) error {
	r := &reader{store: s, ctx: ctx, revision: int64(position), ids: make([][]byte, len(results))}
	for index := range results {
		r.ids[index] = []byte(results[index].Query.ID)
	}
	evaluators[results[0].Query.Kind](r, results)
	return r.err
}

func (r *reader) readRoutes(results []app.Result) {
	r.addOwnRows(results, "trucks", "plate", "status")
	checkpoints, stops := r.scan("checkpoints", "checkpoints", 1), r.scan("stops", "stops", workload.StopsPerTruck)
	for index, facilities := range r.join(stops, "facility", "facilities") {
		for _, newest := range checkpoints[index] {
			results[index].AddRow(1, newest.getField("recordedAt"), newest.getField("latitude"), newest.getField("longitude"), newest.getField("speed"))
		}
		for rowIndex, stop := range stops[index] {
			facility := facilities[rowIndex]
			results[index].AddRow(2, stop.getField("id"), stop.getField("arriveBy"), facility.getField("name"), facility.getField("city"))
		}
	}
}

func (r *reader) readBoards(results []app.Result) {
	r.addOwnRows(results, "depots", "name", "city", "notice")
	loads := r.scan("loads", boardIndex, workload.BoardLength, clientv3.WithSort(clientv3.SortByKey, clientv3.SortDescend))
	for index, shippers := range r.join(loads, "shipper", "shippers") {
		for rowIndex, load := range loads[index] {
			results[index].AddRow(1, load.getField("id"), load.getField("destination"), load.getField("rate"), load.getField("pickupAt"),
				load.getField("deliverBy"), shippers[rowIndex].getField("name"), shippers[rowIndex].getField("rating"))
		}
	}
}

func (r *reader) readQueues(results []app.Result) {
	entries := r.scan("queueEntries", queueIndex, workload.BoardLength)
	for index, drivers := range r.join(entries, "driver", "drivers") {
		for rowIndex, driver := range drivers {
			results[index].AddRow(0, driver.getField("id"), driver.getField("name"), driver.getField("phone"), entries[index][rowIndex].getField("arrivedAt"))
		}
	}
}

func (r *reader) readOffers(results []app.Result) {
	offers := r.scan("offers", "offers", 0)
	loads := r.join(offers, "load", "loads")
	for index, shippers := range r.join(loads, "shipper", "shippers") {
		for rowIndex, load := range loads[index] {
			pay := strconv.AppendInt(nil, load.getInteger("rate")+offers[index][rowIndex].getInteger("bonus"), 10)
			results[index].AddRow(0, load.getField("id"), load.getField("state"), load.getField("destination"), pay, shippers[rowIndex].getField("name"))
		}
	}
}

func (r *reader) readRosters(results []app.Result) {
	members := make([][][]byte, len(results))
	for index, team := range r.addOwnRows(results, "teams", "name") {
		if team.exists() {
			members[index] = team.fields[slices.Index(columns["teams"], "trucks"):]
		}
	}
	for index, trucks := range r.getRowGroups("trucks", members) {
		for rowIndex, truck := range trucks {
			results[index].AddRow(1, members[index][rowIndex], truck.getField("status"))
		}
	}
}

func (r *reader) readHistories(results []app.Result) {
	r.addOwnRows(results, "trucks", "statusChangeCount")
	bookings := r.scan("bookings", "bookings", 0)
	for index, checkpoints := range r.scan("checkpoints", "checkpoints", 0) {
		for _, booking := range bookings[index] {
			results[index].AddRow(1, booking.getField("load"))
		}
		for _, checkpoint := range slices.Backward(checkpoints) {
			if checkpoint.getInteger("recordedAt") >= workload.StartTime {
				results[index].AddRow(2, checkpoint.getField("recordedAt"))
			}
		}
	}
}
