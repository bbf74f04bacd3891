// Package jobstore is the stored form of jobs, which users know as scheduled mutations and actions.
//
//	(queuePrefix, id)              a pending job; its id starts with its due time
//	(recordPrefix, id)             a job in any other state
//	(queuePrefix, due time, id)    a marker for a record that is running, retrying or recurring
//	(failedPrefix, id)             a marker for a record that is failed
//
// So the queue sorts by due time, and a job that commits at its first attempt costs one key.
package jobstore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/keyspace"
	"github.com/readset/readset/internal/server/value"
)

// State is the state of a stored job. A job that has committed or was canceled is not stored.
type State string

// The states of a job.
const (
	Pending   State = "pending"   // no attempt has failed
	Running   State = "running"   // a server has the lease of the job, which ends at the due time
	Retrying  State = "retrying"  // an attempt has failed, and another is due
	Failed    State = "failed"    // it waits for the admin
	Recurring State = "recurring" // it is declared in the app's code, and stays after each run
)

// States lists all states.
var States = []State{Pending, Running, Retrying, Failed, Recurring}

// Job is a scheduled mutation or action.
type Job struct {
	ID        ID
	State     State
	Function  string
	Arguments []byte
	DueTime   time.Time // zero if the job is failed
	// HasExactArguments means that function.LegacyArgumentChecker does not apply. It is false for a recurring job.
	HasExactArguments bool

	// FailureCount is the number of failed attempts since the job was scheduled, or retried by the admin.
	FailureCount int
	Failure      *function.Error // the last one, or nil
	FailureTime  time.Time

	Name     string // of the recurring job that this is, or is a run of
	Schedule string // of a recurring job
	// OccurrenceTime is zero unless the job is a run of a recurring action. It is then the time at which that run was first due.
	OccurrenceTime time.Time
	LeaseID        [16]byte // identifies the attempt of a running job, and is zero once that has ended
	// ExpiredLeaseCount is the number of consecutive attempts that have stored no outcome.
	ExpiredLeaseCount int
}

// GetAttemptKey returns a text that is equal in all attempts of the job, and differs between the runs of a recurring job.
func (j *Job) GetAttemptKey() string {
	if j.OccurrenceTime.IsZero() {
		return j.ID.String()
	}
	return fmt.Sprintf("%v-%d", j.ID, j.OccurrenceTime.UnixMilli())
}

// CheckCancelable returns a *function.Error for a recurring job.
func (j *Job) CheckCancelable() error {
	if j.State == Recurring {
		return function.NewUsageError("recurring job %q cannot be canceled; remove it from the app and deploy", j.Name)
	}
	return nil
}

// ID identifies a job in every state. It is a time in microseconds, and 16 unique bytes.
type ID [timeBytes + 16]byte

const (
	timeBytes = 8
	// These replace the time in the ids of recurring jobs, and of their failed runs.
	recurringTime, recurringRunTime = 0, 1
)

// NewID returns the id of a job that is first due at dueTime.
func NewID(dueTime time.Time, unique [16]byte) ID {
	return ID(append(appendTime(nil, dueTime), unique[:]...))
}

// NewRecurringID returns the id of the recurring job called name.
func NewRecurringID(functionName, name string) ID {
	return hashID(recurringTime, fmt.Appendf(nil, "%q %q", functionName, name))
}

// GetRunID returns the id that all failed runs of a recurring mutation share, until its arguments change. j is the recurring job, or a run of it.
func (j *Job) GetRunID() ID { return j.hashRunID(j.Arguments) }

// ListActionRunIDs returns the ids of the runs of a recurring action, whatever its arguments. j is the recurring job, or a run of it.
func (j *Job) ListActionRunIDs() [2]ID { return [2]ID{j.hashRunID([]byte{0}), j.hashRunID([]byte{1})} }

func (j *Job) hashRunID(suffix []byte) ID {
	recurringID := NewRecurringID(j.Function, j.Name)
	return hashID(recurringRunTime, slices.Concat(recurringID[:], suffix))
}

func hashID(microseconds int64, content []byte) ID {
	digest := sha256.Sum256(content)
	return NewID(time.UnixMicro(microseconds), [16]byte(digest[:]))
}

// ParseID is the inverse of ID.String. The error is a *function.Error.
func ParseID(text string) (ID, error) {
	decoded, err := value.IDEncoding.DecodeString(text)
	if err != nil || len(decoded) != len(ID{}) {
		return ID{}, function.NewUsageError("%.200q is not the id of a scheduled mutation", text)
	}
	return ID(decoded), nil
}

func (id ID) String() string { return value.IDEncoding.EncodeToString(id[:]) }

