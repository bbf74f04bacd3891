// Package catalogtest runs the functions of a catalog without a scheduler or a network, for tests.
package catalogtest

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/mutation"
)

// Timeout bounds whatever a test waits for.
const Timeout = 60 * time.Second

// Node is the part of a subscription server that loads and runs functions.
type Node struct {
	*catalog.Catalog
	Cache *cache.Cache
	// Identity is the caller of Call.
	Identity function.Identity
}

// Start runs a node until the test ends. It sets the Transactor and the Logger of config.
func Start(t testing.TB, config catalog.Config) *Node {
	system := host.NewSystem()
	node := &Node{Cache: cache.New(cache.Config{Host: system, Store: config.Store})}
	config.Transactor = mutation.NewTransactor(mutation.Config{Host: system, Store: config.Store, Cache: node.Cache})
	config.Logger = slog.New(slog.DiscardHandler)
	node.Catalog = catalog.New(config)
	node.Cache.SetCatalog(node.Catalog)
	t.Cleanup(node.Cache.Close)
	t.Cleanup(node.Close)
	return node
}

// StartApp is Start for a node whose Go app is current.
func StartApp(t testing.TB, store kv.Store, app interface {
	Build() (*catalog.GoApp, error)
},
) *Node {
	goApp, err := app.Build()
	require.NoError(t, err)
	node := Start(t, catalog.Config{Store: store, GoApp: goApp})
	require.NoError(t, node.DeployGoApp(t.Context(), false))
	return node
}

// DeployGoApp deploys the node's own Go version.
func (n *Node) DeployGoApp(ctx context.Context, allowsBreakingChanges bool) error {
	version, err := n.GoApp.GetFullVersion()
	if err == nil {
		_, err = n.DeployGoVersion(ctx, version, catalog.DeployOptions{AllowsBreakingChanges: allowsBreakingChanges})
	}
	return err
}

// WaitForFeed returns once the cache has applied every earlier commit.
func (n *Node) WaitForFeed(t testing.TB) {
	at, err := n.Store.GetFreshStamp(Timeout)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		return n.Cache.GetFrontier().GetMinimum() >= at.Timestamp
	}, Timeout, time.Millisecond)
}

// Find returns the current function called name, and the stamp at which it is.
func (n *Node) Find(name string) (function.Function, kv.Stamp, error) {
	at, err := n.Store.GetFreshStamp(Timeout)
	if err != nil {
		return nil, at, err
	}
	program, err := n.GetProgram(at)
	if err != nil {
		return nil, at, err
	}
	callee, err := program.FindFunction(name)
	return callee, at, err
}

// Call runs a query or a mutation as the admin, and returns its JSON result or what it threw.
func (n *Node) Call(name, arguments string) (string, error) {
	callee, at, err := n.Find(name)
	if err != nil {
		return "", err
	}
	var outcome function.Outcome
	if callee.Kind().Has(function.Writes) {
		request := mutation.Request{Function: name, Arguments: []byte(arguments), Identity: n.Identity, IsAdmin: true, ID: newRequestID()}
		var reply mutation.Reply
		pool := batch.NewPool(host.NewSystem(), 1, n.Store.Flush)
		defer pool.Close()
		reply, err = mutation.NewExecutor(n.Transactor, n.Catalog, pool).Execute(request, Timeout)
		outcome.Value, outcome.Thrown = reply.Value, reply.Thrown
	} else {
		err = n.Cache.View(at, Timeout, func(snapshot function.Snapshot) error {
			canonical, err := callee.CanonicalizeArguments([]byte(arguments))
			if err == nil {
				outcome, err = callee.Run(&function.Call{Arguments: canonical, Identity: n.Identity, Snapshot: snapshot})
			}
			return err
		})
	}
	if outcome.Thrown != nil {
		err = errors.Join(err, outcome.Thrown)
	}
	return string(outcome.Value), err
}

// newRequestID is dated by time.Now, which may be virtual. The times of uuid.NewV7 never fall within a process.
func newRequestID() uuid.UUID {
	id := uuid.Must(uuid.NewV7())
	copy(id[:6], binary.BigEndian.AppendUint64(nil, uint64(time.Now().UnixMilli()))[2:])
	return id
}

// MustCall is Call that fails the test on an error.
func (n *Node) MustCall(t testing.TB, name, arguments string) string {
	t.Helper()
	result, err := n.Call(name, arguments)
	require.NoError(t, err)
	return result
}
