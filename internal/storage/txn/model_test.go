package txn

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/format"
)

// cluster runs the protocol of internal/testing/model/commit on real Managers: two regions with deposed leaders that keep
// serving, an oracle that fails over, and a network that loses, repeats and reorders messages.
type cluster struct {
	t         *testing.T
	random    *rand.Rand
	isFaulty  bool
	newest    kv.Timestamp
	regions   [2]modelRegion
	attempts  []*attempt // by nonce
	inTransit []func()
	reads     []observedRead
	goals     map[string]int
}

type modelRegion struct {
	leaders   []*modelLeader // the last is the current one
	watermark kv.Timestamp
}

type modelLeader struct {
	*testLeader
	fence kv.Timestamp // the first marked grant of a successor, or 0
}

type attempt struct {
	id           *wire.TransactionID
	participants map[uint64]*participant
	reads        []string
	writes       []string
	request      byte // or 0
	grant        kv.Timestamp
	// decision is the coordinator's: a commit timestamp, or 0 for an abort.
	decision *kv.Timestamp
}

type participant struct {
	hasAsked bool // the oracle
	// loggedAt is the timestamp of its prepare in the log, and reportedAt that which the coordinator knows.
	loggedAt, reportedAt kv.Timestamp
}

type observedRead struct {
	key, value string
	timestamp  kv.Timestamp
}

var modelKeys = [2]string{"abcdef", "mnopqr"}

func pick[T any](c *cluster, elements []T) T { return elements[c.random.IntN(len(elements))] }

func (c *cluster) drawBool(percent int) bool { return c.random.IntN(100) < percent }

func (r *modelRegion) getCurrent() *modelLeader { return r.leaders[len(r.leaders)-1] }

func (c *cluster) pickLeader(regionID uint64) *modelLeader {
	if r := &c.regions[regionID-leftRegionID]; c.isFaulty && c.drawBool(40) {
		return pick(c, r.leaders)
	}
	return c.regions[regionID-leftRegionID].getCurrent()
}

// getCommitTimestamp returns 0 unless every participant has logged its prepare.
func (a *attempt) getCommitTimestamp() (timestamp kv.Timestamp) {
	for _, p := range a.participants {
		if p.loggedAt == 0 {
			return 0
		}
		timestamp = max(timestamp, p.loggedAt)
	}
	return timestamp
}

func (c *cluster) startAttempt() {
	nonce := uint64(len(c.attempts))
	a := &attempt{id: &wire.TransactionID{SnapshotTimestamp: c.newest - c.random.Uint64N(3), Nonce: nonce}, participants: map[uint64]*participant{}}
	c.attempts = append(c.attempts, a)
	regionIDs, priority := pick(c, [][]uint64{{leftRegionID}, {leftRegionID, rightRegionID}, {leftRegionID, rightRegionID}}), c.random.Uint64N(20)
	for _, regionID := range regionIDs {
		a.participants[regionID] = &participant{}
		parts, isLarge := []*wire.Prepare{newPrepare(nonce)}, c.drawBool(15)
		for _, letter := range modelKeys[regionID-leftRegionID] {
			part, key := parts[len(parts)-1], string(letter)
			if c.drawBool(20) {
				withRead(key, pick(c, []string{"", key + "z"}))(part)
				a.reads = append(a.reads, key)
			}
			if c.drawBool(20) {
				part.Writes = kv.PackedPairs(part.Writes).Append(kv.Pair{Key: []byte(key), Value: fmt.Append(nil, nonce)})
				a.writes = append(a.writes, key)
			}
			if isLarge && c.drawBool(75) {
				parts = append(parts, newPrepare(nonce))
			}
		}
		if regionID == leftRegionID && c.drawBool(30) {
			a.request = byte(1 + nonce/8)
			withRecord(a.request)(parts[0])
		}
		term := c.pickLeader(regionID).Term
		for index, part := range parts {
			part.Id, part.Term, part.Priority.Timestamp, part.PartIndex, part.PartCount = a.id, term, priority, uint32(index), uint32(len(parts))
			part.GraceMillis = uint32(nonce%3) * part.TimeoutMillis
			if len(regionIDs) == 2 && nonce%2 == 0 {
				withNotices(part)
			} else if len(regionIDs) == 2 {
				withTwoRegions(part)
			}
			c.inTransit = append(c.inTransit, func() { c.pickLeader(regionID).send(part) }, func() { c.pickLeader(regionID).send(part) })
		}
	}
}

