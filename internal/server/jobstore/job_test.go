package jobstore

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
)

func newTestJob(state State) *Job {
	dueTime := time.UnixMicro(1_800_000_000_000_001)
	job := &Job{ID: NewID(dueTime, [16]byte{1}), State: state, Function: "a:b", Arguments: []byte(`{"c":"<é>"}`), DueTime: dueTime}
	if state != Pending {
		job.DueTime, job.FailureTime, job.FailureCount, job.Name, job.Schedule = dueTime.Add(time.Hour), dueTime, 2, "name", "every 1s"
		job.Failure = &function.Error{Code: errorcode.FunctionError, Message: "message", Data: []byte("[1]"), Detail: "detail"}
	}
	if state == Failed {
		job.DueTime = time.Time{}
	}
	return job
}

func TestEveryChangeOfStateRoundTripsAndLeavesNoKey(t *testing.T) {
	for _, oldState := range States {
		for _, nextState := range States {
			stored := map[string][]byte{}
			get := func(key []byte) ([]byte, error) { return stored[string(key)], nil }
			var old *Job
			for _, next := range []*Job{newTestJob(oldState), newTestJob(nextState), nil} {
				for _, write := range ListWrites(old, next) {
					if stored[string(write.Key)] = write.Value; write.Value == nil {
						delete(stored, string(write.Key))
					}
				}
				loaded, err := Load(get, newTestJob(Pending).ID)
				require.NoError(t, err)
				require.Equal(t, next, loaded)
				old = loaded
			}
			require.Empty(t, stored)
		}
	}
}

// A change that fails this test needs a new format version.
func TestStoredForm(t *testing.T) {
	const id, content = "\x00\x06\x65\x17\x28\x98\x80\x01\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00", "\x01\x23a:b\x07\x0c{\"c\":\"<é>\"}"
	require.Equal(t, []kv.Pair{{Key: []byte("\x02j" + id), Value: []byte(content)}}, ListWrites(nil, newTestJob(Pending)))
	require.Equal(t, []kv.Pair{
		{Key: []byte("\x02kr" + id), Value: []byte(content + "\x04\x04\x26failed\x00\x04\x04\x04\x82\x80\xc4\x89\xe5\xc5\xb2\x06\x2efunction_error\x27message\x23[1]\x26detail\x24name\x28every 1s")},
		{Key: []byte("\x02kf" + id), Value: []byte{2}},
	}, ListWrites(nil, newTestJob(Failed)))
}

func TestLargeFailureIsTruncated(t *testing.T) {
	job, large := newTestJob(Failed), "x"+strings.Repeat("é", 1<<20)
	job.Failure = &function.Error{Code: errorcode.FunctionError, Message: large, Data: []byte(`"` + large + `"`), Detail: large}
	decoded, err := Decode(ListWrites(nil, job)[0])
	require.NoError(t, err)
	expected := large[:maxFailureBytes-1] + "\uFFFD"
	require.Equal(t, &function.Error{Code: errorcode.FunctionError, Message: expected, Detail: expected}, decoded.Failure)
}

func TestLaterFormatVersionIsRefused(t *testing.T) {
	_, err := Decode(kv.Pair{Key: getRecordKey(ID{}), Value: []byte("\x01\x23a:b\x07\x02{}\x04\x08")})
	require.ErrorContains(t, err, "format version 4")
}

func FuzzDecode(f *testing.F) {
	for _, state := range States {
		write := ListWrites(nil, newTestJob(state))[0]
		f.Add(write.Key, write.Value)
	}
	f.Fuzz(func(t *testing.T, key, stored []byte) {
		if job, err := Decode(kv.Pair{Key: key, Value: stored}); err == nil {
			id, err := ParseID(job.ID.String())
			require.NoError(t, err)
			require.Equal(t, job.ID, id)
			require.Contains(t, States, job.State)
		}
	})
}
