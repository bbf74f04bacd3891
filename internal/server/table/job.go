package table

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/value"
)

// A scheduled mutation is stored at (jobPrefix, due time, generated id) as a row of its function
// name and arguments. Its id is that key without the prefix.
var jobPrefix = []byte{kv.CatalogPrefix, 'j'}

const (
	jobIDBytes = 8 + len(generatedID{})
	// maxDueYear keeps due times far from overflow.
	maxDueYear = 9999
)

// Job is a scheduled mutation.
type Job struct {
	ID        string
	Function  string
	Arguments []byte
}

// GetJobSpan returns the keys of all scheduled mutations, which sort by due time.
func GetJobSpan() kv.Span { return kv.Span{Start: jobPrefix, End: kv.GetPrefixEnd(jobPrefix)} }

// GetJobDueTime returns the due time of a key of GetJobSpan, or of the start of that span.
func GetJobDueTime(key []byte) time.Time {
	var microseconds [8]byte
	copy(microseconds[:], key[len(jobPrefix):])
	return time.UnixMicro(int64(binary.BigEndian.Uint64(microseconds[:])))
}

// DecodeJob decodes a pair of GetJobSpan.
func DecodeJob(pair kv.Pair) (Job, error) {
	var fields [2]value.Value
	if err := value.Row(pair.Value).Decode(fields[:]); err != nil {
		return Job{}, fmt.Errorf("scheduled mutation %q: %w", pair.Key, err)
	}
	if len(pair.Key) != len(jobPrefix)+jobIDBytes {
		return Job{}, fmt.Errorf("scheduled mutation %q: malformed key", pair.Key)
	}
	return Job{
		ID:        idEncoding.EncodeToString(pair.Key[len(jobPrefix):]),
		Function:  fields[0].Text,
		Arguments: []byte(fields[1].Text),
	}, nil
}

// Schedule makes the mutation called name in program run at or after dueTime, if this mutation
// commits. It returns an id for Cancel.
func (s *Session) Schedule(program function.Program, name string, arguments []byte, dueTime time.Time) (string, error) {
	if err := s.checkWritable(); err != nil {
		return "", err
	}
	target, err := program.FindFunction(name)
	if err != nil || target.Kind() != function.Mutation {
		return "", function.NewUsageError("cannot schedule %.200q: there is no such mutation", name)
	}
	if arguments, err = target.CanonicalizeArguments(arguments); err != nil {
		return "", function.NewUsageError("cannot schedule %q: %s", name, function.GetMessage(err))
	}
	if len(arguments) > MaxRowBytes {
		return "", function.NewLimitError("cannot schedule %q: args of %d bytes exceed the limit of %d", name, len(arguments), MaxRowBytes)
	}
	if dueTime.Year() > maxDueYear {
		return "", function.NewLimitError("cannot schedule %q after the year %d", name, maxDueYear)
	}
	if dueTime.Before(s.call.WallClock) {
		dueTime = s.call.WallClock // a time in the past must not overtake the backlog
	}
	id := s.getIDSequence().generateID()
	key := binary.BigEndian.AppendUint64(jobPrefix[:len(jobPrefix):len(jobPrefix)], uint64(dueTime.UnixMicro()))
	key = append(key, id[:]...)
	row := value.AppendRow(nil, []value.Value{value.NewString(name), {Kind: value.Composite, Text: string(arguments)}})
	return idEncoding.EncodeToString(key[len(jobPrefix):]), s.write(kv.Pair{Key: key, Value: row})
}

// Cancel removes a scheduled mutation, and reports whether it was still pending.
func (s *Session) Cancel(id string) (bool, error) {
	if err := s.checkWritable(); err != nil {
		return false, err
	}
	key, err := idEncoding.AppendDecode(jobPrefix[:len(jobPrefix):len(jobPrefix)], []byte(id))
	if err != nil || len(key) != len(jobPrefix)+jobIDBytes {
		return false, function.NewUsageError("%.200q is not the id of a scheduled mutation", id)
	}
	if job, err := s.read(key); err != nil || job == nil {
		return false, err
	}
	return true, s.write(kv.Pair{Key: key})
}
