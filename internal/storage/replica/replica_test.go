package replica_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/replica"
)

var seedCount = flag.Int("seeds", 50, "the number of runs of the randomized test")

func (g *group) listLastData() (data []string) {
	for _, s := range g.stores {
		data = append(data, s.lastData)
	}
	return data
}

func (g *group) dropAll() {
	g.isDropped = func(int, int, *wire.RaftMessage) bool { return true }
}

func TestRoutineEntryCostsOneRoundTrip(t *testing.T) {
	runGroup(t, 1, 3, 3, func(g *group) {
		leader := g.stores[0]
		leader.propose("routine", true)
		g.sleep(time.Minute)
		require.Equal(t, []raftpb.MessageType{raftpb.MsgApp, raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgAppResp}, g.sent)
		require.Equal(t, []string{"routine", "", ""}, g.listLastData())

		for _, expected := range []bool{true, true, false} {
			leader.processBatch(func() { require.Equal(t, expected, leader.replica.RepeatCommitIndex()) })
			g.sleep(10 * time.Millisecond)
		}
		require.Equal(t, []string{"routine", "routine", "routine"}, g.listLastData())

		leader.propose("urgent", false)
		g.sleep(5 * time.Millisecond)
		require.Equal(t, []string{"urgent", "urgent", "urgent"}, g.listLastData())
	})
}

func TestEntryNeedsTheDisksOfAQuorumAndOfItsLeader(t *testing.T) {
	for _, stalledIndexes := range [][]int{{1, 2}, {0}} {
		runGroup(t, 1, 3, 3, func(g *group) {
			for _, index := range stalledIndexes {
				g.stores[index].log.SetStalled(true)
			}
			g.stores[0].propose("v", true)
			g.sleep(time.Second)
			require.Empty(t, g.stores[0].lastData)
			g.stores[stalledIndexes[0]].log.SetStalled(false)
			g.sleep(20 * time.Millisecond)
			require.Equal(t, "v", g.stores[0].lastData)
		})
	}
}

func TestLostMessagesAreRepeatedUntilAllLiveFollowersHaveTheEntry(t *testing.T) {
	runGroup(t, 1, 3, 3, func(g *group) {
		leader := g.stores[0]
		g.stores[2].Kill()
		g.dropAll()
		leader.propose("v", true)
		g.sleep(5 * time.Second)
		g.heal()
		g.waitUntil("the entry is applied", 150*time.Millisecond, func() bool { return leader.lastData == "v" })

		g.sleep(time.Second)
		g.sent = nil
		g.sleep(time.Minute)
		require.Empty(t, g.sent, "a dead follower costs no message")
		g.restart(2)
		g.waitUntil("the follower has caught up", 300*time.Millisecond, func() bool { return g.stores[2].lastData == "v" })
	})
}

func TestFailedLeaderIsReplacedInOneElection(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(*group)
		timeout     time.Duration
	}{
		"killed":    {func(g *group) { g.stores[0].Kill() }, 450 * time.Millisecond},
		"paused":    {func(g *group) { g.stores[0].Pause() }, 450 * time.Millisecond},
		"deaf":      {func(g *group) { g.isCut = func(_, to int) bool { return to == 0 } }, 700 * time.Millisecond},
		"restarted": {func(g *group) { g.restart(0) }, 50 * time.Millisecond},
		"with a slow disk": {func(g *group) {
			g.stores[0].peers.SetShedding(true)
			g.stores[0].WakeBy(0)
		}, 50 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(10) {
				runGroup(t, seed, 3, 3, func(g *group) {
					term := g.stores[0].replica.Term
					g.stores[0].propose("v", true)
					g.sleep(10 * time.Millisecond)
					test.injectFault(g)
					g.waitUntil("a successor leads", test.timeout, func() bool { return g.findLeader() != nil && g.findLeader().replica.Term > term })
					require.Equal(t, term+1, g.findLeader().replica.Term)
					require.Equal(t, "v", g.findLeader().lastData)
				})
			}
		})
	}
}

func TestFollowerThatLostContactDeposesNoLeader(t *testing.T) {
	for _, isCut := range []func(from, to int) bool{
		func(from, to int) bool { return from == 1 || to == 1 },
		func(from, to int) bool { return from+to == 1 },
	} {
		runGroup(t, 1, 3, 3, func(g *group) {
			term := g.stores[0].replica.Term
			g.isCut = isCut
			g.sleep(5 * time.Second)
			require.False(t, g.stores[1].replica.KnowsLeader())
			g.heal()
			g.sleep(time.Second)
			require.True(t, g.stores[0].isLeading && g.stores[1].replica.KnowsLeader())
			require.Equal(t, term, g.stores[1].replica.Term)
		})
	}
}