// coordinate follows the comment of wire/transaction.proto. Every answer must agree with the first decision.
func (c *cluster) coordinate(a *attempt, regionID uint64, answer *wire.Message) {
	var decision kv.Timestamp
	switch state := answer.GetTransactionState(); {
	case state.GetState() == wire.TransactionState_PREPARED:
		a.participants[regionID].reportedAt = state.Timestamp
		for _, p := range a.participants {
			if decision = max(decision, p.reportedAt); p.reportedAt == 0 {
				return
			}
		}
	case state.GetState() == wire.TransactionState_COMMITTED:
		decision = state.Timestamp
	case state.GetState() == wire.TransactionState_DUPLICATE:
		if state.Duplicates[0].Timestamp == a.getCommitTimestamp() { // the answer to a copy
			return
		}
	case state.GetState() != wire.TransactionState_ABORTED && !answer.GetFailure().GetIsFinal():
		return
	}
	if a.decision != nil {
		require.Equal(c.t, *a.decision, decision, "transaction %d: %v", a.id.Nonce, answer)
		return
	}
	a.decision = &decision
	for _, id := range slices.Sorted(maps.Keys(a.participants)) {
		if c.drawBool(70) {
			c.inTransit = append(c.inTransit, func() { c.pickLeader(id).resolve(&wire.Prepare{Id: a.id}, decision) })
		}
	}
}

// collectOutput hands the messages of a leader to the network.
func (c *cluster) collectOutput(l *modelLeader) {
	for _, r := range l.replies {
		c.inTransit = append(c.inTransit, func() {
			if answer := r.GetRecoveryAnswer(); answer != nil {
				c.goals["a recovery learns "+answer.State.State.String()]++
				asker := c.pickLeader(answer.Query.AskingRegionId)
				asker.ReceiveRecoveryAnswer(answer)
				asker.resumeAllWaiters()
			} else {
				c.coordinate(c.attempts[r.to.RequestID], l.State.Region.Id, r.Message)
			}
		})
	}
	for _, query := range l.queries {
		c.inTransit = append(c.inTransit, func() { c.pickLeader(query.RegionId).query(wire.Requester{}, query) })
	}
	for _, request := range l.grants {
		c.attempts[request.Id.Nonce].participants[request.RegionId].hasAsked = true
	}
	l.replies, l.queries = nil, nil
}

func (c *cluster) deliverMessage() {
	index := c.random.IntN(len(c.inTransit))
	deliver := c.inTransit[index]
	if !c.isFaulty || !c.drawBool(5) {
		c.inTransit = slices.Delete(c.inTransit, index, index+1)
	}
	if !c.isFaulty || !c.drawBool(5) {
		deliver()
	}
}

func (c *cluster) grant(l *modelLeader, request grantRequest) {
	a := c.attempts[request.Id.Nonce]
	for _, p := range a.participants {
		if !p.hasAsked {
			return
		}
	}
	if a.grant == 0 || c.drawBool(20) { // as after a failover of the oracle
		c.newest++
		a.grant = c.newest
	}
	for _, predecessor := range c.regions[request.RegionId-leftRegionID].leaders {
		if request.IsNewLeader && predecessor.Term < l.Term && (predecessor.fence == 0 || a.grant < predecessor.fence) {
			predecessor.fence = a.grant
		}
	}
	l.grant(&wire.Prepare{Id: a.id}, a.grant)
}

