package txn

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/mvcc"
	"github.com/readset/readset/internal/storage/region"
)

// The test regions hold the keys a to l, and m to y.
const (
	leftRegionID, rightRegionID = 2, 3
	testSnapshot                = 100
	testTimeout                 = 500 * time.Millisecond
	testRetention               = time.Minute
)

// testLeader runs a Manager on a real region.State. It queues every output, so a test decides when each takes effect.
type testLeader struct {
	*Manager
	t             *testing.T
	disk          *disk.Disk
	memory        *Memory
	now, wakeTime time.Duration
	newest        kv.Timestamp
	hasQuorum     bool

	log       []*format.Command // applied
	proposals []proposal
	grants    []grantRequest
	replies   []reply
	queries   []*wire.QueryTransaction
	scans     []func()
}

type proposal struct {
	*format.Command
	isUrgent  bool
	onApplied func(*wire.Failure)
}

type grantRequest struct {
	*wire.GrantRequest
	onGranted func(kv.Stamp)
}

type reply struct {
	to wire.Requester
	*wire.Message
}

// newLeader starts a term on a store that has applied log.
func newLeader(t *testing.T, regionID, term uint64, log []*format.Command) *testLeader {
	descriptor := &wire.Region{Id: regionID, Start: []byte("a"), End: []byte("m"), Generation: 1}
	if regionID == rightRegionID {
		descriptor.Start, descriptor.End = []byte("m"), []byte("z")
	}
	state, d := region.New(descriptor, nil), disk.New(engine.NewMemory(host.NewSystem(), nil))
	state.SetDisk(d)
	for _, command := range log {
		state.ApplyCommand(command)
	}
	l := &testLeader{t: t, disk: d, memory: NewMemory(256 << 20), newest: testSnapshot, hasQuorum: true, log: slices.Clone(log)}
	l.startTerm(state, term)
	return l
}

func newLeftLeader(t *testing.T) *testLeader { return newLeader(t, leftRegionID, 1, nil) }

// startTerm drops the callbacks of the previous term.
func (l *testLeader) startTerm(state *region.State, term uint64) {
	observer, counter := prometheus.ObserverFunc(func(float64) {}), prometheus.NewCounter(prometheus.CounterOpts{Name: "test"})
	l.proposals, l.grants, l.scans, l.wakeTime = nil, nil, nil, host.Forever
	l.Manager = NewManager(Config{Leader: l, State: state, Term: term, Retention: testRetention, Memory: l.memory, Metrics: &Metrics{
		CommitCount: counter, RecoveryCount: counter, RefusalCount: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "test"}, []string{"code"}),
		LockSeconds: observer, TimestampSeconds: observer, ReplicateSeconds: observer, ResolveSeconds: observer,
	}})
}

// electSuccessor returns the leader of the next term, on another store. l keeps running.
func (l *testLeader) electSuccessor() *testLeader {
	return newLeader(l.t, l.State.Region.Id, l.Term+1, l.log)
}

// reelect starts the next term on the same store.
func (l *testLeader) reelect() {
	l.Stop(wire.NewFailure(wire.Failure_NOT_LEADER, "the term has ended"))
	l.startTerm(l.State, l.Term+1)
}

func (l *testLeader) Now() time.Duration             { return l.now }
func (l *testLeader) WakeBy(deadline time.Duration)  { l.wakeTime = min(l.wakeTime, deadline) }
func (*testLeader) GetUnconfirmedTime() kv.Timestamp { return 0 }

func (l *testLeader) GetNewestTimestamp() kv.Timestamp { return l.newest }
func (l *testLeader) HasLiveQuorum() bool              { return l.hasQuorum }
func (l *testLeader) GetReader() engine.Reader         { return l.disk.Flush() }

func (l *testLeader) Reply(to wire.Requester, message *wire.Message) {
	l.replies = append(l.replies, reply{to, message.CloneVT()})
}

func (l *testLeader) Propose(command *format.Command, isUrgent bool, onApplied func(*wire.Failure)) {
	l.proposals = append(l.proposals, proposal{command.CloneVT(), isUrgent, onApplied})
}

func (l *testLeader) RequestGrant(request *wire.GrantRequest, onGranted func(kv.Stamp)) {
	l.grants = append(l.grants, grantRequest{request, onGranted})
}

func (l *testLeader) CancelGrant(id kv.TransactionID) {
	l.grants = slices.DeleteFunc(l.grants, func(request grantRequest) bool { return request.Id.ToKV() == id })
}

