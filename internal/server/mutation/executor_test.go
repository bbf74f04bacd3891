package mutation

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
)

const (
	testTimeout = 10 * time.Second
	// Of 500 concurrent mutations of one key, the first commits alone, and the others fill two groups.
	maxBurstCommitCount = 3
)

// faultyStore takes 1 ms per commit, and lets a test replace the answer.
type faultyStore struct {
	*kvtest.Store
	host                                             host.Host
	commitCount, stampCount, reserveCount, readCount atomic.Int64
	// interceptCommit is given the number of the attempt, from 1.
	interceptCommit  func(number int64, commit func() (kv.CommitResult, error)) (kv.CommitResult, error)
	onRead           func(at kv.Stamp)                                               // may be nil
	interceptReserve func(transaction *kv.Transaction, duration time.Duration) error // may be nil
	// findFailure, if set, refuses transactions. With kv.ErrUnavailable, it does so after their timeout.
	findFailure func(*kv.Transaction) error
	// frozenStamp, if set, is the newest stamp, as on a server whose feed is late.
	frozenStamp atomic.Pointer[kv.Stamp]
}

func newFaultyStore(h host.Host) *faultyStore {
	return &faultyStore{Store: kvtest.NewStore(h), host: h, interceptCommit: func(_ int64, commit func() (kv.CommitResult, error)) (kv.CommitResult, error) {
		return commit()
	}}
}

func (s *faultyStore) GetNewestStamp() kv.Stamp {
	if frozen := s.frozenStamp.Load(); frozen != nil {
		return *frozen
	}
	return s.Store.GetNewestStamp()
}

func (s *faultyStore) Commit(transaction *kv.Transaction, timeout time.Duration) (kv.CommitResult, error) {
	if host.Sleep(s.host, time.Millisecond); s.findFailure != nil {
		if err := s.findFailure(transaction); errors.Is(err, kv.ErrUnavailable) {
			host.Sleep(s.host, timeout)
			return kv.CommitResult{}, err
		} else if err != nil {
			return kv.CommitResult{}, err
		}
	}
	return s.interceptCommit(s.commitCount.Add(1), func() (kv.CommitResult, error) { return s.Store.Commit(transaction, timeout) })
}

func (s *faultyStore) StartCommit(transaction *kv.Transaction, timeout time.Duration, done func(kv.CommitResult, error)) {
	s.host.Go(func() { done(s.Commit(transaction, timeout)) })
}

func (s *faultyStore) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	if s.readCount.Add(1); s.onRead != nil {
		s.onRead(at)
	}
	return s.Store.Read(at, ranges, timeout)
}

func (s *faultyStore) GetFreshStamp(timeout time.Duration) (kv.Stamp, error) {
	s.stampCount.Add(1)
	return s.Store.GetFreshStamp(timeout)
}

func (s *faultyStore) Reserve(transaction *kv.Transaction, duration, _ time.Duration) (kv.Timestamp, error) {
	if s.reserveCount.Add(1); s.interceptReserve != nil {
		return 0, s.interceptReserve(transaction, duration)
	}
	return 0, nil
}

type fixture struct {
	store   *faultyStore
	catalog functiontest.Catalog
	*Executor
}

// newMutation makes a mutation of the key that is its argument. update returns the new value, if
// any, and the result; the result "throw" is thrown.
func newMutation(update func(value string) (newValue, result string)) *functiontest.Function {
	return &functiontest.Function{IsMutation: true, Body: func(call *function.Call) (function.Outcome, error) {
		var key string
		_ = json.Unmarshal(call.Arguments, &key)
		value, err := call.Snapshot.Get([]byte(key))
		newValue, result := update(string(value))
		if result == "throw" {
			return function.Outcome{Thrown: &function.Error{Code: errorcode.FunctionError, Message: "taken", Data: []byte(`{"a":1}`)}}, err
		}
		outcome := function.Outcome{Value: []byte(result)}
		if newValue != "" {
			outcome.Writes = []kv.Pair{{Key: []byte(key), Value: []byte(newValue)}}
		}
		return outcome, err
	}}
}

