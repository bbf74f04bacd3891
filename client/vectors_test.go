package client

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
)

func readVectors[Vector any](t *testing.T, name string) (vectors []Vector) {
	text, err := os.ReadFile("../docs/vectors/" + name + ".json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &vectors))
	require.NotEmpty(t, vectors)
	return vectors
}

func TestDeltasAndHashesMatchTheVectors(t *testing.T) {
	for _, vector := range readVectors[struct {
		Name, Previous, Value, Hash string
		Splices                     json.RawMessage
	}](t, "deltas") {
		splices, _ := json.Marshal(vector.Splices) // without white space, as a server sends them
		value, err := protocol.ApplyDelta(nil, []byte(vector.Previous), splices)
		if vector.Hash == "" {
			require.Error(t, err, vector.Name)
		} else {
			require.Equal(t, []string{vector.Value, vector.Hash}, []string{string(value), protocol.HashValue(value)}, vector.Name)
		}
	}
}

func TestServerOrderMatchesTheVectors(t *testing.T) {
	for _, vector := range readVectors[struct {
		AffinityKey string
		URLs, Order []string
	}](t, "servers") {
		require.Equal(t, vector.Order, listNames(t, Options{URLs: vector.URLs, AffinityKey: vector.AffinityKey}))
	}
}

func TestDialStepsMatchTheVectors(t *testing.T) {
	for _, vector := range readVectors[struct {
		CandidateCount, RoundTripMs int
		IsUrgent                    bool
		Steps                       [][2]int
	}](t, "dials") {
		race := dialRace{isUrgent: vector.IsUrgent, mayBeBalanced: vector.CandidateCount == 1}
		race.listCandidates = func() []server { return make([]server, vector.CandidateCount) }
		for index, expected := range vector.Steps {
			dialCount, delay := race.getStep(index, time.Duration(vector.RoundTripMs)*time.Millisecond)
			if race.isExhausted(index) {
				dialCount = 0
			}
			require.Equal(t, expected, [2]int{dialCount, int(delay.Milliseconds())}, "%+v", vector)
		}
	}
}
