package action_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/keyspace"
	"github.com/readset/readset/internal/server/servertest"
)

// partitionedStore commits nothing while isPartitioned is set, so its server looks dead to the others.
type partitionedStore struct {
	kv.Store
	isPartitioned atomic.Bool
	// The first transaction that writes a key with triggerPrefix starts the partition, unless that is nil.
	triggerPrefix  []byte
	commitsTrigger bool
	hasTriggered   atomic.Bool
}

func (s *partitionedStore) StartCommit(transaction *kv.Transaction, timeout time.Duration, done func(kv.CommitResult, error)) {
	isTrigger := s.triggerPrefix != nil && slices.ContainsFunc(transaction.Writes, func(write kv.Pair) bool { return bytes.HasPrefix(write.Key, s.triggerPrefix) }) &&
		s.hasTriggered.CompareAndSwap(false, true)
	if isTrigger {
		s.isPartitioned.Store(true)
	}
	if s.isPartitioned.Load() && (!isTrigger || !s.commitsTrigger) {
		done(kv.CommitResult{}, kv.ErrUnavailable)
		return
	}
	s.Store.StartCommit(transaction, timeout, done)
}

// forwardingFixture has an action on sender that waits for firstRequest, and whose calls only taker can make.
type forwardingFixture struct {
	sender, taker           *fixture
	senderStore, takerStore *partitionedStore
	mock                    *mockService
	firstRequest            *receivedRequest
	answers                 chan string
}

func startForwardingFixture(t *testing.T, name string, takerStore *partitionedStore) *forwardingFixture {
	config := servertest.NewConfig()
	f := &forwardingFixture{senderStore: &partitionedStore{Store: config.Store}, takerStore: takerStore, mock: startMockService(t), answers: make(chan string, 1)}
	takerStore.Store, config.Store = config.Store, f.senderStore
	f.sender = startServer(t, newBillingConfig(t, config, "1"))
	go func() { f.answers <- postAction(f.sender.server.GetURL(), name, f.mock.url) }()
	f.firstRequest = f.mock.receive()
	f.sender.config.Store = takerStore
	f.taker = f.sender.upgradeGoApp()
	return f
}

// postAction returns the body of the answer, or the text of a transport error, which a shutdown may cause.
func postAction(serverURL, name, mockURL string) string {
	body := fmt.Sprintf(`{"function": %q, "args": {"url": %q}, "requestId": %q}`, name, mockURL, protocol.NewRequestID())
	response, err := http.Post(serverURL+protocol.ActionPath, "application/json", strings.NewReader(body))
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return string(text)
}

// replaceTaker starts another server of the new version once the partition of the taker has begun.
func (f *forwardingFixture) replaceTaker() *fixture {
	f.taker.waitUntil(f.takerStore.isPartitioned.Load)
	config := f.taker.config
	config.Store = f.takerStore.Store
	return startServer(f.taker.T, config)
}

// startNestedAction returns the request of the action that billing:postTwice calls.
func (f *forwardingFixture) startNestedAction() *receivedRequest {
	f.firstRequest.status <- http.StatusOK
	return f.mock.receive()
}

func TestForwardedMutationCommitsOnceWhenItsServerIsLost(t *testing.T) {
	t.Parallel()
	for name, store := range map[string]*partitionedStore{
		"before the commit": {triggerPrefix: keyspace.ClusterState.NewKey('f', 'c'), commitsTrigger: true},
		"after the commit":  {triggerPrefix: keyspace.ClusterState.NewKey('f', 'r')},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startForwardingFixture(t, "billing:charge", store)
			f.firstRequest.status <- http.StatusOK
			replacement := f.replaceTaker()
			require.Contains(t, receive(t, f.answers), `"value":1`)
			store.isPartitioned.Store(false)
			f.taker.stop() // waits for its call
			require.Contains(t, replacement.countCharges(), `"value":1`)
		})
	}
}

func TestLostMutationThatNoServerTakesAgainMayHaveHadEffects(t *testing.T) {
	t.Parallel()
	f := startForwardingFixture(t, "billing:charge", &partitionedStore{triggerPrefix: keyspace.ClusterState.NewKey('f', 'r')})
	f.firstRequest.status <- http.StatusOK
	require.Contains(t, receive(t, f.answers), "may have had effects")
	f.takerStore.isPartitioned.Store(false)
}

func TestForwardedActionFailsAndIsNotRepeatedWhenItsServerIsLost(t *testing.T) {
	t.Parallel()
	f := startForwardingFixture(t, "billing:postTwice", &partitionedStore{})
	nested := f.startNestedAction()
	f.takerStore.isPartitioned.Store(true)
	f.replaceTaker()
	require.Contains(t, receive(t, f.answers), "may have had effects")
	receive(t, nested.abandoned)
	require.Empty(t, f.mock.requests)
	f.takerStore.isPartitioned.Store(false)
}

func TestForwardedActionEndsWithItsCaller(t *testing.T) {
	t.Parallel()
	f := startForwardingFixture(t, "billing:abandonCall", &partitionedStore{})
	f.firstRequest.status <- http.StatusOK
	own, nested := f.mock.receive(), f.mock.receive()
	if own.path == nestedPath {
		own, nested = nested, own
	}
	own.status <- http.StatusOK
	require.Contains(t, receive(t, f.answers), `"value":"hello anonymous"`)
	receive(t, nested.abandoned)
}

func TestForwardedActionEndsWhenTheServerOfItsCallerIsLost(t *testing.T) {
	t.Parallel()
	f := startForwardingFixture(t, "billing:postTwice", &partitionedStore{})
	nested := f.startNestedAction()
	f.senderStore.isPartitioned.Store(true)
	receive(t, nested.abandoned)
	f.senderStore.isPartitioned.Store(false)
	require.Contains(t, receive(t, f.answers), "may have had effects")
}

func TestForwardedActionOutlastsItsRenewalLimitAndAnOutageOfStorage(t *testing.T) {
	t.Parallel()
	for name, hasOutage := range map[string]bool{"no fault": false, "outage": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startForwardingFixture(t, "billing:postTwice", &partitionedStore{})
			nested := f.startNestedAction()
			f.senderStore.isPartitioned.Store(hasOutage)
			f.takerStore.isPartitioned.Store(hasOutage)
			time.Sleep(12 * time.Second) // above the 10 renewals after which a server gives up
			f.senderStore.isPartitioned.Store(false)
			f.takerStore.isPartitioned.Store(false)
			nested.status <- http.StatusOK
			require.Contains(t, receive(t, f.answers), `"value":"200 OK"`)
		})
	}
}

func TestCallOfAnActionThatHasEndedIsWithdrawn(t *testing.T) {
	t.Parallel()
	f := startForwardingFixture(t, "billing:abandonCall", &partitionedStore{})
	f.taker.stop()
	f.firstRequest.status <- http.StatusOK
	f.sender.waitUntil(func() bool { return len(f.sender.readForwardingKeys()) > 0 })
	f.mock.receive().status <- http.StatusOK
	receive(t, f.answers)
	f.sender.waitUntil(func() bool { return len(f.sender.readForwardingKeys()) == 0 })
}

func TestShutdownWithdrawsTheCallOfAnInterruptedAction(t *testing.T) {
	t.Parallel()
	f := startForwardingFixture(t, "billing:charge", &partitionedStore{})
	f.taker.stop()
	f.firstRequest.status <- http.StatusOK
	f.sender.waitUntil(func() bool { return len(f.sender.readForwardingKeys()) > 0 })
	f.sender.stop()
	require.Empty(t, f.sender.readForwardingKeys())
}
