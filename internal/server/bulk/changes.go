package bulk

import (
	"bufio"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/readset/readset/internal/cluster/changelog"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/admin"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/function"
)

const (
	// maxStreamCount and maxWindowBytes bound the memory of a server's change streams.
	maxStreamCount = 16
	maxWindowBytes = 16 << 20
	pollInterval   = 100 * time.Millisecond
	// resolvedInterval is the longest silence of a stream whose storage answers.
	resolvedInterval = time.Second
)

// ChangeLine has the fields by which a client follows a change stream. One of them is set.
type ChangeLine struct {
	Timestamp kv.Timestamp    `json:"timestamp,omitempty"` // of a transaction, whose changes are in the same line
	Resolved  kv.Timestamp    `json:"resolved,omitempty"`
	Error     *protocol.Error `json:"error,omitempty"` // ends the stream
}

// changeStream is one response. It reads one window of timestamps at a time, past the cache and the feed of the subscriptions.
type changeStream struct {
	*Service
	tableNames []string // empty for all tables
	response   http.ResponseWriter
	output     *bufio.Writer
	hold       changelog.Hold
	// position is the timestamp up to which the stream is complete.
	position kv.Timestamp
	// maxWindowLength is twice the length of the last window, so that a scan of a backlog reads little that it then drops.
	maxWindowLength kv.Timestamp
	flushTime       time.Time // zero before the first line
}

func (s *Service) serveChanges(request admin.Request) (any, error) {
	defer s.streamCount.Add(-1)
	if s.streamCount.Add(1) > maxStreamCount {
		return nil, function.NewError(errorcode.Overloaded, "the server has its limit of %d change streams", maxStreamCount)
	}
	stream := &changeStream{Service: s, tableNames: request.Parameters["table"], response: request.Writer, output: bufio.NewWriterSize(request.Writer, 1<<16)}
	if err := stream.start(request.Parameters.Get("from")); err != nil {
		return nil, err
	}
	defer func() { _ = stream.hold.Leave(time.Second) }() // otherwise the hold stays under its own id
	request.Writer.Header().Set("Content-Type", "application/jsonl")
	request.Writer.Header().Set("X-Accel-Buffering", "no") // nginx would hold the lines back
	var err error
	if request.Parameters.Get("from") == "" {
		err = stream.sendResolved(true)
	}
	for err == nil && request.Context.Err() == nil {
		err = stream.sendWindow()
	}
	failure := function.NewError(errorcode.Unavailable, "the server is stopping")
	if errors.Is(err, kv.ErrSnapshotTooOld) {
		_ = stream.hold.Release(storageTimeout) // otherwise it lapses after changelog.MaxLag
		failure = function.NewError(errorcode.InvalidRequest, "storage no longer keeps all changes after %s; start again from an export", kv.FormatTime(stream.position))
	} else if err != nil {
		failure = function.ToStorageError(err)
	}
	if stream.flushTime.IsZero() {
		return nil, failure
	}
	_ = stream.sendLine(ChangeLine{Error: protocol.NewError(failure.Code, "%s", failure.Message)}) // a client that misses it reconnects
	return nil, nil                                                                                //nolint:nilnil // as admin.Endpoint specifies
}

// start checks the parameters, and sets the position to fromText, or to now if that is empty.
func (c *changeStream) start(fromText string) error {
	fresh, current, err := c.getFreshSchema()
	if err != nil {
		return err
	}
	if _, err := catalog.ReadExactStartTime(c.Store, fresh); err != nil {
		return err
	}
	protector, isProtector := c.Store.(changelog.Protector)
	if !isProtector {
		return function.NewError(errorcode.InvalidRequest, "this server's storage keeps no change log")
	}
	for _, name := range c.tableNames {
		if _, err := findTable(current, name); err != nil {
			return err
		}
	}
	c.position, c.maxWindowLength, c.hold = fresh.Timestamp, fresh.Timestamp, changelog.Hold{Protector: protector, ID: rand.Uint64()}
	if fromText == "" {
		return nil
	}
	from, restored, err := c.parsePastTime(fromText, fresh)
	if err == nil && restored.BackupTimestamp < from && from < restored.EndTimestamp {
		err = function.NewError(errorcode.InvalidRequest, "this cluster was restored to %s, so it lacks the changes from then up to %s; start again from an export",
			kv.FormatTime(restored.BackupTimestamp), kv.FormatTime(from))
	}
	c.position = max(from, restored.EndTimestamp) // the writes of the restore are no changes
	return err
}

// sendWindow sends the transactions that follow the position, and then waits unless more are due.
func (c *changeStream) sendWindow() error {
	startTime, from := time.Now(), c.position
	fresh, _, err := c.getFreshSchema()
	if err != nil {
		return err
	}
	if err := c.hold.Advance(from, storageTimeout); err != nil {
		return err
	}
	schemas, err := c.Catalog.ListSchemas(from, fresh)
	if err != nil {
		return err
	}
	encoder := newChangeEncoder(schemas, c.tableNames)
	scan := changelog.NewScan(c.Store, encoder.spans, from, min(fresh.Timestamp, from+c.maxWindowLength))
	versions, err := scan.ReadSorted(maxWindowBytes, storageTimeout, func() error {
		if time.Since(startTime) < resolvedInterval {
			return nil
		}
		return c.sendResolved(false)
	})
	if err != nil {
		return err
	}
	if err := http.NewResponseController(c.response).SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	if err := encoder.writeTransactions(c.output, versions); err != nil {
		return err
	}
	c.position, c.maxWindowLength = scan.To, max(2*(scan.To-from), kv.Timestamp(resolvedInterval.Microseconds()))
	if err := c.sendResolved(len(versions) > 0); err != nil {
		return err
	}
	if c.position == fresh.Timestamp {
		time.Sleep(pollInterval - time.Since(startTime))
	}
	return nil
}

// sendResolved sends the position if isForced, or if the stream has been silent for resolvedInterval.
func (c *changeStream) sendResolved(isForced bool) error {
	if !isForced && time.Since(c.flushTime) < resolvedInterval {
		return nil
	}
	return c.sendLine(ChangeLine{Resolved: c.position})
}

func (c *changeStream) sendLine(line ChangeLine) error {
	c.flushTime = time.Now()
	controller := http.NewResponseController(c.response)
	return errors.Join(controller.SetWriteDeadline(c.flushTime.Add(writeTimeout)), json.NewEncoder(c.output).Encode(line), c.output.Flush(), controller.Flush())
}
