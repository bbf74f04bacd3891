package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/testing/knownissue"
)

// getTimeError returns how far a fresh timestamp is ahead of the true time.
func (c *testCluster) getTimeError() time.Duration {
	return time.UnixMicro(int64(c.getStamp().Timestamp)).Sub(c.host.WallClock())
}

func (c *testCluster) setClockOffsets(offset time.Duration) {
	for _, node := range c.nodes {
		node.ClockOffset = offset
	}
}

func TestTimeIncludesAnOutageThatOneVoterOutlasts(t *testing.T) {
	for survivorIndex := range 3 {
		t.Run(fmt.Sprint(survivorIndex), func(t *testing.T) {
			runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
				require.NoError(t, c.client.GuardClock(timeout))
				c.sleep(3 * time.Second)
				failedIndexes := []int{(survivorIndex + 1) % 3, (survivorIndex + 2) % 3}
				for _, nodeIndex := range failedIndexes {
					c.nodes[nodeIndex].Kill()
				}
				c.sleep(6 * time.Minute)
				for _, nodeIndex := range failedIndexes {
					c.restartNode(nodeIndex, false)
				}
				c.sleep(10 * time.Second)
				require.Less(t, c.getTimeError().Abs(), 2*time.Second)
				require.Zero(t, c.client.GetUnconfirmedTime())
			})
		})
	}
}

func TestUnconfirmedStepRefusesOnlyCommitsThatItCouldMakeLate(t *testing.T) {
	const step = 2 * time.Minute
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		commitWithin := func(duration time.Duration) error {
			transaction := c.newTransaction("v", "a")
			transaction.ValidUntil = transaction.Snapshot.Timestamp + kv.Timestamp(duration.Microseconds())
			_, err := c.client.Commit(transaction, timeout)
			return err
		}
		require.NoError(t, c.client.GuardClock(timeout))
		c.sleep(3 * time.Second)
		c.setClockOffsets(step)
		for nodeIndex := range c.nodes { // a failover must not confirm the step
			c.sleep(20 * time.Second)
			c.restartNode(nodeIndex, false)
			c.setClockOffsets(step)
		}
		c.sleep(10 * time.Second)
		require.Less(t, c.getTimeError().Abs(), 2*time.Second)
		require.InDelta(t, step.Seconds(), kv.GetClockLag(c.client).Seconds(), 2)
		require.ErrorIs(t, commitWithin(step/2), kv.ErrTooLate)
		require.NoError(t, commitWithin(2*step))

		c.setClockOffsets(0)
		c.sleep(time.Second)
		require.NoError(t, commitWithin(step/2))
	})
}

func TestLeadOfTimestampsIsReportedAndRecorded(t *testing.T) {
	const step = 40 * time.Second
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.sleep(time.Second)
		c.setClockOffsets(step)
		c.sleep(2 * time.Second)
		c.setClockOffsets(0)
		c.sleep(2 * time.Second)
		ahead := c.getStamp().Timestamp
		require.InDelta(t, ahead, c.client.GetSkippedTo(), 1_000_000)
		status, err := c.client.GetStatus(timeout)
		require.NoError(t, err)
		require.InDelta(t, 2000-step.Milliseconds(), status.ClockErrorMillis, 2000)

		c.sleep(step)
		c.restartAllNodes(false)
		c.sleep(10 * time.Second)
		status, err = c.client.GetStatus(timeout)
		require.NoError(t, err)
		require.InDelta(t, ahead, status.SkippedTo, 1_000_000)
		require.InDelta(t, 0, status.ClockErrorMillis, 2000)
	})
}

func TestLeadThatEndsWithAForwardStepIsRecorded(t *testing.T) {
	for _, restartsNodes := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts the nodes: ", restartsNodes), func(t *testing.T) {
			runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
				c.sleep(time.Second)
				c.setClockOffsets(-time.Minute)
				c.sleep(30 * time.Second)
				correctionTime := kv.Timestamp(c.host.WallClock().UnixMicro())
				if restartsNodes {
					c.restartAllNodes(false)
				}
				c.setClockOffsets(0)
				c.sleep(10 * time.Second)
				require.Less(t, c.getTimeError().Abs(), 2*time.Second)
				skippedTo := c.client.GetSkippedTo()
				require.GreaterOrEqual(t, skippedTo, correctionTime-100_000)

				c.sleep(30 * time.Second)
				c.getStamp()
				require.Equal(t, skippedTo, c.client.GetSkippedTo())
			})
		})
	}
}