func appendTime(dst []byte, instant time.Time) []byte {
	return binary.BigEndian.AppendUint64(dst, uint64(instant.UnixMicro()))
}

var (
	queuePrefix  = keyspace.JobQueue.NewKey()
	recordPrefix = keyspace.JobRecords.NewKey('r')
	failedPrefix = keyspace.JobRecords.NewKey('f')
)

// The spans of the stored keys. They are immutable.
var (
	QueueSpan     = newPrefixSpan(queuePrefix)
	RecordSpan    = newPrefixSpan(recordPrefix)
	RecurringSpan = newPrefixSpan(appendTime(slices.Clone(recordPrefix), time.UnixMicro(recurringTime)))
	FailedSpan    = newPrefixSpan(failedPrefix)
)

func newPrefixSpan(prefix []byte) kv.Span {
	return kv.Span{Start: prefix, End: kv.GetPrefixEnd(prefix)}
}

// GetDueTime returns the due time of a key of QueueSpan, or of any other position in that span.
func GetDueTime(key []byte) time.Time {
	return time.UnixMicro(int64(kv.GetKeyHead(key[len(queuePrefix):])))
}

// NewTimeBound returns the position in QueueSpan before all jobs that are due at dueTime or later.
func NewTimeBound(dueTime time.Time) []byte { return appendTime(queuePrefix, dueTime) }

// IsMarker reports whether a key of QueueSpan or RecordSpan only refers to a record.
func IsMarker(key []byte) bool {
	return bytes.HasPrefix(key, queuePrefix) && len(key) == len(queuePrefix)+timeBytes+len(ID{})
}

// GetID returns the id in a key of QueueSpan or RecordSpan.
func GetID(key []byte) ID { return ID(key[len(key)-len(ID{}):]) }

func getRecordKey(id ID) []byte { return slices.Concat(recordPrefix, id[:]) }

// Getter returns the value of a key, or nil. All calls of one Getter read the same snapshot.
type Getter func(key []byte) ([]byte, error)

// Load returns the job with the id, or nil.
func Load(get Getter, id ID) (*Job, error) {
	if job, err := loadKey(get, slices.Concat(queuePrefix, id[:])); job != nil || err != nil {
		return job, err
	}
	return LoadRecord(get, id)
}

// LoadRecord is Load for a job that is not Pending.
func LoadRecord(get Getter, id ID) (*Job, error) { return loadKey(get, getRecordKey(id)) }

// LoadQueued returns the job at a key of QueueSpan, or nil if it is no longer there.
func LoadQueued(get Getter, key []byte) (*Job, error) {
	if !IsMarker(key) {
		return loadKey(get, key)
	}
	if stored, err := get(key); stored == nil || err != nil {
		return nil, err
	}
	return loadKey(get, getRecordKey(GetID(key)))
}

func loadKey(get Getter, key []byte) (*Job, error) {
	stored, err := get(key)
	if stored == nil || err != nil {
		return nil, err
	}
	return Decode(kv.Pair{Key: key, Value: stored})
}

// ListWrites returns the writes that replace old with next. nil stands for no job.
func ListWrites(old, next *Job) []kv.Pair {
	var writes []kv.Pair
	if next != nil {
		keys := next.listKeys()
		writes = append(writes, kv.Pair{Key: keys[0], Value: next.encode()})
		for _, key := range keys[1:] {
			writes = append(writes, kv.Pair{Key: key, Value: []byte{recordVersion}})
		}
	}
	if old != nil {
		for _, key := range old.listKeys() {
			if !ContainsKey(writes, key) {
				writes = append(writes, kv.Pair{Key: key})
			}
		}
	}
	return writes
}

// ContainsKey reports whether one of writes has key.
func ContainsKey(writes []kv.Pair, key []byte) bool {
	return slices.ContainsFunc(writes, func(write kv.Pair) bool { return bytes.Equal(write.Key, key) })
}

// GetQueueKey returns the key of the job in QueueSpan. The job must not be Failed.
func (j *Job) GetQueueKey() []byte {
	keys := j.listKeys()
	return keys[len(keys)-1]
}

// listKeys returns the key of the job's content, and then that of its marker.
func (j *Job) listKeys() [][]byte {
	switch j.State {
	case Pending:
		return [][]byte{slices.Concat(queuePrefix, j.ID[:])}
	case Failed:
		return [][]byte{getRecordKey(j.ID), slices.Concat(failedPrefix, j.ID[:])}
	}
	return [][]byte{getRecordKey(j.ID), slices.Concat(queuePrefix, appendTime(nil, j.DueTime), j.ID[:])}
}
