// Package postgresql stores the dispatch app in PostgreSQL, and follows it by logical decoding. A
// position is the log sequence number (LSN) of a commit.
package postgresql

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/readset/readset/bench/alternatives/app"
	"github.com/readset/readset/internal/tools/bench/workload"
)

// Store implements service.Store.
type Store struct {
	*follower
	readers, writers *pgxpool.Pool
}

// Open connects to the primary at url, with at most concurrency connections for queries.
func Open(ctx context.Context, url string, concurrency int) (*Store, error) {
	// A pipeline is one transaction, so its statements share a snapshot.
	readers, readersErr := pgxpool.New(ctx, fmt.Sprintf("%s&pool_max_conns=%d&default_transaction_isolation=repeatable%%20read", url, concurrency))
	// The additional connections serve the mutations that are not batched.
	writers, writersErr := pgxpool.New(ctx, fmt.Sprintf("%s&pool_max_conns=%d", url, 2*concurrency))
	if err := errors.Join(readersErr, writersErr); err != nil {
		return nil, err
	}
	follower, err := openFollower(ctx, url)
	return &Store{follower: follower, readers: readers, writers: writers}, err
}

// selectEach returns a statement that runs each subquery for every key of an array, and so costs one
// executor start for a whole batch. OFFSET keeps the subquery, and the order of its rows, intact.
func selectEach(subqueries ...string) (statements []string) {
	for _, subquery := range subqueries {
		statements = append(statements,
			"select ordinal, rows.* from unnest($1::text[]) with ordinality keys(key, ordinal), lateral ("+subquery+" offset 0) rows")
	}
	return statements
}

// queryStatements holds a statement for each section of a result.
var queryStatements = [app.QueryKindCount][]string{
	app.RouteView: selectEach(
		`select plate, status from trucks where id = key`,
		`select "recordedAt", latitude, longitude, speed from checkpoints where truck = key order by "recordedAt" desc limit 1`,
		`select s.id, "arriveBy", f.name, f.city from stops s join facilities f on f.id = s.facility
			where truck = key order by "arriveBy", s.id limit 24`),
	app.LoadBoard: selectEach(
		`select name, city, notice from depots where id = key`,
		`select l.id, destination, rate, "pickupAt", "deliverBy", s.name, s.rating from loads l join shippers s on s.id = l.shipper
			where depot = key and state = 'open' order by rate desc, l.id desc limit 25`),
	app.DepotQueue: selectEach(
		`select driver, name, phone, "arrivedAt" from "queueEntries" join drivers on id = driver
			where depot = key order by "arrivedAt", driver limit 25`),
	app.DriverOffers: selectEach(
		`select load, state, destination, rate + bonus, s.name from offers join loads l on l.id = load join shippers s on s.id = l.shipper
			where driver = key order by load`),
	app.FleetRoster: selectEach(
		`select name from teams where id = key`,
		`select t.id, status from unnest((select trucks from teams where id = key)) with ordinality members(truck, index)
			join trucks t on t.id = truck order by index`),
	app.TruckHistory: selectEach(
		`select "statusChangeCount" from trucks where id = key`,
		`select load from bookings where truck = key order by load`,
		fmt.Sprintf(`select "recordedAt" from checkpoints where truck = key and "recordedAt" >= %d order by 1`, workload.StartTime)),
}

// Evaluate implements service.Store. PostgreSQL cannot read at an LSN, so a result may include later commits.
func (s *Store) Evaluate(ctx context.Context, _ uint64, results []app.Result) error {
	keys := make([]string, len(results))
	for index := range results {
		keys[index] = results[index].Query.ID
	}
	connection, err := s.readers.Acquire(ctx)
	if err != nil {
		return err
	}
	defer connection.Release()
	array, err := connection.Conn().TypeMap().Encode(pgtype.TextArrayOID, pgx.BinaryFormatCode, keys, nil)
	if err != nil {
		return err
	}
	// The low-level batch returns every column as text, which needs no decoding.
	var batch pgconn.Batch
	for _, statement := range queryStatements[results[0].Query.Kind] {
		prepared, err := connection.Conn().Prepare(ctx, statement, statement)
		if err != nil {
			return err
		}
		batch.ExecPrepared(prepared.Name, [][]byte{array}, []int16{pgx.BinaryFormatCode}, nil)
	}
	sections := connection.Conn().PgConn().ExecBatch(ctx, &batch)
	for sectionIndex := 0; sections.NextResult(); sectionIndex++ {
		for rows := sections.ResultReader(); rows.NextRow(); {
			fields := rows.Values()
			ordinal, _ := strconv.Atoi(string(fields[0])) // a bigint
			results[ordinal-1].AddRow(sectionIndex, fields[1:]...)
		}
	}
	return sections.Close()
}