// The clocks catch up with the timestamps before their correction, which then looks like any forward step.
func TestLateCorrectionOfSlowClocksIsRecorded(t *testing.T) {
	for restartedIndex := -1; restartedIndex < 3; restartedIndex++ {
		t.Run(fmt.Sprint("restarted node: ", restartedIndex), func(t *testing.T) {
			runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
				c.sleep(time.Second)
				c.setClockOffsets(-time.Minute)
				c.sleep(90 * time.Second)
				correctionTime := kv.Timestamp(c.host.WallClock().UnixMicro())
				if restartedIndex >= 0 {
					c.restartNode(restartedIndex, false)
				}
				c.setClockOffsets(0)
				c.waitUntil("timestamps follow the correction", timeout, func() bool { return c.getTimeError().Abs() < 2*time.Second })
				skippedTo := c.client.GetSkippedTo()
				require.GreaterOrEqual(t, skippedTo, correctionTime-100_000)

				c.sleep(30 * time.Second)
				c.getStamp()
				require.Equal(t, skippedTo, c.client.GetSkippedTo())
			})
		})
	}
}

// Timestamps rise by one for each request while they wait for the clocks, and by more at a failover.
func TestSkipCoversAllTimestampsOfALead(t *testing.T) {
	const step = time.Minute
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.sleep(time.Second)
		c.setClockOffsets(-step)
		c.sleep(step / 2)
		duringLead := c.getStamp().Timestamp
		c.sleep(step)
		c.getStamp()
		require.GreaterOrEqual(t, c.client.GetSkippedTo(), duringLead)
	})
}

func TestOutageWithoutAClockStepRecordsNoSkip(t *testing.T) {
	const outage = time.Minute
	stopNodes := func(nodeIndexes ...int) func(*testCluster) {
		return func(c *testCluster) {
			for _, nodeIndex := range nodeIndexes {
				c.nodes[nodeIndex].Kill()
			}
			c.sleep(outage)
			for _, nodeIndex := range nodeIndexes {
				c.restartNode(nodeIndex, false)
			}
		}
	}
	pauseNodes := func(nodeIndexes ...int) func(*testCluster) {
		return func(c *testCluster) {
			for _, nodeIndex := range nodeIndexes {
				c.nodes[nodeIndex].Pause()
			}
			c.sleep(outage)
			for _, nodeIndex := range nodeIndexes {
				c.nodes[nodeIndex].Resume()
			}
		}
	}
	for _, nodeIndexes := range [][]int{{0}, {1}, {2}, {0, 1}, {0, 2}, {1, 2}, {0, 1, 2}} {
		for name, causeOutage := range map[string]func(*testCluster){"reboot": stopNodes(nodeIndexes...), "pause": pauseNodes(nodeIndexes...)} {
			t.Run(fmt.Sprint(name, nodeIndexes), func(t *testing.T) {
				runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
					c.sleep(3 * time.Second)
					causeOutage(c)
					c.sleep(5 * time.Second)
					require.Less(t, c.getTimeError().Abs(), 2*time.Second)
					require.Zero(t, c.client.GetSkippedTo())
				})
			})
		}
	}
}

// An oracle of 7038974d sends no measurement, and after a pause it answers with a stamp from before that.
func TestKnownIssueOutageDuringAnUpgradeIsRecordedAsAClockStep(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.sleep(3 * time.Second)
		oracleIndex, staleTimestamp := c.findOracleIndex(), c.getStamp().Timestamp
		c.nodes[oracleIndex].Kill()
		otherIndexes := []int{(oracleIndex + 1) % 3, (oracleIndex + 2) % 3}
		for _, nodeIndex := range otherIndexes {
			c.nodes[nodeIndex].Kill()
		}
		c.sleep(13 * time.Second)
		c.measuredTime = peer.Measurement{Time: staleTimestamp} // as after that answer
		for _, nodeIndex := range otherIndexes {
			c.restartNode(nodeIndex, false)
		}
		c.sleep(5 * time.Second)
		require.Less(t, c.getTimeError().Abs(), 2*time.Second)
		var violation error
		if skippedTo := c.client.GetSkippedTo(); skippedTo != 0 {
			violation = fmt.Errorf("a skip to %d is recorded, although no clock has stepped", skippedTo)
		}
		knownissue.ExpectFailure(t, violation)
	})
}

