package bulk

import (
	"errors"
	"time"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/keyspace"
	"github.com/readset/readset/internal/server/schema"
)

// exportedState is the state of the tables at one timestamp.
type exportedState struct {
	timestamp kv.Timestamp
	// stamp is where to read. It is above timestamp only if a restore wrote the state later than its timestamp.
	stamp  kv.Stamp
	schema *schema.Schema
}

// findState returns the state at timeText, in a form of kv.ParseTime, or the current state if that is empty.
func (s *Service) findState(timeText string) (exportedState, error) {
	fresh, current, err := s.getFreshSchema()
	if err != nil || timeText == "" {
		return exportedState{fresh.Timestamp, fresh, current}, err
	}
	timestamp, restored, err := s.parsePastTime(timeText, fresh)
	if err != nil {
		return exportedState{}, err
	}
	state := exportedState{timestamp: timestamp, stamp: kv.Stamp{Timestamp: max(timestamp, restored.EndTimestamp)}}
	schemas, err := s.Catalog.ListSchemas(state.stamp.Timestamp, fresh)
	if err != nil {
		return exportedState{}, explainTooOld(err, timestamp)
	}
	oldest := schemas[len(schemas)-1]
	if oldest.Timestamp == 0 {
		return exportedState{}, function.NewError(errorcode.InvalidRequest, "the database knows of no schema at %s", kv.FormatTime(timestamp))
	}
	state.schema = oldest.Schema
	return state, nil
}

// parsePastTime refuses a time after fresh, before the backup from which the cluster was restored, or at which a read may be inexact.
func (s *Service) parsePastTime(text string, fresh kv.Stamp) (timestamp kv.Timestamp, restored keyspace.RestoreRecord, err error) {
	if timestamp, err = kv.ParseTime(text, fresh.Timestamp); err != nil {
		return 0, restored, function.NewError(errorcode.InvalidRequest, "%v", err)
	}
	if restored, err = keyspace.ReadRestoreRecord(s.Store, fresh, storageTimeout); err != nil {
		return 0, restored, err
	}
	exactStartTime, err := catalog.ReadExactStartTime(s.Store, fresh)
	if err != nil {
		return 0, restored, err
	}
	switch {
	case timestamp > fresh.Timestamp:
		err = function.NewError(errorcode.InvalidRequest, "%s is in the future; the database's time is %s", kv.FormatTime(timestamp), kv.FormatTime(fresh.Timestamp))
	case timestamp < restored.BackupTimestamp:
		err = function.NewError(errorcode.InvalidRequest, "%s precedes %s, to which this cluster was restored", kv.FormatTime(timestamp), kv.FormatTime(restored.BackupTimestamp))
	case restored.EndTimestamp < timestamp && timestamp < exactStartTime:
		err = function.NewError(errorcode.InvalidRequest, "%s precedes the upgrade to cluster version %d, before which storage did not keep the state after each mutation; the first time that can be read is %s",
			kv.FormatTime(timestamp), clusterversion.GroupVersions, kv.FormatTime(exactStartTime))
	case !kv.IsTimestamp(text):
		err = s.checkTimeOfDay(timestamp)
	}
	return timestamp, restored, err
}

// statusReader is a kv.Store whose timestamps can skip.
type statusReader interface {
	GetStatus(timeout time.Duration) (*wire.Status, error)
}

// checkTimeOfDay refuses a time of day, converted to timestamp, unless timestamps have followed the clocks ever since. Otherwise a
// commit after that time may have a lower timestamp, or a commit before it a higher timestamp.
func (s *Service) checkTimeOfDay(timestamp kv.Timestamp) error {
	const advice = "so the timestamps of commits differ from their time of day; pass a timestamp instead, such as that of a mutation's reply or of `readset changes`"
	if lag := kv.GetClockLag(s.Store); lag > 0 {
		return function.NewError(errorcode.InvalidRequest, "the database's time is %v behind the storage nodes' clocks, %s", lag.Round(time.Second), advice)
	}
	reader, canSkip := s.Store.(statusReader)
	if !canSkip {
		return nil
	}
	status, err := reader.GetStatus(storageTimeout)
	if timestamp < status.GetSkippedTo() {
		return function.NewError(errorcode.InvalidRequest, "the database's time did not follow the clocks before %s, %s", kv.FormatTime(status.SkippedTo), advice)
	}
	return err
}

// explainTooOld replaces kv.ErrSnapshotTooOld, and returns any other error as it is.
func explainTooOld(err error, timestamp kv.Timestamp) error {
	if !errors.Is(err, kv.ErrSnapshotTooOld) {
		return err
	}
	return function.NewError(errorcode.InvalidRequest, "storage no longer keeps the versions of %s, which is older than its --version-retention; "+
		"restore a backup into another cluster, and export from there", kv.FormatTime(timestamp))
}
