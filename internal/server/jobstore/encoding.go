package jobstore

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/value"
)

// A job is a value.Row with these columns. Version 1 has only the first two. A pending job has those, and
// scheduleColumn if it has exact arguments.
const (
	functionColumn = iota
	argumentsColumn
	versionColumn
	stateColumn
	dueTimeColumn
	failureCountColumn
	failureTimeColumn
	codeColumn
	messageColumn
	dataColumn
	detailColumn
	nameColumn
	// scheduleColumn is the boolean true for Job.HasExactArguments. Release 9c81c87 ignores that, but refuses a further column.
	scheduleColumn
	occurrenceTimeColumn
	leaseIDColumn
	expiredLeaseCountColumn
	columnCount
)

const (
	recordVersion = 2
	// leaseRecordVersion adds the state Running and the last three columns. Only a record that needs them has it.
	leaseRecordVersion = 3
	// maxFailureBytes bounds the stored message, data and detail of a failure, each.
	maxFailureBytes = 16 << 10
)

// ErrUndecodable means that a stored job is corrupt, or has a later format version.
var ErrUndecodable = errors.New("undecodable scheduled mutation")

func (j *Job) encode() []byte {
	fields := [columnCount]value.Value{
		functionColumn:  value.NewString(j.Function),
		argumentsColumn: {Kind: value.Composite, Text: string(j.Arguments)},
	}
	if j.HasExactArguments {
		fields[scheduleColumn] = value.NewBoolean(true)
	} else if j.State != Pending {
		fields[scheduleColumn] = value.NewString(j.Schedule)
	}
	if j.State == Pending {
		return value.AppendRow(nil, fields[:])
	}
	fields[versionColumn] = value.NewNumber(recordVersion)
	if j.State == Running || !j.OccurrenceTime.IsZero() || j.ExpiredLeaseCount > 0 {
		fields[versionColumn] = value.NewNumber(leaseRecordVersion)
		fields[occurrenceTimeColumn], fields[leaseIDColumn] = encodeTime(j.OccurrenceTime), value.NewString(hex.EncodeToString(j.LeaseID[:]))
		fields[expiredLeaseCountColumn] = value.NewNumber(float64(j.ExpiredLeaseCount))
	}
	fields[stateColumn] = value.NewString(string(j.State))
	fields[dueTimeColumn], fields[failureTimeColumn] = encodeTime(j.DueTime), encodeTime(j.FailureTime)
	fields[failureCountColumn] = value.NewNumber(float64(j.FailureCount))
	fields[nameColumn] = value.NewString(j.Name)
	if failure := j.Failure.Redact(); failure != nil {
		fields[codeColumn] = value.NewString(string(failure.Code))
		fields[messageColumn], fields[detailColumn] = encodeText(failure.Message), encodeText(failure.Detail)
		if len(failure.Data) <= maxFailureBytes {
			fields[dataColumn] = value.NewString(string(failure.Data))
		}
	}
	return value.AppendRow(nil, fields[:])
}

func encodeText(text string) value.Value {
	return value.NewString(strings.ToValidUTF8(text[:min(len(text), maxFailureBytes)], "\uFFFD"))
}

// encodeTime is exact until the year 2255. Only a pending job, whose time is in its key, can be due later.
func encodeTime(instant time.Time) value.Value {
	if instant.IsZero() {
		return value.Value{}
	}
	return value.NewNumber(float64(instant.UnixMicro()))
}

func decodeTime(field value.Value) time.Time {
	if field.Kind == value.Absent {
		return time.Time{}
	}
	return time.UnixMicro(int64(field.Number))
}

// Decode returns the job in a pair of QueueSpan or RecordSpan that is no marker.
func Decode(pair kv.Pair) (*Job, error) {
	job, err := decodePair(pair)
	if err != nil {
		return nil, fmt.Errorf("%w at key %q: %w", ErrUndecodable, pair.Key, err)
	}
	return job, nil
}

// GetPendingFunction returns the function of the job in a pair of QueueSpan, or "" for a marker or an undecodable job.
func GetPendingFunction(pair kv.Pair) string {
	if IsMarker(pair.Key) {
		return ""
	}
	name, _ := value.Row(pair.Value).Get(functionColumn) // Decode reports the error
	return name.Text
}

// DescribeUndecodable returns what a list shows for the key at which Decode failed with cause. It must not be stored.
func DescribeUndecodable(key []byte, cause error) *Job {
	job := &Job{State: "undecodable", Failure: function.NewError(errorcode.Internal, "%v", cause)}
	if len(key) >= len(ID{}) {
		job.ID = GetID(key)
	}
	return job
}

func decodePair(pair kv.Pair) (*Job, error) {
	if version, _ := value.Row(pair.Value).Get(versionColumn); version.Number > leaseRecordVersion {
		return nil, fmt.Errorf("it has format version %v, but this server reads only up to version %d; upgrade it", version.Number, leaseRecordVersion)
	}
	var fields [columnCount]value.Value
	if err := value.Row(pair.Value).Decode(fields[:]); err != nil {
		return nil, err
	}
	job := &Job{Function: fields[functionColumn].Text, Arguments: []byte(fields[argumentsColumn].Text)}
	job.HasExactArguments = fields[scheduleColumn].Kind == value.Boolean
	switch job.State = State(fields[stateColumn].Text); {
	case len(pair.Key) == len(queuePrefix)+len(ID{}) && bytes.HasPrefix(pair.Key, queuePrefix):
		job.ID, job.State, job.DueTime = GetID(pair.Key), Pending, GetDueTime(pair.Key)
		return job, nil
	case len(pair.Key) != len(recordPrefix)+len(ID{}):
		return nil, errors.New("the key is malformed")
	case job.State == Pending || !slices.Contains(States, job.State):
		return nil, fmt.Errorf("a record cannot have the state %q", job.State)
	}
	job.ID, job.Name, job.Schedule = GetID(pair.Key), fields[nameColumn].Text, fields[scheduleColumn].Text
	job.DueTime, job.FailureTime = decodeTime(fields[dueTimeColumn]), decodeTime(fields[failureTimeColumn])
	job.OccurrenceTime = decodeTime(fields[occurrenceTimeColumn])
	leaseID, err := hex.DecodeString(fields[leaseIDColumn].Text)
	if err != nil {
		return nil, fmt.Errorf("the lease id: %w", err)
	}
	copy(job.LeaseID[:], leaseID)
	job.FailureCount, job.ExpiredLeaseCount = int(fields[failureCountColumn].Number), int(fields[expiredLeaseCountColumn].Number)
	if code := fields[codeColumn].Text; code != "" {
		job.Failure = &function.Error{Code: errorcode.Code(code), Message: fields[messageColumn].Text, Detail: fields[detailColumn].Text}
		if data := fields[dataColumn].Text; data != "" {
			job.Failure.Data = []byte(data)
		}
	}
	return job, nil
}