func (c *cluster) applyNext(l *modelLeader) {
	prepare := l.proposals[0].GetPrepare()
	if failure := l.applyNext(); prepare != nil && failure == nil && prepare.PartIndex+1 == prepare.PartCount {
		c.attempts[prepare.Id.Nonce].participants[l.State.Region.Id].loggedAt = prepare.Timestamp
	}
}

// getSafeTimestamp returns the highest timestamp at which a leader may serve reads. A successor that has asked for a
// grant which is not delivered yet may have been issued one.
func (c *cluster) getSafeTimestamp(l *modelLeader) kv.Timestamp {
	safeTimestamp := c.newest
	if l.fence != 0 {
		safeTimestamp = l.fence - 1
	}
	for _, successor := range c.regions[l.State.Region.Id-leftRegionID].leaders {
		for _, request := range successor.grants {
			if grant := c.attempts[request.Id.Nonce].grant; successor.Term > l.Term && request.IsNewLeader && grant != 0 {
				safeTimestamp = min(safeTimestamp, grant-1)
			}
		}
	}
	return safeTimestamp
}

func (c *cluster) elect(r *modelRegion) {
	current := r.getCurrent()
	if c.drawBool(30) {
		current.reelect()
		return
	}
	// A prefix of the proposals survives, without the deposed leader learning of it.
	successor := &modelLeader{testLeader: newLeader(c.t, current.State.Region.Id, 0, current.log)}
	successor.proposals = nil
	for _, survivor := range current.proposals[:c.random.IntN(len(current.proposals)+1)] {
		successor.Propose(survivor.Command, false, nil)
		c.applyNext(successor)
	}
	successor.startTerm(successor.State, current.Term+1)
	r.leaders = append(r.leaders[max(0, len(r.leaders)-2):], successor)
}

func (c *cluster) runStep() {
	index := c.random.IntN(2)
	r, l := &c.regions[index], c.pickLeader(uint64(leftRegionID+index))
	switch choice := c.random.IntN(1000); {
	case choice < 400 && len(c.inTransit) > 0:
		c.deliverMessage()
	case choice < 400:
	case choice < 550 && len(l.grants) > 0:
		c.grant(l, pick(c, l.grants))
	case choice < 550:
	case choice < 700 && len(r.getCurrent().proposals) > 0:
		c.applyNext(r.getCurrent())
	case choice < 700:
	case choice < 750 && len(l.scans) > 0:
		scan := l.scans[0]
		l.scans = l.scans[1:]
		scan()
		l.resumeAllWaiters()
	case choice < 800:
		l.advanceTime(time.Duration(c.random.IntN(100)) * time.Millisecond)
	case !c.isFaulty:
	case choice < 900:
		timestamp := c.getSafeTimestamp(l) - c.random.Uint64N(2)
		l.newest = max(l.newest, timestamp)
		for _, key := range modelKeys[index] {
			if value := l.read(string(key), timestamp); value != lockedValue {
				c.reads = append(c.reads, observedRead{string(key), value, timestamp})
			}
		}
	case choice < 925:
		c.startAttempt()
	case choice < 930:
		c.elect(r)
	case choice < 940:
		l.proposeFloors(&format.Floors{Transaction: c.newest - c.random.Uint64N(3)})
	case choice < 945:
		l.State.History.Trim(c.newest, 1<<20)
	case choice < 955 && len(c.attempts) > 0:
		if a := pick(c, c.attempts[max(0, len(c.attempts)-4):]); len(a.participants) == 2 {
			l.query(wire.Requester{Address: "coordinator", RequestID: a.id.Nonce}, &wire.QueryTransaction{Id: a.id})
		}
	default:
		safeTimestamp := c.getSafeTimestamp(l)
		l.newest = max(l.newest, safeTimestamp)
		r.watermark = max(r.watermark, min(safeTimestamp, l.getLowerBound()))
		l.ForgetAnswers()
		l.State.DropOutcomes(func(regionID uint64, _ kv.Timestamp) kv.Timestamp { return c.regions[regionID-leftRegionID].watermark }, nil)
		l.State.WriteCheckpoint()
	}
	for index := range c.regions {
		for _, l := range c.regions[index].leaders {
			c.collectOutput(l)
		}
	}
}

