package workload

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// CommitRate is the number of a district's mutations that write, per second.
	CommitRate = 500
	// ContenderCount is the number of concurrent claims in one contest, of which one wins.
	ContenderCount = 4
	// contestSpread is the time within which the claims of a contest are sent.
	contestSpread = 5 * time.Millisecond
	// probeDelay separates the postings of a write skew probe from its claims.
	probeDelay = 500 * time.Millisecond
	// probeGroupCount is the number of sets of loads that successive probes take turns to use.
	probeGroupCount = 8
	// pruneInterval is the number of checkpoints that a truck records between two prunings.
	pruneInterval = 8

	noDepot = -1
)

// TrafficOptions varies the workload for scenarios other than the steady one.
type TrafficOptions struct {
	// HasWriteSkewProbes makes one truck claim several loads with the same schedule at once, every
	// two seconds. Only the range read of its bookings keeps all but one from winning.
	HasWriteSkewProbes bool
	// HasPruning deletes checkpoints as fast as they are recorded, so that live data does not grow.
	HasPruning bool
	// IsHubIdle leaves out the hub's claims and postings, so that only hot writes reach its subscribers.
	IsHubIdle bool
}

// Call is a mutation to send.
type Call struct {
	Mutation Mutation
	User     int           // index of the sender among the district's users
	Delay    time.Duration // after the arrival that it belongs to
}

// Traffic generates a district's mutations as a Poisson process. It is open loop: it assumes that
// every contest has a winner and never looks at a reply. A wrong assumption only yields a mutation
// that changes nothing, or a posting that replaces an open load.
type Traffic struct {
	district  District
	options   TrafficOptions
	random    *rand.Rand
	sources   []source
	totalRate float64
	sequence  int64

	checkpointOrder []int // trucks report in turn
	checkpointCount int64
	openLoads       [][]ratedLoad // by depot, best first
	claimedLoads    [][]int       // by depot, oldest claim first
	queues          [][]int       // drivers by depot, in order of arrival
	idleDrivers     []int
	// Claims alternate with postings at the same depot, and leaves with joins. Independent processes
	// would let a depot's board and queue drift away from their initial lengths.
	depotAwaitingLoad, depotAwaitingDriver int // or noDepot
}

type source struct {
	ratePerSecond float64
	generate      func() []Call
}

type ratedLoad struct{ load, rate int }

// NewTraffic returns the traffic of a district that holds its initial rows.
func NewTraffic(district District, options TrafficOptions) *Traffic {
	t := &Traffic{district: district, options: options, random: district.newRandom(trafficStream, 0, 0)}
	t.depotAwaitingLoad, t.depotAwaitingDriver = noDepot, noDepot
	t.checkpointOrder = t.random.Perm(TruckCount)
	depotCount := district.GetDepotCount()
	t.openLoads, t.claimedLoads, t.queues = make([][]ratedLoad, depotCount), make([][]int, depotCount), make([][]int, depotCount)
	for load := range district.getLoadCount() {
		if depot := load / LoadsPerDepot; load%LoadsPerDepot < OpenLoadsPerDepot {
			t.openLoad(load, 0)
		} else {
			t.claimedLoads[depot] = append(t.claimedLoads[depot], load)
		}
	}
	for driver := range TruckCount {
		if depot := driver / QueueEntriesPerDepot; depot < depotCount {
			t.queues[depot] = append(t.queues[depot], driver)
		} else {
			t.idleDrivers = append(t.idleDrivers, driver)
		}
	}

	if district.IsHub() {
		t.sources = []source{{2.0 / 5, t.generateClaimOrPost}}
	} else {
		t.sources = []source{
			{450, t.generateCheckpoint},
			{30, func() []Call { return t.generateForTruck(SetStatus) }},
			{12, func() []Call { return t.generateForTruck(CompleteStop) }},
			{2 + 2, t.generateClaimOrPost},
			{2 + 2, t.generateLeaveOrJoin},
		}
		if options.HasWriteSkewProbes {
			t.sources = append(t.sources, source{0.5, t.generateWriteSkewProbe})
		}
	}
	for _, source := range t.sources {
		t.totalRate += source.ratePerSecond
	}
	return t
}

// GenerateArrival returns the time since the previous arrival, and the calls of the next one.
func (t *Traffic) GenerateArrival() (gap time.Duration, calls []Call) {
	t.sequence++
	gap = time.Duration(t.random.ExpFloat64() / t.totalRate * float64(time.Second))
	choice := t.random.Float64() * t.totalRate
	for _, source := range t.sources[1:] {
		if choice -= source.ratePerSecond; choice < 0 {
			return gap, source.generate()
		}
	}
	return gap, t.sources[0].generate()
}

