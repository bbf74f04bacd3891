package discovery

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/wire"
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
	} {
		seeds := strings.Split(test.seeds, "")
		for _, fastest := range seeds {
			t.Run(fmt.Sprint(name, "/", fastest), func(t *testing.T) {
				var lastRequestID uint64
				vote := NewVote(seeds, func() uint64 {
					lastRequestID++
					return lastRequestID
				})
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