func TestSplitVoteIsRepeatedWithoutBackoff(t *testing.T) {
	runGroup(t, 1, 3, 3, func(g *group) {
		campaignAtOnce := func() {
			for _, s := range g.stores[1:] {
				s.processBatch(s.replica.Campaign)
			}
		}
		g.isDropped = func(_, _ int, message *wire.RaftMessage) bool {
			return raftpb.MessageType(message.Type) == raftpb.MsgVote
		}
		g.stores[0].Kill()
		g.sleep(time.Second)
		for range 6 { // the backoff reaches its maximum
			campaignAtOnce()
			g.sleep(20 * time.Millisecond)
		}
		g.stores[1].processBatch(g.stores[1].replica.Campaign) // the rejection tells it the other's term
		g.sleep(20 * time.Millisecond)
		require.Equal(t, g.stores[1].replica.Term, g.stores[2].replica.Term)
		g.heal()
		splitTerm := g.stores[1].replica.Term + 1
		campaignAtOnce()
		g.waitUntil("a replica leads", 100*time.Millisecond, func() bool { return g.findLeader() != nil })
		require.Equal(t, splitTerm+1, g.findLeader().replica.Term)
	})
}

func TestVoteSurvivesAPowerLoss(t *testing.T) {
	runGroup(t, 1, 3, 3, func(g *group) {
		term, grantCounts := g.stores[0].replica.Term+1, map[int]int{}
		g.isDropped = func(_, to int, message *wire.RaftMessage) bool {
			if raftpb.MessageType(message.Type) == raftpb.MsgVoteResp && !message.Reject && grantCounts[to] == 0 {
				grantCounts[to]++
				g.host.Go(func() { g.restart(2) })
			}
			return true
		}
		for candidateIndex := range 2 {
			s, id := g.stores[2], uint64(candidateIndex+1)
			s.processBatch(func() {
				s.replica.Receive(s.peers.GetPeer(id), &wire.RaftMessage{Type: int32(raftpb.MsgVote), From: id, To: 3, Term: term, LogTerm: term, Index: 100})
			})
			g.sleep(time.Second)
		}
		require.Equal(t, map[int]int{0: 1}, grantCounts)
	})
}

func (s *store) requestConfirmation(timestamp kv.Timestamp) {
	s.processBatch(func() { s.replica.RequestConfirmation(timestamp) })
}

func TestConfirmationNeedsAQuorumInTheLeadersTerm(t *testing.T) {
	runGroup(t, 1, 3, 3, func(g *group) {
		leader := g.stores[0]
		g.dropAll()
		leader.requestConfirmation(1)
		g.sleep(time.Second)
		require.Empty(t, leader.confirmed)
		g.heal()
		g.sleep(150 * time.Millisecond)
		require.Equal(t, []kv.Timestamp{1}, leader.confirmed)

		g.isolate(0)
		g.sleep(time.Second)
		require.True(t, leader.isLeading && !leader.replica.HasLiveQuorum())
		leader.requestConfirmation(2)
		g.heal()
		g.sleep(time.Second)
		require.False(t, leader.isLeading)
		require.Equal(t, []kv.Timestamp{1}, leader.confirmed)
	})
}

// A committed entry ends the wait of a closedts.Tracker, which may then ask again before its first request is answered.
func TestLostConfirmationIsRepeatedAfterAnEarlierOneSucceeded(t *testing.T) {
	runGroup(t, 1, 3, 3, func(g *group) {
		leader := g.stores[0]
		leader.requestConfirmation(1)
		g.isDropped = func(from, _ int, _ *wire.RaftMessage) bool { return from == 0 }
		leader.requestConfirmation(2)
		g.sleep(10 * time.Millisecond)
		g.heal()
		g.sleep(time.Second)
		require.Equal(t, []kv.Timestamp{1, 2}, leader.confirmed)
	})
}

func TestLostConfirmationIsAnsweredOnceTheLeaderIsTheOnlyVoter(t *testing.T) {
	runGroup(t, 1, 2, 2, func(g *group) {
		g.isDropped = func(_, _ int, message *wire.RaftMessage) bool {
			return raftpb.MessageType(message.Type) == raftpb.MsgHeartbeat
		}
		g.stores[0].requestConfirmation(1)
		g.move(0, 0)
		g.sleep(time.Second)
		require.Contains(t, g.stores[0].confirmed, kv.Timestamp(1))
	})
}

func TestOperationMovesAllVotersAndTheLeader(t *testing.T) {
	runGroup(t, 1, 6, 3, func(g *group) {
		g.move(4, 3, 4, 5)
		for _, s := range g.stores[:3] {
			s.Kill()
		}
		g.stores[4].propose("v", false)
		g.sleep(10 * time.Millisecond)
		require.Equal(t, []string{"", "", "", "v", "v", "v"}, g.listLastData())
	})
}

