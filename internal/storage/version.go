package storage

import (
	"cmp"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/storage/system"
)

// versionGuard is the store's part in a rise of the cluster version. Only the member's handler uses it.
type versionGuard struct {
	identity    *peer.Identity
	connections Connections // or nil
	maxVersion  clusterversion.Version
}

func newVersionGuard(config Config, identity *peer.Identity) versionGuard {
	g := versionGuard{identity, config.Connections, cmp.Or(config.MaxClusterVersion, clusterversion.Latest)}
	g.refuseOlderProcesses()
	return g
}

// refuseOlderProcesses applies the version that the disk requires to the connections.
func (g *versionGuard) refuseOlderProcesses() {
	if g.connections != nil {
		g.connections.RequireVersion(g.identity.GetRequiredVersion())
	}
}

func (g *versionGuard) getVersions() system.StoreVersions {
	versions := system.StoreVersions{Required: g.identity.GetRequiredVersion(), Limit: clusterversion.Process{MaxVersion: g.maxVersion}}
	if g.connections != nil {
		if older := g.connections.FindOlderProcess(); older != nil && older.MaxVersion < g.maxVersion {
			versions.Limit = *older
		}
	}
	return versions
}