func newProgram() functiontest.Program {
	increment := newMutation(func(value string) (string, string) {
		number, _ := strconv.Atoi(value)
		return strconv.Itoa(number + 1), strconv.Itoa(number + 1)
	})
	return functiontest.Program{
		"increment": increment,
		"incrementAndLog": {IsMutation: true, Body: func(call *function.Call) (function.Outcome, error) {
			outcome, err := increment.Body(call)
			outcome.Writes = append(outcome.Writes, kv.Pair{Key: fmt.Appendf(nil, "x%x", call.Seed), Value: outcome.Value})
			return outcome, err
		}},
		"claim": newMutation(func(value string) (string, string) {
			if value != "" {
				return "", "throw"
			}
			return "claimed", "true"
		}),
	}
}

func runFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		h := host.NewSystem()
		f := &fixture{store: newFaultyStore(h)}
		f.catalog.SetProgram(0, newProgram())
		c := cache.New(cache.Config{Host: h, Store: f.store})
		defer c.Close()
		synctest.Wait()
		f.Executor = NewExecutor(NewTransactor(Config{Host: h, Store: f.store, Cache: c}), &f.catalog, batch.NewPool(h, 2, f.store.Flush))
		defer f.pool.Close()
		defer time.Sleep(time.Minute) // lets every task end
		test(t, f)
		time.Sleep(2 * keyWaitTimeout)
		synctest.Wait()
		require.Empty(t, f.transactor.queues.owners)
		require.Empty(t, f.transactor.queues.lastTurns)
	})
}

func newRequest(name, key string) Request {
	id := uuid.New()
	copy(id[:], binary.BigEndian.AppendUint64(nil, uint64(time.Now().UnixMilli())<<16|0x7000)) // version 7, on the test's clock
	return Request{Function: name, Arguments: fmt.Appendf(nil, "%q", key), ID: id}
}

// growWindow makes the pool admit size mutations at once, as that of a busy server does.
func (f *fixture) growWindow(size int) {
	defer synctest.Wait()
	f.pool.Add(batch.JobFunc(func(w *batch.Worker) {
		for range size {
			w.AcquirePermit().Release(true)
		}
	}))
}

func (f *fixture) requireValue(t *testing.T, request Request, expected string) Reply {
	t.Helper()
	reply, err := f.Execute(request, testTimeout)
	require.NoError(t, err)
	require.Equal(t, expected, string(reply.Value))
	return reply
}

func (f *fixture) requireFailure(t *testing.T, request Request, expected errorcode.Code) {
	t.Helper()
	_, err := f.Execute(request, testTimeout)
	var failure *function.Error
	require.ErrorAs(t, err, &failure)
	require.Equal(t, expected, failure.Code)
}

func TestRetryReturnsTheStoredReply(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		request := newRequest("increment", "a")
		request.Identity = function.Identity{"sub": `"ann"`, "exp": "1"}
		first := f.requireValue(t, request, "1")
		request.Identity = function.Identity{"sub": `"ann"`, "exp": "2"}
		require.Equal(t, first, f.requireValue(t, request, "1"))

		reused := request
		reused.Arguments = []byte(`"b"`)
		f.requireFailure(t, reused, errorcode.InvalidRequest)
		request.Identity = function.Identity{"sub": `"bob"`}
		f.requireValue(t, request, "2")
	})
}

func TestThrownErrorIsRecorded(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.store.Write(kv.Pair{Key: []byte("a"), Value: []byte("claimed")})
		request := newRequest("claim", "a")
		first := f.requireValue(t, request, "")
		require.Equal(t, "taken", first.Thrown.Message)
		f.store.Write(kv.Pair{Key: []byte("a")})
		require.Equal(t, first, f.requireValue(t, request, ""), "the retry would have succeeded")
	})
}

func TestUncontendedMutationNeedsNoFreshStampEvenDuringAStall(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.store.StallSpan(kv.Span{Start: []byte("x"), End: []byte("y")})
		stampCount := f.store.stampCount.Load()
		for index := range 5 {
			f.requireValue(t, newRequest("increment", "a"), strconv.Itoa(index+1))
			time.Sleep(300 * time.Millisecond)
		}
		require.Equal(t, stampCount, f.store.stampCount.Load())
		require.EqualValues(t, 5, f.store.commitCount.Load())
		f.requireFailure(t, newRequest("increment", "x1"), errorcode.Unavailable)
	})
}