func (l *testLeader) AskParticipant(_ *format.Participant, query *wire.QueryTransaction, _ bool) {
	l.queries = append(l.queries, query)
}

func (l *testLeader) SendPrepareNotice(_ uint64, notice *wire.Message) {
	l.Reply(wire.Requester{}, notice)
}

func (l *testLeader) StartScan(scan func(engine.Reader) error, onDone func()) {
	l.scans = append(l.scans, func() {
		require.NoError(l.t, scan(l.GetReader()))
		onDone()
	})
}

func (l *testLeader) finishScans() {
	for len(l.scans) > 0 {
		scan := l.scans[0]
		l.scans = l.scans[1:]
		scan()
		l.resumeAllWaiters()
	}
}

func (l *testLeader) resumeAllWaiters() {
	for hasResumed := true; hasResumed; {
		hasResumed = l.ResumeWaiters()
	}
}

// advanceTime calls Tick only if the Manager has asked for it.
func (l *testLeader) advanceTime(duration time.Duration) {
	if l.now += duration; l.now >= l.wakeTime {
		l.wakeTime = host.Forever
		l.Tick()
	}
	l.resumeAllWaiters()
}

func (l *testLeader) applyNext() *wire.Failure {
	next := l.proposals[0]
	l.proposals, l.log = l.proposals[1:], append(l.log, next.Command)
	_, failure := l.State.ApplyCommand(next.Command)
	if next.onApplied != nil {
		next.onApplied(failure)
	}
	l.resumeAllWaiters()
	return failure
}

func (l *testLeader) applyAll() {
	for len(l.proposals) > 0 {
		l.applyNext()
	}
}

func (l *testLeader) proposeFloors(floors *format.Floors) {
	l.Propose(&format.Command{Body: &format.Command_Collect{Collect: &format.Collect{Floors: floors}}}, false, nil)
}

func (l *testLeader) findGrantRequest(prepare *wire.Prepare) *grantRequest {
	if index := slices.IndexFunc(l.grants, func(request grantRequest) bool { return request.Id.ToKV() == prepare.Id.ToKV() }); index >= 0 {
		return new(l.grants[index])
	}
	return nil
}

func (l *testLeader) grant(prepare *wire.Prepare, timestamp kv.Timestamp) {
	l.t.Helper()
	request := l.findGrantRequest(prepare)
	require.NotNil(l.t, request, "the transaction has not asked for a timestamp")
	l.CancelGrant(prepare.Id.ToKV())
	l.newest = max(l.newest, timestamp)
	request.onGranted(kv.Stamp{Timestamp: timestamp})
	l.resumeAllWaiters()
}

func getRequester(prepare *wire.Prepare) wire.Requester {
	return wire.Requester{Address: "coordinator", RequestID: prepare.Id.GetNonce()}
}

func (l *testLeader) send(parts ...*wire.Prepare) {
	for _, part := range parts {
		l.ReceivePrepare(getRequester(part), part.CloneVT())
		l.resumeAllWaiters()
	}
}

// prepare takes a transaction through its locks, its grant and the log.
func (l *testLeader) prepare(timestamp kv.Timestamp, parts ...*wire.Prepare) {
	l.t.Helper()
	l.send(parts...)
	l.grant(parts[0], timestamp)
	l.applyAll()
	require.Equal(l.t, timestamp, l.takeAnswer(parts[0]).GetTransactionState().GetTimestamp())
}

func (l *testLeader) resolve(prepare *wire.Prepare, commitTimestamp kv.Timestamp) {
	l.ReceiveResolve(&wire.Resolve{Id: prepare.Id, CommitTimestamp: commitTimestamp})
	l.resumeAllWaiters()
}

// query dispatches as package actor does.
func (l *testLeader) query(to wire.Requester, query *wire.QueryTransaction) {
	if state := l.State.FindTransaction(query.Id.ToKV()); state != nil {
		l.Reply(to, NewQueryAnswer(query, state))
	} else {
		l.ReceiveQuery(to, query)
	}
	l.resumeAllWaiters()
}

func (l *testLeader) answerRecovery(prepare *wire.Prepare, state wire.TransactionState_State, timestamp kv.Timestamp) {
	l.ReceiveRecoveryAnswer(&wire.RecoveryAnswer{
		Query: &wire.QueryTransaction{RegionId: rightRegionID, Id: prepare.Id}, State: &wire.TransactionState{State: state, Timestamp: timestamp},
	})
	l.resumeAllWaiters()
}