func TestLearnerWithoutAStateIsNotPromotedAndIsLaterRemoved(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(*store)
		timeout     time.Duration
	}{
		"live": {func(s *store) { s.dropsState = true }, 10 * time.Second},
		"dead": {(*store).Kill, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runGroup(t, 1, 4, 3, func(g *group) {
				leader := g.stores[0]
				test.injectFault(g.stores[3])
				leader.setOperation(0, 0, 1, 3)
				g.sleep(test.timeout - 100*time.Millisecond)
				require.True(t, leader.replica.HasOperation())
				g.sleep(200 * time.Millisecond)
				require.False(t, leader.replica.HasOperation())
				voters, learners := leader.listMembers()
				require.Equal(t, [][]int{{0, 1, 2}, {3}}, [][]int{voters, learners})
				g.move(0, 0, 1, 2)
			})
		})
	}
}

func TestOperationLastsWhileItsLearnerCatchesUp(t *testing.T) {
	runGroup(t, 1, 4, 3, func(g *group) {
		leader, maxAcknowledgedIndex := g.stores[0], uint64(10)
		for range 400 {
			leader.propose("v", true)
		}
		g.sleep(time.Second)
		g.isDropped = func(from, _ int, message *wire.RaftMessage) bool {
			if from == 3 && raftpb.MessageType(message.Type) == raftpb.MsgAppResp && !message.Reject {
				message.Index = min(message.Index, maxAcknowledgedIndex)
			}
			return false
		}
		leader.setOperation(0, 0, 1, 3)
		for range 15 {
			maxAcknowledgedIndex += 2
			leader.propose("v", true)
			g.sleep(time.Second)
		}
		require.True(t, leader.replica.HasOperation())
		g.sleep(12 * time.Second)
		require.False(t, leader.replica.HasOperation())
	})
}

// A leader accepts no proposal until the target of its transfer has the whole log.
func TestLeaderHandsOverToTheFollowerThatIsCaughtUp(t *testing.T) {
	for laggingIndex := 1; laggingIndex <= 2; laggingIndex++ {
		runGroup(t, 1, 3, 3, func(g *group) {
			leader := g.stores[0]
			maxAcknowledgedIndex := leader.replica.Log.GetLastIndex()
			g.isDropped = func(from, _ int, message *wire.RaftMessage) bool {
				if from == laggingIndex && raftpb.MessageType(message.Type) == raftpb.MsgAppResp && !message.Reject {
					message.Index = min(message.Index, maxAcknowledgedIndex)
				}
				return false
			}
			leader.propose("v", true)
			g.sleep(2 * time.Second)
			leader.peers.SetShedding(true)
			leader.WakeBy(0)
			g.waitUntil("the other follower leads", 100*time.Millisecond, func() bool { return g.findLeader() == g.stores[3-laggingIndex] })
		})
	}
}

func TestVoterThatTheQuorumNeedsIsNotRemoved(t *testing.T) {
	runGroup(t, 1, 3, 3, func(g *group) {
		leader := g.stores[0]
		g.stores[1].Kill()
		g.sleep(time.Second)
		leader.setOperation(0, 0, 1)
		g.sleep(time.Second)
		leader.propose("v", true)
		g.sleep(10 * time.Millisecond)
		require.Equal(t, "v", leader.lastData)
		g.move(0, 0, 2)
	})
}

// A removed leader cannot campaign once it has stepped down, so it has to tell its followers that it no longer leads.
func TestLeaderThatAppliesItsOwnRemovalIsReplaced(t *testing.T) {
	for _, isFirstVoteLost := range []bool{false, true} {
		runGroup(t, 1, 4, 4, func(g *group) {
			g.isDropped = func(_, to int, _ *wire.RaftMessage) bool { return to == 0 }
			g.stores[0].setOperation(0, 0, 2, 3)
			g.sleep(10 * time.Millisecond)
			g.stores[0].Kill()
			lostVoteTerm := g.stores[0].replica.Term + 2
			g.isDropped = func(_, _ int, message *wire.RaftMessage) bool {
				return isFirstVoteLost && raftpb.MessageType(message.Type) == raftpb.MsgVote && message.Term == lostVoteTerm
			}
			g.sleep(2 * time.Second)
			require.Equal(t, 1, g.leaders[lostVoteTerm-1])
			require.NotNil(t, g.findLeader())
			require.Contains(t, []int{2, 3}, g.findLeader().index)
		})
	}
}