func TestStaleCacheIsCaughtByValidation(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.requireValue(t, newRequest("increment", "a"), "1")
		synctest.Wait()
		f.store.PauseFeed()
		f.store.Write(kv.Pair{Key: []byte("a"), Value: []byte("41")})
		f.requireValue(t, newRequest("increment", "a"), "42")
	})
}

func TestConcurrentClaimsHaveOneWinner(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.growWindow(500)
		require.Equal(t, map[string]int{"true": 1, "": 499}, executors{f.Executor}.executeConcurrently(t, "claim", "a"))
		require.LessOrEqual(t, f.store.commitCount.Load(), int64(maxBurstCommitCount))
	})
}

func TestHotCounterCommitsInGroups(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.growWindow(500)
		require.Len(t, executors{f.Executor}.executeConcurrently(t, "increment", "a"), 500)
		require.LessOrEqual(t, f.store.commitCount.Load(), int64(maxBurstCommitCount))
		f.requireValue(t, newRequest("increment", "a"), "501")
	})
}

// The stuck mutations share the key "a" with the bystander, and each needs something else that is unavailable.
func TestStuckOwnersOfAKeyDelayOthersOnlyBriefly(t *testing.T) {
	const stuckCount = 50
	stuckKeys, stuckRecords := kv.Span{Start: []byte("x"), End: []byte("y")}, kv.Span{Start: []byte{kv.RequestPrefix, 0x80}, End: []byte{kv.CatalogPrefix}}
	for name, test := range map[string]struct {
		stalledSpan kv.Span // that the frontier shows
		err         error
	}{
		"a region of keys is down":          {stuckKeys, kv.ErrUnavailable},
		"a region of records is down":       {stuckRecords, kv.ErrUnavailable},
		"a transaction in doubt has a lock": {kv.Span{}, kv.ErrConflict},
		"a leader does not answer":          {kv.Span{}, kv.ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				if test.stalledSpan.Start != nil {
					f.store.StallSpan(test.stalledSpan)
					time.Sleep(2 * keyWaitTimeout)
					f.store.Write(kv.Pair{Key: []byte("other"), Value: []byte("1")})
				}
				f.store.findFailure = func(transaction *kv.Transaction) error {
					if slices.ContainsFunc(transaction.Requests, func(request kv.Request) bool { return request.Hash[0] >= 0x80 }) {
						return test.err
					}
					return nil
				}
				findRequest := func(name string, isStuck bool) (request Request) {
					for identified := (kv.Request{}); request.ID == uuid.Nil || identified.Hash[0] >= 0x80 != isStuck; {
						request = newRequest(name, "a")
						identified, _ = identifyRequest(&request, time.Now())
					}
					return request
				}
				stuckFunction := "incrementAndLog"
				if test.stalledSpan.Overlaps(stuckRecords) {
					stuckFunction = "increment"
				}
				for range stuckCount {
					f.Start(findRequest(stuckFunction, true), testTimeout, func(_ Reply, err error) { assert.Error(t, err) })
				}
				synctest.Wait()
				startTime := time.Now()
				f.requireValue(t, findRequest("increment", false), "1")
				require.Less(t, time.Since(startTime), 3*keyWaitTimeout)
				time.Sleep(2 * testTimeout)
			})
		})
	}
}

func TestWaitersWhoseReadsStallDelayOthersOnlyBriefly(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		program := newProgram()
		program["readAndIncrement"] = &functiontest.Function{IsMutation: true, Body: func(call *function.Call) (function.Outcome, error) {
			_, _ = call.Snapshot.Get([]byte("x")) // an error voids the snapshot
			return program["increment"].Body(call)
		}}
		f.catalog.SetProgram(0, program)
		f.startKeyOwner(t)
		for range 200 {
			f.Start(newRequest("readAndIncrement", "a"), testTimeout, func(_ Reply, err error) { assert.Error(t, err) })
		}
		synctest.Wait()
		f.store.StallSpan(kv.Span{Start: []byte("x"), End: []byte("y")})
		startTime := time.Now()
		f.requireValue(t, newRequest("increment", "a"), "2")
		require.Less(t, time.Since(startTime), 3*keyWaitTimeout)
		time.Sleep(2 * testTimeout)
	})
}