func TestCorrectedStepLeavesTheGuardIntact(t *testing.T) {
	const step = 45 * time.Second
	for _, losesVoter := range []bool{false, true} {
		t.Run(fmt.Sprint("loses a voter: ", losesVoter), func(t *testing.T) {
			runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
				c.sleep(time.Second)
				c.setClockOffsets(step)
				c.sleep(2 * time.Second)
				c.setClockOffsets(0)
				if losesVoter { // its last measurement stays ahead
					c.nodes[2].Kill()
				}
				c.sleep(step + 5*time.Second)
				require.NoError(t, c.client.GuardClock(timeout))
				c.setClockOffsets(step)
				c.sleep(5 * time.Second)
				require.Less(t, c.getTimeError().Abs(), 2*time.Second)
				require.InDelta(t, step.Seconds(), kv.GetClockLag(c.client).Seconds(), 2)
			})
		})
	}
}

func TestVoterThatMissedACorrectionLeavesTheGuardIntact(t *testing.T) {
	const step = 45 * time.Second
	for voterIndex := range 3 {
		t.Run(fmt.Sprint(voterIndex), func(t *testing.T) {
			runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
				// stopNode returns a function that starts the node on the same boot of its machine, with its clock ahead by step.
				stopNode := func(nodeIndex int) func() {
					measured, stopTime := c.nodes[nodeIndex].node.GetMeasuredTime(), c.host.Now()
					c.nodes[nodeIndex].Kill()
					return func() {
						c.measuredTime = measured
						c.measuredTime.Time += kv.Timestamp((c.host.Now() - stopTime).Microseconds())
						c.restartNode(nodeIndex, false)
						c.setClockOffsets(step)
						c.sleep(10 * time.Second)
					}
				}
				c.sleep(time.Second)
				c.setClockOffsets(step)
				c.sleep(5 * time.Second)
				startVoter := stopNode(voterIndex)
				c.setClockOffsets(0)
				c.sleep(step + 5*time.Second)
				require.NoError(t, c.client.GuardClock(timeout))
				c.setClockOffsets(step)
				c.sleep(time.Second)
				startVoter()
				require.Less(t, c.getTimeError().Abs(), 2*time.Second)
				for _, distance := range []int{1, 2} { // so that the voter takes part in an election, and may lead
					stopNode((voterIndex + distance) % 3)()
					require.Less(t, c.getTimeError().Abs(), 2*time.Second)
				}
			})
		})
	}
}

func TestVoterThatReturnsWhileTimestampsStandStillLeavesTheGuardIntact(t *testing.T) {
	const step = time.Minute
	for voterIndex := range 3 {
		t.Run(fmt.Sprint(voterIndex), func(t *testing.T) {
			runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
				c.sleep(time.Second)
				c.setClockOffsets(step)
				c.sleep(5 * time.Second)
				measured, stopTime := c.nodes[voterIndex].node.GetMeasuredTime(), c.host.Now()
				c.nodes[voterIndex].Kill()
				c.setClockOffsets(0)
				c.sleep(step - 6*time.Second)
				require.NoError(t, c.client.GuardClock(timeout))
				c.measuredTime = measured
				c.measuredTime.Time += kv.Timestamp((c.host.Now() - stopTime).Microseconds())
				first, startTime := c.getStamp().Timestamp, c.host.Now()
				c.restartNode(voterIndex, false)
				c.setClockOffsets(step)
				c.sleep(10 * time.Second)
				advance := time.Duration(c.getStamp().Timestamp-first) * time.Microsecond
				require.InDelta(t, (c.host.Now() - startTime).Seconds(), advance.Seconds(), 2)
			})
		})
	}
}

func TestKnownIssueTimeStandsStillAfterACorrectedStep(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.sleep(time.Second)
		c.setClockOffsets(time.Hour)
		c.sleep(2 * time.Second)
		c.setClockOffsets(0)
		c.sleep(time.Second)
		first := c.getStamp().Timestamp
		c.sleep(10 * time.Second)
		var violation error
		if elapsed := time.Duration(c.getStamp().Timestamp-first) * time.Microsecond; elapsed < time.Second {
			violation = fmt.Errorf("timestamps advance by %v in 10 s, so no rate limit refills and no delay ends", elapsed)
		}
		knownissue.ExpectFailure(t, violation)
	})
}

