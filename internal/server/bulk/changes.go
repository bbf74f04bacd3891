package bulk

import (
	"bufio"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/readset/readset/internal/cluster/changelog"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/admin"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/keyspace"
)

const (
	// maxStreamCount and maxWindowBytes bound the memory of a server's change streams.
	maxStreamCount = 16
	maxWindowBytes = 16 << 20
	pollInterval   = 100 * time.Millisecond
	// resolvedInterval is the longest silence of a stream whose storage answers.
	resolvedInterval = time.Second
)

// ResumeMargin is how far before the last line that a server has sent a consumer can resume. Sockets and proxies accept the lines of
// a quiet stream throughout a partition, so it must exceed the time for which a consumer waits and reconnects.
const ResumeMargin = 15 * time.Minute

// ResumedParameter marks a request that continues an earlier response, and whose tables may thus have been dropped before its position.
const ResumedParameter = "resumed"

// ChangeLine has the fields by which a client follows a change stream. It has either Error, or Cluster and one of the timestamps.
type ChangeLine struct {
	Timestamp kv.Timestamp    `json:"timestamp,omitempty"` // of a transaction, whose changes are in the same line
	Resolved  kv.Timestamp    `json:"resolved,omitempty"`
	Cluster   string          `json:"cluster,omitempty"` // the history that the timestamp belongs to; see history.formatName
	Error     *protocol.Error `json:"error,omitempty"`   // ends the stream
}

// changeStore is what a stream needs beyond kv.Store.
type changeStore interface {
	changelog.Protector
	GetClusterInfo() *wire.ClusterInfo
	GetOracleTerms() (terms wire.OracleTerms, end kv.Timestamp)
	GetStatus(timeout time.Duration) (*wire.Status, error)
}

// changeStream is one response. It reads one window of timestamps at a time, past the cache and the feed of the subscriptions.
type changeStream struct {
	*Service
	tableNames []string // empty for all tables
	response   http.ResponseWriter
	output     *bufio.Writer
	hold       changelog.Hold
	store      changeStore
	// position is the timestamp up to which the stream is complete.
	position kv.Timestamp
	// maxWindowLength is twice the length of the last window, so that a scan of a backlog reads little that it then drops.
	maxWindowLength kv.Timestamp
	flushTime       time.Time // zero before the first line
}

func (s *Service) serveChanges(request admin.Request) (any, error) {
	if store, isRemote := s.Store.(interface{ IsIsolated() bool }); isRemote && store.IsIsolated() { // a proxy may know another server
		return nil, function.NewError(errorcode.Unavailable, "this server cannot reach storage")
	}
	defer s.streamCount.Add(-1)
	if s.streamCount.Add(1) > maxStreamCount {
		return nil, function.NewError(errorcode.Overloaded, "the server has its limit of %d change streams", maxStreamCount)
	}
	stream := &changeStream{Service: s, tableNames: request.Parameters["table"], response: request.Writer, output: bufio.NewWriterSize(request.Writer, 1<<16)}
	if err := stream.start(request.Parameters); err != nil {
		return nil, err
	}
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
	}
	if err != nil {
		failure = stream.explainFailure(err)
	}
	if stream.flushTime.IsZero() {
		return nil, failure
	}
	_ = stream.sendLine(ChangeLine{Error: protocol.NewError(failure.Code, "%s", failure.Message)}) // a client that misses it reconnects
	return nil, nil                                                                                //nolint:nilnil // as admin.Endpoint specifies
}

