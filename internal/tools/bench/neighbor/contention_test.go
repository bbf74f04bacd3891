package neighbor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// makeSerialCalls returns calls with the given replies, each sent after the last was answered.
func makeSerialCalls(replies ...int) (calls []*call) {
	for index, reply := range replies {
		sentAt := time.Unix(int64(index), 0)
		calls = append(calls, &call{sentAt: sentAt, answeredAt: sentAt.Add(time.Millisecond), reply: reply, timestamp: uint64(1 + reply)})
	}
	return calls
}

func TestCheckIncrements(t *testing.T) {
	assert.NoError(t, checkIncrements(makeSerialCalls(2, 0, 3, 4), 4))
	assert.NoError(t, checkIncrements(append(makeSerialCalls(2, 4), &call{}), 4), "an abandoned call may have committed")

	misordered := makeSerialCalls(2, 3)
	misordered[0].timestamp = 100
	for defect, err := range map[string]error{
		"lost update":               checkIncrements(makeSerialCalls(2, 2, 3), 3),
		"lost commit":               checkIncrements(makeSerialCalls(2, 3), 2),
		"repeated effect":           checkIncrements(makeSerialCalls(2, 4), 4),
		"order against real time":   checkIncrements(makeSerialCalls(3, 2), 3),
		"order against a timestamp": checkIncrements(misordered, 3),
	} {
		assert.ErrorIs(t, err, ErrWrongResult, defect)
	}
}

func TestCheckRaces(t *testing.T) {
	assert.NoError(t, checkRaces(makeSerialCalls(0, 2, 0, 0, 0, 0, 0, 0)))
	assert.NoError(t, checkRaces(append(makeSerialCalls(0, 0, 0, 0, 0, 0, 0), &call{})))
	assert.ErrorIs(t, checkRaces(makeSerialCalls(0, 2, 0, 0, 3, 0, 0, 0)), ErrWrongResult)
	assert.ErrorIs(t, checkRaces(makeSerialCalls(0, 0, 0, 0, 0, 0, 0, 0)), ErrWrongResult)
}