func TestLogIsNeededForAFollowerThatIsBehindOrDown(t *testing.T) {
	runGroup(t, 1, 3, 3, func(g *group) {
		leader := g.stores[0]
		requireNeeded := func(expected ...bool) {
			g.sleep(time.Second)
			isNeeded, isNeededNow := leader.replica.IsLogNeeded(leader.replica.GetAppliedIndex())
			require.Equal(t, expected, []bool{isNeeded, isNeededNow})
		}
		requireNeeded(false, false)
		g.isDropped = func(_, to int, _ *wire.RaftMessage) bool { return to == 2 }
		leader.propose("v", true)
		requireNeeded(true, true)
		g.isolate(2)
		requireNeeded(true, false)

		leader.replica.Log.Truncate(leader.replica.GetAppliedIndex())
		g.heal()
		requireNeeded(false, false)
		require.Equal(t, leader.replica.GetAppliedIndex(), g.stores[2].replica.Log.State.TruncatedIndex, "it got a snapshot")
	})
}

func TestLeaderIsDestroyedOnlyOnceNoQuorumFollowsIt(t *testing.T) {
	runGroup(t, 1, 3, 3, func(g *group) {
		observeRemoval := func(s *store) (isDestroyable bool) {
			s.processBatch(func() { isDestroyable = s.replica.ObserveRemoval() })
			g.sleep(2 * time.Second)
			return isDestroyable
		}
		require.True(t, observeRemoval(g.stores[1]))
		for range 4 {
			require.False(t, observeRemoval(g.stores[0]))
		}
		g.dropAll()
		require.Equal(t, []bool{false, false, true}, []bool{observeRemoval(g.stores[0]), observeRemoval(g.stores[0]), observeRemoval(g.stores[0])})
	})
}

// The group checks safety throughout. After the faults, it must commit, bring every member up to date, and fall silent.
func TestRandomFaults(t *testing.T) { runRandomFaults(t, "") }

// Within one zone, every replacement is a joint configuration.
func TestRandomFaultsInJointConfigurations(t *testing.T) { runRandomFaults(t, "a") }

func runRandomFaults(t *testing.T, zones ...string) {
	const storeCount, stepCount = 5, 60
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runGroupInZones(t, seed, zones, storeCount, 3, func(g *group) {
				random := g.driver.Random
				for step := range stepCount {
					s, leader := g.stores[random.IntN(storeCount)], g.findLeader()
					switch random.IntN(8) {
					case 0:
						g.restart(s.index)
					case 1:
						side := random.Uint()
						g.isCut = func(from, to int) bool { return side>>from&1 != side>>to&1 }
					case 2:
						lossRate := random.Float64() / 2
						g.isDropped = func(int, int, *wire.RaftMessage) bool { return g.driver.DrawBool(lossRate) }
						g.maxDelay = g.driver.DrawDuration(time.Millisecond, 30*time.Millisecond)
					case 3:
						g.heal()
					case 4, 5:
						if voters := random.Perm(storeCount)[:3]; leader != nil {
							leader.setOperation(voters[0], voters...)
						}
					}
					for _, s := range g.stores {
						s.propose(fmt.Sprint(step, s.index), random.IntN(2) == 0)
					}
					g.sleep(g.driver.DrawDuration(0, []time.Duration{20 * time.Millisecond, time.Second}[random.IntN(2)]))
				}
				g.heal()
				g.maxDelay = time.Millisecond
				g.waitUntil("an entry commits", 5*time.Second, func() bool {
					for _, s := range g.stores {
						s.propose("last", true)
					}
					return slices.Contains(g.listLastData(), "last")
				})
				g.sleep(15 * time.Second) // until an operation has ended
				leader := g.findLeader()
				leader.propose("final", false)
				g.sleep(time.Second)
				voters, learners := leader.listMembers()
				for _, index := range append(voters, learners...) {
					require.Equal(t, "final", g.stores[index].lastData, "store %d", index)
				}
				for _, s := range g.stores {
					if !slices.Contains(append(voters, learners...), s.index) {
						s.Kill() // as the audit would end a removed replica
					}
				}
				g.sleep(time.Second)
				g.sent = nil
				g.sleep(5 * time.Second)
				require.Empty(t, g.sent)
			})
		})
	}
}

func TestOnlyMessagesBetweenReplicasAreWellFormed(t *testing.T) {
	for _, change := range []func(*wire.RaftMessage){
		func(m *wire.RaftMessage) { m.Type = -1 }, func(m *wire.RaftMessage) { m.Type = int32(raftpb.MsgProp) },
		func(m *wire.RaftMessage) { m.Type = int32(raftpb.MsgSnap) }, func(m *wire.RaftMessage) { m.Term = 0 },
		func(m *wire.RaftMessage) { m.From = 0 }, func(m *wire.RaftMessage) { m.To = 0 }, func(m *wire.RaftMessage) { m.RegionId = 0 },
	} {
		message := &wire.RaftMessage{RegionId: 1, Type: int32(raftpb.MsgApp), From: 1, To: 2, Term: 1}
		require.True(t, replica.IsWellFormed(message))
		change(message)
		require.False(t, replica.IsWellFormed(message), "%v", message)
	}
}