var mutationStatements = map[string]string{
	app.SetStatus:    "select coalesce(set_status($1), 'null')",
	app.CompleteStop: "select coalesce(complete_stop($1), 'null')",
	app.ClaimLoad:    "select claim_load($1)",
	app.PostLoad:     "select post_load($1)",
	app.JoinQueue:    "select join_queue($1)",
	app.LeaveQueue:   "select leave_queue($1)",
}

// ReadMinimumPosition implements service.Store. Evaluate reads the newest snapshot at any position.
func (*Store) ReadMinimumPosition(context.Context) (uint64, error) { return 0, nil }

// CanBatch implements service.Store. Each of these functions locks at most one key, of one truck.
func (*Store) CanBatch(function string) bool {
	return function == app.RecordCheckpoint || function == app.SetStatus || function == app.CompleteStop
}

// Commit implements service.Store, with one round trip.
func (s *Store) Commit(ctx context.Context, mutations []*app.Mutation) error {
	if err := sortInLockOrder(mutations); err != nil {
		return err
	}
	var batch pgx.Batch
	var checkpoints [][]byte
	for _, mutation := range mutations {
		mutation.Reply = json.RawMessage("null")
		switch statement := mutationStatements[mutation.Function]; {
		case statement != "":
			batch.Queue(statement, []byte(mutation.Arguments)).QueryRow(func(row pgx.Row) error { return row.Scan((*[]byte)(&mutation.Reply)) })
		case mutation.Function == app.RecordCheckpoint:
			checkpoints = append(checkpoints, mutation.Arguments)
		case mutation.Function == app.InsertRows:
			var tables map[string]json.RawMessage
			if err := json.Unmarshal(mutation.Arguments, &tables); err != nil {
				return err
			}
			for table, rows := range tables {
				queueInsert(&batch, table, rows)
			}
		default:
			return fmt.Errorf("the mutation %q is unknown", mutation.Function)
		}
	}
	if len(checkpoints) > 0 {
		queueInsert(&batch, "checkpoints", slices.Concat([]byte("["), bytes.Join(checkpoints, []byte(",")), []byte("]")))
	}

	// SQL cannot return the LSN of its own commit, so a token finds the transaction in the change stream.
	token, position := rand.Text(), make(chan uint64, 1)
	s.waiters.Store(token, position)
	defer s.waiters.Delete(token)
	batch.Queue("select pg_logical_emit_message(true, $1, '')", token)
	if err := s.writers.SendBatch(ctx, &batch).Close(); err != nil {
		return err
	}
	select {
	case commitPosition := <-position:
		for index, mutation := range mutations {
			mutation.Timestamp = app.MakeTimestamp(commitPosition, index)
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func queueInsert(batch *pgx.Batch, table string, rows []byte) {
	batch.Queue(fmt.Sprintf("insert into %[1]s select * from json_populate_recordset(null::%[1]s, $1)", pgx.Identifier{table}.Sanitize()), rows)
}

// sortInLockOrder prevents deadlocks between batches.
func sortInLockOrder(mutations []*app.Mutation) error {
	trucks := map[*app.Mutation]string{}
	for _, mutation := range mutations {
		if mutation.Function == app.SetStatus || mutation.Function == app.CompleteStop {
			var arguments workload.StopArguments
			if err := json.Unmarshal(mutation.Arguments, &arguments); err != nil {
				return err
			}
			trucks[mutation] = arguments.Truck
		}
	}
	slices.SortStableFunc(mutations, func(a, b *app.Mutation) int {
		return cmp.Or(cmp.Compare(a.Function, b.Function), cmp.Compare(trucks[a], trucks[b]))
	})
	return nil
}