// takeAnswer removes the replies to the sender of prepare, and returns the last, or nil.
func (l *testLeader) takeAnswer(prepare *wire.Prepare) (last *wire.Message) {
	l.replies = slices.DeleteFunc(l.replies, func(r reply) bool {
		if r.to == getRequester(prepare) {
			last = r.Message
		}
		return r.to == getRequester(prepare)
	})
	return last
}

func (l *testLeader) requireState(prepare *wire.Prepare, expected wire.TransactionState_State, timestamp kv.Timestamp) {
	l.t.Helper()
	answer := l.takeAnswer(prepare)
	require.Equal(l.t, expected, answer.GetTransactionState().GetState(), "%v", answer)
	require.Equal(l.t, timestamp, answer.GetTransactionState().GetTimestamp())
}

func (l *testLeader) requireFailure(prepare *wire.Prepare, expected wire.Failure_Code, isFinal bool) {
	l.t.Helper()
	answer := l.takeAnswer(prepare)
	require.Equal(l.t, expected, answer.GetFailure().GetCode(), "%v", answer)
	require.Equal(l.t, isFinal, answer.GetFailure().GetIsFinal(), "%v", answer)
}

const lockedValue = "(locked)"

// read returns the value of key at timestamp, or lockedValue.
func (l *testLeader) read(key string, timestamp kv.Timestamp) string {
	read := kv.ReadRange{Span: kv.Span{Start: []byte(key)}}
	if _, isBlocked := l.ClipRead(&read, timestamp); isBlocked {
		return lockedValue
	}
	results, err := mvcc.ReadAll(l.GetReader(), timestamp, []kv.ReadRange{read}, 1<<20)
	require.NoError(l.t, err)
	if len(results[0].Pairs) == 0 {
		return ""
	}
	return string(results[0].Pairs[0].Value)
}

func (l *testLeader) getLowerBound() kv.Timestamp {
	_, lowerBound, _ := l.GetOldest()
	return lowerBound
}

type prepareOption func(*wire.Prepare)

// newPrepare returns a transaction of the left region in term 1. The lower its number, the older it is.
func newPrepare(number uint64, options ...prepareOption) *wire.Prepare {
	prepare := &wire.Prepare{
		RegionId: leftRegionID, Term: 1, Id: &wire.TransactionID{SnapshotTimestamp: testSnapshot, Nonce: number}, Priority: &wire.Priority{Timestamp: number},
		Participants: []*wire.Participant{{RegionId: leftRegionID}}, PartCount: 1, TimeoutMillis: uint32(testTimeout.Milliseconds()),
	}
	for _, option := range options {
		option(prepare)
	}
	return prepare
}

// newParts returns a transaction with one part for each letter of keys, which it writes.
func newParts(number uint64, keys string, options ...prepareOption) (parts []*wire.Prepare) {
	for index, key := range keys {
		part := newPrepare(number, append(options, withWrites(string(key)))...)
		part.PartIndex, part.PartCount, parts = uint32(index), uint32(len(keys)), append(parts, part)
	}
	return parts
}

func withWrites(keys ...string) prepareOption {
	return func(prepare *wire.Prepare) {
		for _, key := range keys {
			prepare.Writes = kv.PackedPairs(prepare.Writes).Append(kv.Pair{Key: []byte(key), Value: []byte("value")})
		}
	}
}

// withRead adds a range, or a point if end is empty.
func withRead(start, end string) prepareOption {
	return func(prepare *wire.Prepare) {
		prepare.Reads = kv.PackedSpans(prepare.Reads).Append(kv.Span{Start: []byte(start), End: []byte(end)})
	}
}

func withRecord(requestNumber byte) prepareOption {
	return func(prepare *wire.Prepare) {
		hash := slices.Repeat([]byte{requestNumber}, keys.RequestHashLength)
		prepare.Records = append(prepare.Records, &wire.RequestRecord{RoutingKey: []byte("l"), Hash: hash, TimeMillis: 50, Reply: []byte("reply")})
	}
}

func withTerm(term uint64) prepareOption { return func(prepare *wire.Prepare) { prepare.Term = term } }

func withSnapshot(timestamp kv.Timestamp) prepareOption {
	return func(prepare *wire.Prepare) { prepare.Id.SnapshotTimestamp = timestamp }
}

func withTwoRegions(prepare *wire.Prepare) {
	prepare.Participants = []*wire.Participant{{RegionId: leftRegionID}, {RegionId: rightRegionID}}
}

func withNotices(prepare *wire.Prepare) {
	prepare.Participants = []*wire.Participant{{RegionId: leftRegionID, NeedsNotices: true}, {RegionId: rightRegionID, NeedsNotices: true}}
}