func (c *cluster) isIdle() bool {
	isLeaderIdle := func(l *modelLeader) bool { return l.GetTransactionCount()+len(l.proposals) == 0 }
	return len(c.inTransit) == 0 && isLeaderIdle(c.regions[0].getCurrent()) && isLeaderIdle(c.regions[1].getCurrent())
}

// checkHistory checks atomicity, serializability, exact reads, and that a request commits once.
func (c *cluster) checkHistory() {
	findLastWrite := func(key string, timestamp kv.Timestamp) (value string, commitTimestamp kv.Timestamp) {
		for _, a := range c.attempts {
			if candidate := a.getCommitTimestamp(); candidate > commitTimestamp && candidate <= timestamp && slices.Contains(a.writes, key) {
				value, commitTimestamp = fmt.Sprint(a.id.Nonce), candidate
			}
		}
		return value, commitTimestamp
	}
	isRequestCommitted := map[byte]bool{}
	for _, a := range c.attempts {
		timestamp := a.getCommitTimestamp()
		if a.decision != nil {
			require.Equal(c.t, timestamp, *a.decision, "the coordinator of transaction %d", a.id.Nonce)
		}
		if timestamp == 0 {
			continue
		}
		c.goals["a transaction commits"]++
		if left := a.participants[leftRegionID]; left.loggedAt != timestamp {
			c.goals["a transaction commits with different grants"]++
		}
		require.False(c.t, a.request != 0 && isRequestCommitted[a.request], "request %d committed twice", a.request)
		isRequestCommitted[a.request] = true
		for _, key := range a.reads {
			_, lastTimestamp := findLastWrite(key, timestamp-1)
			require.LessOrEqual(c.t, lastTimestamp, a.id.SnapshotTimestamp, "transaction %d read %q", a.id.Nonce, key)
		}
	}
	for index, keys := range modelKeys {
		current := c.regions[index].getCurrent()
		require.Empty(c.t, current.State.Prepares)
		require.Zero(c.t, current.locks.keys.Len()+current.locks.records.Len()+len(current.locks.rangeLocks)+len(current.byID))
		follower := current.electSuccessor()
		for _, key := range keys {
			for timestamp := kv.Timestamp(testSnapshot); timestamp <= c.newest; timestamp++ {
				c.reads = append(c.reads, observedRead{string(key), follower.read(string(key), timestamp), timestamp})
			}
		}
	}
	for _, read := range c.reads {
		if expected, _ := findLastWrite(read.key, read.timestamp); expected != read.value {
			c.t.Fatalf("a read of %q at %d returned %q, expected %q", read.key, read.timestamp, read.value, expected)
		}
	}
}

func TestRandomSchedulesAreSerializable(t *testing.T) {
	goals := map[string]int{}
	for seed := range uint64(300) {
		if !t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := &cluster{t: t, random: rand.New(rand.NewPCG(seed, 0)), isFaulty: true, newest: testSnapshot, goals: goals}
			for index := range c.regions {
				c.regions[index].leaders = []*modelLeader{{testLeader: newLeader(t, uint64(leftRegionID+index), 1, nil)}}
			}
			for range 2000 {
				c.runStep()
			}
			c.isFaulty = false
			for stepCount := 0; !c.isIdle(); stepCount++ {
				require.Less(t, stepCount, 100_000, "some transaction never ends")
				c.runStep()
			}
			c.checkHistory()
		}) {
			return
		}
	}
	t.Log(goals)
	require.Len(t, goals, 6, "two kinds of commits, and four kinds of answers to a recovery")
}
