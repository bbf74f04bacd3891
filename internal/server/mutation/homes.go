package mutation

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
)

// homeRuleCache holds the home rules of one catalog version.
type homeRuleCache struct {
	rules          atomic.Pointer[protocol.HomeRules]
	catalogVersion atomic.Uint64
	isLoading      atomic.Bool
}

// GetHomeRules returns the rules to publish, or nil if there never were any. The pointer changes only with the rules. It does
// not block, and so may return the rules of an earlier deploy.
func (e *Executor) GetHomeRules() *protocol.HomeRules {
	t, homes := e.transactor, &e.homes
	if at := t.store.GetNewestStamp(); at.CatalogVersion != homes.catalogVersion.Load() && t.allowsHomes() && !homes.isLoading.Swap(true) {
		t.host.Go(func() { e.loadHomeRules(at) })
	}
	return homes.rules.Load()
}

func (e *Executor) loadHomeRules(at kv.Stamp) {
	defer e.homes.isLoading.Store(false)
	program, err := e.catalog.GetProgram(at)
	if err != nil {
		return // the next call of GetHomeRules tries again
	}
	rules, previous := protocol.HomeRules{}, protocol.HomeRules{}
	if lister, isLister := program.(function.HomeRuleLister); isLister {
		rules = lister.ListHomeRules()
	}
	if published := e.homes.rules.Load(); published != nil {
		previous = *published
	}
	if !maps.EqualFunc(rules, previous, func(a, b protocol.HomeRule) bool {
		return a.Prefix == b.Prefix && slices.Equal(a.Arguments, b.Arguments)
	}) {
		e.homes.rules.Store(&rules)
	}
	e.homes.catalogVersion.Store(at.CatalogVersion)
}

// allowsHomes reports whether every server parses ids with a home, and every store reports homes to a backup.
func (t *Transactor) allowsHomes() bool {
	return t.store.GetClusterVersion() >= clusterversion.RequestHomes
}

// checkHome accepts an empty home.
func (t *Transactor) checkHome(home []byte) error {
	switch {
	case len(home) == 0:
	case !kv.IsRequestHome(home):
		return function.NewError(errorcode.InvalidRequest, "the home in requestId, %x, must start with %02x", home, kv.TablePrefix)
	case !t.allowsHomes():
		return function.NewError(errorcode.Unavailable, "a requestId with a home needs cluster version %d, which this server has not seen yet", clusterversion.RequestHomes)
	}
	return nil
}