// start checks the parameters, and sets the position to the parameter from, or to now if that is empty.
func (c *changeStream) start(parameters url.Values) error {
	fresh, _, err := c.getFreshSchema()
	if err != nil {
		return err
	}
	if _, err := catalog.ReadExactStartTime(c.Store, fresh); err != nil {
		return err
	}
	store, hasChangeLog := c.Store.(changeStore)
	if !hasChangeLog {
		return function.NewError(errorcode.InvalidRequest, "this server's storage keeps no change log")
	}
	c.store = store
	c.position, c.maxWindowLength, c.hold = fresh.Timestamp, fresh.Timestamp, changelog.Hold{Protector: store, ID: rand.Uint64(), Margin: ResumeMargin}
	if c.Store.GetClusterVersion() < clusterversion.SearchTerms {
		if err := c.hold.CompactHolds(store.GetClusterInfo().SnapshotProtections, fresh.Timestamp, storageTimeout); err != nil {
			return err
		}
	}
	if fromText := parameters.Get("from"); fromText != "" {
		from, restored, err := c.parsePastTime(fromText, fresh)
		if err != nil {
			return err
		}
		_, parseErr := strconv.ParseUint(fromText, 10, 64)
		if err := c.checkPosition(from, parseErr == nil, parameters.Get("cluster"), restored); err != nil {
			return err
		}
		c.position = max(from, restored.EndTimestamp) // the writes of the restore are no changes
	}
	if parameters.Has(ResumedParameter) {
		return nil
	}
	return c.checkTableNames(fresh)
}

// checkTableNames accepts a table that has been dropped since the position.
func (c *changeStream) checkTableNames(fresh kv.Stamp) error {
	schemas, err := c.Catalog.ListSchemas(c.position, fresh)
	if err != nil {
		return c.explainFailure(err)
	}
	for _, name := range c.tableNames {
		hasTable := func(version catalog.SchemaVersion) bool {
			_, err := findTable(version.Schema, name)
			return err == nil
		}
		if !slices.ContainsFunc(schemas, hasTable) {
			_, err := findTable(schemas[0].Schema, name)
			return err
		}
	}
	return nil
}

// explainFailure returns the error of a stream that has ended with err.
func (c *changeStream) explainFailure(err error) *function.Error {
	if errors.Is(err, kv.ErrSnapshotTooOld) {
		return function.NewError(errorcode.InvalidRequest, "storage no longer keeps all changes after %s; start again from an export", kv.FormatTime(c.position))
	}
	return function.ToStorageError(err)
}

// checkPosition refuses a position that may belong to another history. Timestamps follow the clocks, so every cluster has them all, and
// the original of a restored cluster may have served the stream long after the restore. isTimestamp is false for a time of day.
func (c *changeStream) checkPosition(from kv.Timestamp, isTimestamp bool, fromCluster string, restored keyspace.RestoreRecord) error {
	switch {
	case from == restored.BackupTimestamp: // which both clusters share
		return nil
	case restored.BackupTimestamp < from && from < restored.EndTimestamp:
		return function.NewError(errorcode.InvalidRequest, "this cluster was restored to %s, so it lacks the changes from then up to %s; start again from an export",
			kv.FormatTime(restored.BackupTimestamp), kv.FormatTime(from))
	case fromCluster != "":
		status, err := c.store.GetStatus(storageTimeout) // this server may not have learned of the last term yet
		if err != nil || hasHistory(status.Info, fromCluster, from) {
			return err
		}
		return function.NewError(errorcode.InvalidRequest, "the position %d belongs to cluster %.40q, and this is another cluster, or one on older copies of its disks; "+
			"start again from an export", from, fromCluster)
	case fromCluster == "" && isTimestamp && restored.EndTimestamp != 0:
		return function.NewError(errorcode.InvalidRequest, "this cluster was restored to %s, so the position %d may belong to its original; pass the \"cluster\" of the line "+
			"that had the position, which is %q for a line or an export of this cluster", kv.FormatTime(restored.BackupTimestamp), from, c.getHistory().formatName(0))
	}
	return nil
}

func (c *changeStream) getHistory() history {
	terms, end := c.store.GetOracleTerms()
	return history{clusterID: c.store.GetClusterInfo().ClusterId, terms: terms, end: end}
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
	if err := encoder.writeTransactions(c.output, c.getHistory(), versions); err != nil {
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
	return c.sendLine(ChangeLine{Resolved: c.position, Cluster: c.getHistory().formatName(c.position)})
}

func (c *changeStream) sendLine(line ChangeLine) error {
	c.flushTime = time.Now()
	controller := http.NewResponseController(c.response)
	return errors.Join(controller.SetWriteDeadline(c.flushTime.Add(writeTimeout)), json.NewEncoder(c.output).Encode(line), c.output.Flush(), controller.Flush())
}
