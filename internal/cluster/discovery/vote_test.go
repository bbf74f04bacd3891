package discovery

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/wire"
)

// newInfo describes a cluster with a store for each letter of addresses. The last three hold the system region.
func newInfo(clusterID uint64, addresses string) *wire.ClusterInfo {
	info := &wire.ClusterInfo{ClusterId: clusterID, SystemRegion: &wire.Region{}}
	for index, address := range addresses {
		info.Stores = append(info.Stores, &wire.StoreRecord{Id: uint64(address), Address: string(address)})
		if index >= len(addresses)-3 {
			info.SystemRegion.Replicas = append(info.SystemRegion.Replicas, &wire.Replica{StoreId: uint64(address)})
		}
	}
	return info
}

func TestWinnerDoesNotDependOnWhichSeedAnswersFirst(t *testing.T) {
	own, large, replaced, foreign, empty := newInfo(1, "abc"), newInfo(1, "abcdef"), newInfo(2, "abc"), newInfo(3, "bxyz"), &wire.ClusterInfo{}
	founded, reserved := newInfo(4, "a"), &wire.ClusterInfo{FounderAddress: "a"}
	type answers = map[string]*wire.ClusterInfo // by the letters of the nodes that give them
	for name, test := range map[string]struct {
		seeds    string
		answers  answers
		expected *wire.ClusterInfo
	}{
		"one foreign seed":              {"abc", answers{"axyz": foreign, "bc": own}, own},
		"one old disk":                  {"abc", answers{"a": replaced, "bc": own}, own},
		"only an old disk answers":      {"abc", answers{"a": replaced}, nil},
		"an old disk among empty nodes": {"abc", answers{"a": replaced, "bc": empty}, nil},
		"only a foreign seed answers":   {"acd", answers{"axyz": foreign}, nil},
		"a tie":                         {"ax", answers{"abc": own, "xyz": foreign}, nil},
		"two seeds are down":            {"abc", answers{"adef": large}, large},
		"an old disk and a silent seed": {"abc", answers{"a": replaced, "cdef": large}, large},
		"two seeds are empty":           {"amn", answers{"abc": own, "mn": empty}, own},
		"one of two seeds is unknown":   {"am", answers{"abc": own}, own},
		"two seeds are reserved":        {"abcde", answers{"a": founded, "bc": reserved}, founded},
		"a minority is reserved":        {"abcde", answers{"a": founded, "b": reserved}, nil},
		"the founder is still empty":    {"abcde", answers{"ab": reserved, "cxy": newInfo(5, "acxy")}, nil},
	} {
		seeds := strings.Split(test.seeds, "")
		for _, fastest := range seeds {
			t.Run(fmt.Sprint(name, "/", fastest), func(t *testing.T) {
				vote := newTestVote(test.seeds)
				var winner *wire.ClusterInfo
				for now := time.Duration(0); winner == nil && now < 3*silenceTimeout; now += silenceTimeout / 5 {
					vote.SendQueries(func(address string, query *wire.Message) {
						isDelayed := strings.Contains(test.seeds, address) && address != fastest && now < silenceTimeout*4/5
						for addresses, info := range test.answers {
							if strings.Contains(addresses, address) && !isDelayed && winner == nil {
								vote.Receive(query.RequestId, info, now)
								winner = vote.FindWinner(now)
							}
						}
					})
				}
				require.Same(t, test.expected, winner)
			})
		}
	}
}

func newTestVote(seeds string) *Vote {
	var lastRequestID uint64
	return NewVote(strings.Split(seeds, ""), func() uint64 {
		lastRequestID++
		return lastRequestID
	})
}

func TestAnswerOfAStoppedSeedExpires(t *testing.T) {
	own, foreign := newInfo(1, "abc"), newInfo(2, "xyz")
	answers := map[string]*wire.ClusterInfo{"a": own, "b": own, "c": own, "x": foreign, "y": foreign, "z": foreign}
	vote, now := newTestVote("ax"), time.Duration(0)
	runRounds := func(duration time.Duration) {
		for endTime := now + duration; now < endTime; now += 100 * time.Millisecond {
			vote.SendQueries(func(address string, query *wire.Message) {
				if info := answers[address]; info != nil {
					vote.Receive(query.RequestId, info, now)
					vote.FindWinner(now) // adds the system voters to the respondents
				}
			})
		}
	}
	runRounds(time.Minute)
	require.Nil(t, vote.FindWinner(now), "a running seed keeps its vote")

	delete(answers, "x")
	runRounds(time.Second)
	require.Nil(t, vote.FindWinner(now), "a short silence does not break the tie")
	runRounds(2 * time.Second)
	require.Same(t, own, vote.FindWinner(now))
	require.Contains(t, vote.DescribeSeeds(), "x does not answer")

	delete(answers, "a")
	delete(answers, "b")
	runRounds(3 * time.Second)
	require.Empty(t, vote.ListCandidates(), "no running seed names a cluster")
}
