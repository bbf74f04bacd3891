package postgresql

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/readset/readset/bench/alternatives/app"
)

// confirmationInterval is how often the follower lets the primary drop log that it has received.
const confirmationInterval = 5 * time.Second

// commit is a decoded transaction.
type commit struct {
	transactionID uint32
	position      uint64
	topics        []app.Topic
	waiter        chan uint64 // of the Store.Commit that wrote it, if that is in this process
}

// follower turns the logical replication stream into topics.
type follower struct {
	stream  *pgconn.PgConn
	waiters sync.Map // token to chan uint64

	// Only FollowChanges uses these fields.
	relations map[uint32]*pglogrepl.RelationMessage
	current   commit

	// Only TakeChanges uses these fields.
	snapshots       *pgx.Conn
	visiblePosition uint64
	invisible       []commit

	mutex   sync.Mutex
	decoded []commit
}

func openFollower(ctx context.Context, url string) (f *follower, err error) {
	f = &follower{relations: map[uint32]*pglogrepl.RelationMessage{}}
	if f.snapshots, err = pgx.Connect(ctx, url); err != nil {
		return nil, err
	}
	if f.stream, err = pgconn.Connect(ctx, url+"&replication=database"); err != nil {
		return nil, err
	}
	slot := strings.ToLower(rand.Text())
	if _, err := pglogrepl.CreateReplicationSlot(ctx, f.stream, "s"+slot, "pgoutput", pglogrepl.CreateReplicationSlotOptions{Temporary: true}); err != nil {
		return nil, err
	}
	return f, pglogrepl.StartReplication(ctx, f.stream, "s"+slot, 0, pglogrepl.StartReplicationOptions{
		PluginArgs: []string{"proto_version '1'", "publication_names 'invalidations'", "messages 'true'"},
	})
}

// FollowChanges implements service.Store.
func (f *follower) FollowChanges(ctx context.Context) error {
	// A cancellable context would cost a registration for each message.
	defer context.AfterFunc(ctx, func() { _ = f.stream.Conn().Close() })()
	var confirmationTime time.Time
	for {
		message, err := f.stream.ReceiveMessage(context.Background())
		if err != nil {
			return err
		}
		if failure, isFailure := message.(*pgproto3.ErrorResponse); isFailure {
			return pgconn.ErrorResponseToPgError(failure)
		}
		if data, isData := message.(*pgproto3.CopyData); isData && data.Data[0] == pglogrepl.XLogDataByteID {
			if err := f.decodeRecord(data.Data[1:]); err != nil {
				return err
			}
		}
		if time.Since(confirmationTime) > confirmationInterval {
			confirmationTime = time.Now()
			status := pglogrepl.StandbyStatusUpdate{WALWritePosition: pglogrepl.LSN(f.current.position)}
			if err := pglogrepl.SendStandbyStatusUpdate(ctx, f.stream, status); err != nil {
				return err
			}
		}
	}
}

func (f *follower) decodeRecord(data []byte) error {
	record, err := pglogrepl.ParseXLogData(data)
	if err != nil {
		return err
	}
	message, err := pglogrepl.Parse(record.WALData)
	switch message := message.(type) {
	case *pglogrepl.RelationMessage:
		f.relations[message.RelationID] = message
	case *pglogrepl.BeginMessage:
		f.current = commit{transactionID: message.Xid, position: uint64(message.FinalLSN)}
	case *pglogrepl.InsertMessage:
		f.addRow(message.RelationID, message.Tuple)
	case *pglogrepl.UpdateMessage:
		f.addRow(message.RelationID, message.OldTuple)
		f.addRow(message.RelationID, message.NewTuple)
	case *pglogrepl.DeleteMessage:
		f.addRow(message.RelationID, message.OldTuple)
	case *pglogrepl.LogicalDecodingMessage:
		if waiter, exists := f.waiters.Load(message.Prefix); exists {
			f.current.waiter = waiter.(chan uint64)
		}
	case *pglogrepl.CommitMessage:
		f.mutex.Lock()
		f.decoded = append(f.decoded, f.current)
		f.mutex.Unlock()
		if f.current.waiter != nil {
			f.current.waiter <- f.current.position
		}
	}
	return err
}

func (f *follower) addRow(relationID uint32, row *pglogrepl.TupleData) {
	if relation := f.relations[relationID]; row != nil {
		f.current.topics = app.AppendTopics(f.current.topics, relation.RelationName, func(name string) string {
			index := slices.IndexFunc(relation.Columns, func(column *pglogrepl.RelationMessageColumn) bool { return column.Name == name })
			return string(row.Columns[index].Data)
		})
	}
}

// TakeChanges implements service.Store. A commit is decoded once the primary has flushed it, but is
// visible only after a standby has too. A re-run before that would miss it for good.
func (f *follower) TakeChanges(ctx context.Context) (position uint64, topics []app.Topic, err error) {
	f.mutex.Lock()
	f.invisible, f.decoded = append(f.invisible, f.decoded...), f.decoded[:0]
	f.mutex.Unlock()
	if len(f.invisible) == 0 {
		return f.visiblePosition, nil, nil
	}
	var limit int64
	var running []int64
	const statement = "select pg_snapshot_xmax(s)::text::bigint, array(select pg_snapshot_xip(s)::text::bigint) from pg_current_snapshot() s"
	if err := f.snapshots.QueryRow(ctx, statement).Scan(&limit, &running); err != nil {
		return 0, nil, err
	}
	for ; len(f.invisible) > 0; f.invisible = f.invisible[1:] {
		// The stream has only the low 32 bits of a transaction id.
		next := f.invisible[0]
		if distance := int64(int32(next.transactionID - uint32(limit))); distance >= 0 || slices.Contains(running, limit+distance) {
			break
		}
		f.visiblePosition, topics = next.position, append(topics, next.topics...)
	}
	return f.visiblePosition, topics, nil
}
