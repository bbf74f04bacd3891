package oracleload

import (
	"context"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/oracleclient"
	"github.com/readset/readset/internal/cluster/transport"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/tools/bench/checker"
)

// IntentSource emulates the rest of a larger cluster beside a running cluster. It asks for the timestamps of commits that never
// happen, so that servers get their intents while storage nodes do no work for them.
type IntentSource struct {
	Info    *wire.ClusterInfo
	Network transport.Options
	NewKey  func() []byte // the one key of a commit
}

// OfferCommits returns the number of commits that got a timestamp within duration, and the time that each waited for it.
func (s *IntentSource) OfferCommits(ctx context.Context, commitsPerSecond float64, duration time.Duration) (int, checker.Distribution, error) {
	store, err := startProcess(host.NewSystem(), s.Info, s.Network)
	if err != nil {
		return 0, checker.Distribution{}, err
	}
	defer store.mesh.Close()
	loadContext, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	go tickProcesses(loadContext, store)
	g := &generator{stores: []*process{store}, commitsPerSecond: commitsPerSecond, participantCount: 1, accepted: &oracleclient.Clock{}}
	g.newSpans = func() kv.PackedSpans { return kv.PackedSpans(nil).Append(kv.Span{Start: s.NewKey()}) }
	g.run(loadContext)
	commitCount, latency := g.takeFigures()
	return commitCount, latency, ctx.Err()
}