func TestStreamOfRequestsThatCannotCommitDoesNotStarveAGroup(t *testing.T) {
	for _, isExpired := range []bool{false, true} {
		runFixture(t, func(t *testing.T, f *fixture) {
			var earlier []Request
			for index := range 300 {
				earlier = append(earlier, newRequest("increment", "a"))
				f.requireValue(t, earlier[index], strconv.Itoa(index+1))
			}
			time.Sleep(time.Minute)
			floorMillis := uint64(time.Now().UnixMilli())
			f.store.findFailure = func(transaction *kv.Transaction) error {
				if isExpired && slices.ContainsFunc(transaction.Requests, func(request kv.Request) bool { return request.TimeMillis < floorMillis }) {
					return kv.ErrRequestExpired
				}
				return nil
			}
			go func() {
				for _, retry := range earlier {
					f.Start(retry, testTimeout, func(_ Reply, err error) { assert.Equal(t, isExpired, err != nil) })
					time.Sleep(700 * time.Microsecond)
				}
			}()
			for index := range 3 {
				time.Sleep(50 * time.Millisecond)
				startTime := time.Now()
				f.requireValue(t, newRequest("increment", "a"), strconv.Itoa(301+index))
				require.Less(t, time.Since(startTime), 10*time.Millisecond)
			}
			time.Sleep(testTimeout)
		})
	}
}

func TestRepeatedConflictsLeadToAReservation(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.store.interceptCommit = func(_ int64, commit func() (kv.CommitResult, error)) (kv.CommitResult, error) {
			if f.store.reserveCount.Load() == 0 {
				return kv.CommitResult{}, kv.ErrConflict
			}
			return commit()
		}
		f.requireValue(t, newRequest("increment", "a"), "1")
	})
}

func TestUnknownOutcomeIsDecidedByTheRecord(t *testing.T) {
	for _, hasCommitted := range []bool{false, true} {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.store.interceptCommit = func(number int64, commit func() (kv.CommitResult, error)) (result kv.CommitResult, err error) {
				if number > 1 || hasCommitted {
					result, err = commit()
				}
				if number == 1 {
					return kv.CommitResult{}, kv.ErrOutcomeUnknown
				}
				return result, err
			}
			f.requireValue(t, newRequest("increment", "a"), "1")
			f.requireValue(t, newRequest("increment", "a"), "2")
		})
	}
}

func TestUnknownOutcomeIsNeverReportedAsNotCommitted(t *testing.T) {
	for _, laterError := range []error{kv.ErrConflict, kv.ErrUnavailable, kv.ErrOverloaded, kv.ErrInvalid} {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.store.interceptCommit = func(number int64, _ func() (kv.CommitResult, error)) (kv.CommitResult, error) {
				if number == 1 {
					return kv.CommitResult{}, kv.ErrOutcomeUnknown
				}
				return kv.CommitResult{}, laterError
			}
			f.requireFailure(t, newRequest("increment", "a"), errorcode.OutcomeUnknown)
		})
	}
}

// startKeyOwner returns while the commit of an increment of key "a" is in flight, so that later ones form a group.
func (f *fixture) startKeyOwner(t *testing.T) {
	f.Start(newRequest("increment", "a"), testTimeout, func(_ Reply, err error) { assert.NoError(t, err) })
	synctest.Wait()
}

func TestExpiredIDLeavesTheOutcomeOfItsGroupOpen(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.store.interceptCommit = func(number int64, commit func() (kv.CommitResult, error)) (kv.CommitResult, error) {
			if number > 2 {
				return kv.CommitResult{}, kv.ErrOverloaded
			}
			result, err := commit()
			if number == 2 {
				return kv.CommitResult{}, kv.ErrRequestExpired // the answer to a second copy
			}
			return result, err
		}
		old := newRequest("increment", "a")
		time.Sleep(time.Hour)
		f.startKeyOwner(t)
		go f.requireFailure(t, old, errorcode.OutcomeUnknown)
		f.requireFailure(t, newRequest("increment", "a"), errorcode.OutcomeUnknown)
	})
}