func TestClocksThatStayAheadExpireNoLaterRequest(t *testing.T) {
	const retention = 3 * time.Second
	runCluster(t, 3, storage.Tuning{VersionRetention: retention, RequestRetention: retention}, func(c *testCluster) {
		c.sleep(time.Second)
		c.setClockOffsets(30 * 24 * time.Hour)
		for deadline := c.host.Now() + 10*retention; c.host.Now() < deadline; c.sleep(100 * time.Millisecond) {
			internal := c.newTransaction("v", "a")
			internal.Requests[0].TimeMillis = internal.Snapshot.Timestamp / 1000
			c.commit(internal)
		}
		c.setClockOffsets(0)
		c.sleep(time.Second)
		c.write("v", "a")
	})
}

func TestStepDuringAMeasuredStopOfAllVotersIsNotFollowed(t *testing.T) {
	const stopDuration, step = 6 * time.Minute, 4 * time.Minute
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		require.NoError(t, c.client.GuardClock(timeout))
		c.sleep(3 * time.Second)
		measured, stopTime := c.nodes[0].node.GetMeasuredTime(), c.host.Now()
		images := c.stopAllNodes()
		c.sleep(stopDuration)
		c.measuredTime = measured
		c.measuredTime.Time += kv.Timestamp((c.host.Now() - stopTime).Microseconds())
		for nodeIndex, image := range images {
			c.startNode(nodeIndex, image)
		}
		c.setClockOffsets(step)
		c.sleep(10 * time.Second)
		require.Less(t, c.getTimeError().Abs(), 2*time.Second)
		require.InDelta(t, step.Seconds(), kv.GetClockLag(c.client).Seconds(), 2)
	})
}

func TestStoreThatOutlastsARebootOfAllVotersMeasuresTheStop(t *testing.T) {
	const witnessIndex = 3
	for name, test := range map[string]struct {
		stopDuration, step time.Duration
		// The witness stops this long before the voters, and returns with them. Its measurement is then wrong by witnessError.
		witnessAbsence, witnessError time.Duration
		expectedLag                  time.Duration
	}{
		"a step":                     {stopDuration: 30 * time.Second, step: 4 * time.Minute, expectedLag: 4 * time.Minute},
		"a long stop":                {stopDuration: 6 * time.Minute},
		"an outdated, slow witness":  {stopDuration: time.Minute, witnessAbsence: 20 * time.Second, witnessError: -30 * time.Second},
		"an outdated, ahead witness": {step: time.Hour, witnessAbsence: 20 * time.Second, witnessError: time.Hour, expectedLag: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, storage.Tuning{}, func(c *testCluster) {
				require.NoError(t, c.client.GuardClock(timeout))
				c.moveRegion(c.getStatus().Regions[0].Region.Id, 0, 1, 2)
				c.sleep(5 * time.Second)
				measured, measurementTime := c.nodes[witnessIndex].node.GetMeasuredTime(), c.host.Now()
				if test.witnessAbsence > 0 {
					c.nodes[witnessIndex].Kill()
					c.sleep(test.witnessAbsence)
				}
				for nodeIndex := range witnessIndex {
					c.nodes[nodeIndex].Kill()
				}
				c.sleep(test.stopDuration)
				for nodeIndex := range witnessIndex {
					c.restartNode(nodeIndex, false)
				}
				if test.witnessAbsence > 0 {
					c.sleep(time.Millisecond) // until the voters have read c.measuredTime
					c.measuredTime = measured
					c.measuredTime.Time += kv.Timestamp((c.host.Now() - measurementTime + test.witnessError).Microseconds())
					c.restartNode(witnessIndex, false)
				}
				c.setClockOffsets(test.step)
				c.sleep(10 * time.Second)
				require.Less(t, c.getTimeError().Abs(), 3*time.Second)
				require.InDelta(t, test.expectedLag.Seconds(), kv.GetClockLag(c.client).Seconds(), 3)
				require.Zero(t, c.client.GetSkippedTo())
			})
		})
	}
}

// The nodes have no storage.Config.MeasuredTime, as after a reboot of their machines.
func TestKnownIssueStepDuringAStopOfAllVotersIsFollowed(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		require.NoError(t, c.client.GuardClock(timeout))
		c.restartAllNodes(false)
		c.setClockOffsets(4 * time.Minute)
		c.sleep(10 * time.Second)
		var violation error
		if timeError := c.getTimeError(); timeError > time.Minute {
			violation = fmt.Errorf("timestamps are %v ahead, so rows expire that much too early", timeError)
		}
		knownissue.ExpectFailure(t, violation)
	})
}