func (t *Traffic) makeCall(kind MutationKind, user, subject, object int) Call {
	return Call{User: user, Mutation: Mutation{
		Kind: kind, District: int16(t.district.index), Subject: int32(subject), Object: int32(object), Sequence: t.sequence,
	}}
}

func (t *Traffic) pickDispatcher() int { return TruckCount + t.random.IntN(DispatcherCount) }

func (t *Traffic) generateForTruck(kind MutationKind) []Call {
	truck := t.random.IntN(TruckCount)
	return []Call{t.makeCall(kind, truck, truck, 0)}
}

func (t *Traffic) generateCheckpoint() []Call {
	round, truck := t.checkpointCount/TruckCount, t.checkpointOrder[t.checkpointCount%TruckCount]
	t.checkpointCount++
	record := t.makeCall(RecordCheckpoint, truck, truck, 0)
	record.Mutation.Sequence = round
	if fleet := t.district.fleet; fleet.CheckpointLifetime > 0 {
		record.Mutation.Sequence = time.Now().UnixMilli() - fleet.PreloadMillis
	}
	if !t.options.HasPruning || (round+int64(truck))%pruneInterval != 0 {
		return []Call{record}
	}
	prune := t.makeCall(PruneCheckpoints, t.pickDispatcher(), truck, 0)
	prune.Mutation.Sequence = round - int64(max(t.district.fleet.CheckpointsPerTruck, 1))
	return []Call{record, prune}
}

func (t *Traffic) generateClaimOrPost() []Call {
	if depot := t.depotAwaitingLoad; depot != noDepot {
		t.depotAwaitingLoad = noDepot
		load := popFront(&t.claimedLoads[depot])
		t.openLoad(load, t.sequence)
		return []Call{t.makeCall(PostLoad, t.pickDispatcher(), 0, load)}
	}
	depot, position := t.district.pickDepot(t.random), t.random.IntN(BoardLength)
	load := t.openLoads[depot][position].load
	t.openLoads[depot] = slices.Delete(t.openLoads[depot], position, position+1)
	t.claimedLoads[depot] = append(t.claimedLoads[depot], load)
	t.depotAwaitingLoad = depot
	calls := make([]Call, ContenderCount)
	for index := range calls {
		truck := t.random.IntN(TruckCount)
		calls[index] = t.makeCall(ClaimLoad, truck, truck, load)
		calls[index].Delay = time.Duration(t.random.Int64N(int64(contestSpread)))
	}
	return calls
}

func (t *Traffic) openLoad(load int, sequence int64) {
	depot, entry := load/LoadsPerDepot, ratedLoad{load, t.district.makePosting(load, sequence).Rate}
	position, _ := slices.BinarySearchFunc(t.openLoads[depot], entry, func(a, b ratedLoad) int {
		return cmp.Or(cmp.Compare(b.rate, a.rate), cmp.Compare(b.load, a.load))
	})
	t.openLoads[depot] = slices.Insert(t.openLoads[depot], position, entry)
}

func (t *Traffic) generateLeaveOrJoin() []Call {
	if depot := t.depotAwaitingDriver; depot != noDepot {
		t.depotAwaitingDriver = noDepot
		driver := popFront(&t.idleDrivers)
		t.queues[depot] = append(t.queues[depot], driver)
		return []Call{t.makeCall(JoinQueue, driver, driver, depot)}
	}
	depot := t.district.pickDepot(t.random)
	driver := popFront(&t.queues[depot])
	t.idleDrivers = append(t.idleDrivers, driver)
	t.depotAwaitingDriver = depot
	return []Call{t.makeCall(LeaveQueue, driver, driver, depot)}
}

func (t *Traffic) generateWriteSkewProbe() []Call {
	truck := t.random.IntN(TruckCount)
	firstLoad := t.district.getLoadCount() + t.random.IntN(probeGroupCount)*ContenderCount
	var calls []Call
	for load := firstLoad; load < firstLoad+ContenderCount; load++ {
		claim := t.makeCall(ClaimLoad, t.pickDispatcher(), truck, load)
		claim.Delay = probeDelay
		calls = append(calls, t.makeCall(PostLoad, t.pickDispatcher(), 0, load), claim)
	}
	return calls
}

func popFront(queue *[]int) int {
	first := (*queue)[0]
	*queue = (*queue)[1:]
	return first
}