func TestGroupWhoseOnlyMemberFailsOnAWrongAssumption(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		program := newProgram()
		program["insert"] = &functiontest.Function{IsMutation: true, Body: func(call *function.Call) (function.Outcome, error) {
			outcome, _ := program["increment"].Body(call) // an error voids the snapshot
			key := append([]byte("row"), outcome.Value...)
			if existing, _ := call.Snapshot.GetBeforeWrite(key); existing == nil && string(key) == "row2" {
				return outcome, function.NewError(errorcode.LimitExceeded, "only a void run gets here")
			}
			outcome.Writes = append(outcome.Writes, kv.Pair{Key: key, Value: []byte("new")})
			return outcome, nil
		}}
		f.catalog.SetProgram(0, program)
		f.store.Write(kv.Pair{Key: []byte("row2"), Value: []byte("existing")})
		f.startKeyOwner(t)
		f.requireValue(t, newRequest("insert", "a"), "2")
	})
}

func TestDeployDuringAMutationRunsTheNewCode(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.catalog.SetProgram(1, functiontest.Program{"increment": newMutation(func(string) (string, string) { return "", "new" })})
		f.store.interceptCommit = func(_ int64, commit func() (kv.CommitResult, error)) (kv.CommitResult, error) {
			assert.NoError(t, f.store.ActivateCatalog(0, 1, 0, testTimeout))
			return commit()
		}
		f.requireValue(t, newRequest("increment", "a"), "new")
	})
}

func TestRetryFindsItsReplyAfterADeployThatRefusesTheCall(t *testing.T) {
	timeOut := func(*function.Call) (function.Outcome, error) {
		return function.Outcome{}, function.NewError(errorcode.FunctionTimeout, "too slow")
	}
	for code, program := range map[errorcode.Code]functiontest.Program{
		errorcode.NotFound:        {},
		errorcode.FunctionTimeout: {"increment": {IsMutation: true, Body: timeOut}},
	} {
		runFixture(t, func(t *testing.T, f *fixture) {
			request := newRequest("increment", "a")
			first := f.requireValue(t, request, "1")
			f.catalog.SetProgram(1, program)
			require.NoError(t, f.store.ActivateCatalog(0, 1, 0, testTimeout))
			require.Equal(t, first, f.requireValue(t, request, "1"))

			request.Arguments = []byte(`"b"`)
			f.requireFailure(t, request, errorcode.InvalidRequest)
			f.requireFailure(t, newRequest("increment", "a"), code)
		})
	}
}

func TestAnonymousCallerCannotReadTheAdminsReply(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		request := newRequest("increment", "a")
		request.IsAdmin = true
		f.requireValue(t, request, "1")
		request.IsAdmin = false
		f.requireValue(t, request, "2")
	})
}

// Storage nodes adopt the stamp of a read and publish it, so it may become the label of a query.
func TestStaleSnapshotNeverPrecedesItsCatalogVersion(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		defer f.store.StallSpan(kv.Span{Start: []byte("x"), End: []byte("y")})()
		time.Sleep(time.Millisecond)
		beforeDeploy, err := f.store.GetFreshStamp(testTimeout)
		require.NoError(t, err)
		require.NoError(t, f.store.ActivateCatalog(0, 1, 0, testTimeout))
		f.catalog.SetProgram(1, newProgram())
		f.store.onRead = func(at kv.Stamp) {
			assert.EqualValues(t, 1, at.CatalogVersion)
			assert.Greater(t, at.Timestamp, beforeDeploy.Timestamp)
		}
		f.requireValue(t, newRequest("increment", "a"), "1")
		require.Positive(t, f.store.readCount.Load())
	})
}

func TestInvalidRequestsCommitNoWrite(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.requireFailure(t, Request{Function: "increment", ID: uuid.New()}, errorcode.InvalidRequest)
		request := newRequest("increment", "a")
		request.ID[0] = 0xff
		f.requireFailure(t, request, errorcode.InvalidRequest)
		require.Zero(t, f.store.commitCount.Load())
		f.store.findFailure = func(transaction *kv.Transaction) error {
			assert.Empty(t, transaction.Writes)
			return nil
		}
		f.requireFailure(t, newRequest("missing", "a"), errorcode.NotFound)
		require.EqualValues(t, 1, f.store.commitCount.Load(), "of the request record")
	})
}

func TestTransactRetriesConflictsAndReturnsTheErrorOfItsBody(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		_, err := f.transactor.Transact(testTimeout, func(snapshot function.Snapshot, _ kv.Stamp) ([]kv.Pair, error) {
			if value, _ := snapshot.Get([]byte("a")); value != nil {
				return nil, assert.AnError
			}
			f.store.Write(kv.Pair{Key: []byte("a"), Value: []byte("1")})
			return []kv.Pair{{Key: []byte("b"), Value: []byte("1")}}, nil
		})
		require.Same(t, assert.AnError, err)
	})
}

func TestTransactSurvivesAConflictThatItsBodyReturns(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		_, err := f.transactor.Transact(time.Second, func(function.Snapshot, kv.Stamp) ([]kv.Pair, error) { return nil, kv.ErrConflict })
		require.ErrorIs(t, err, kv.ErrConflict)
	})
}

func TestInsertsOfScatteredKeysAreCheckedTogether(t *testing.T) {
	const keyCount = 500
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "row%06d", index*7919%keyCount*200) }
	for name, test := range map[string]struct {
		existingIndex int
		scans         bool
		commitCount   int64 // without a scan, only the commit checks the keys
	}{"all absent": {-1, false, 1}, "one exists": {400, false, 2}, "one exists before a scan": {400, true, 1}} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				var rows []kv.Pair
				for index := range 100 * keyCount { // too many for reading ahead
					rows = append(rows, kv.Pair{Key: fmt.Appendf(nil, "row%06d", 2*index+1), Value: []byte("other")})
				}
				if test.existingIndex >= 0 {
					rows = append(rows, kv.Pair{Key: formatKey(test.existingIndex), Value: []byte("existing")})
				}
				f.store.Write(rows...)
				var foundIndexes []int // by run
				_, err := f.transactor.Transact(testTimeout, func(snapshot function.Snapshot, _ kv.Stamp) (writes []kv.Pair, _ error) {
					foundIndex := -1
					for index := range keyCount {
						value, err := snapshot.GetBeforeWrite(formatKey(index))
						require.NoError(t, err)
						if value != nil {
							foundIndex = index
						}
						writes = append(writes, kv.Pair{Key: formatKey(index), Value: []byte("new")})
					}
					if foundIndexes = append(foundIndexes, foundIndex); test.scans {
						err := snapshot.Scan(kv.Span{Start: []byte("a"), End: []byte("b")}, false, 0, func(_, _ []byte) bool { return true })
						require.Equal(t, foundIndex != test.existingIndex, err != nil)
					}
					slices.SortFunc(writes, func(a, b kv.Pair) int { return bytes.Compare(a.Key, b.Key) })
					return writes, nil
				})
				require.NoError(t, err)
				require.Equal(t, slices.Compact([]int{-1, test.existingIndex}), foundIndexes)
				require.Equal(t, test.commitCount, f.store.commitCount.Load())
				require.Less(t, f.store.readCount.Load(), int64(keyCount/10))
			})
		})
	}
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add((&record{value: []byte("1")}).encode())
	f.Add((&record{failure: function.NewError(errorcode.FunctionError, "thrown")}).encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, err := decodeRecord(encoded)
		if err != nil {
			return
		}
		again, err := decodeRecord(decoded.encode())
		require.NoError(t, err)
		require.Equal(t, decoded.encode(), again.encode())
	})
}

// An earlier attempt with the same request id may have committed.
func TestRetryableErrorSpeaksOnlyOfItsAttempt(t *testing.T) {
	for _, err := range []error{kv.ErrConflict, kv.ErrTimeUnconfirmed, kv.ErrOverloaded, kv.ErrUnavailable} {
		require.Contains(t, toFailure(err).Message, "this attempt did not commit")
	}
}
