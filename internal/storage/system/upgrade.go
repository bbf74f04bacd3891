package system

import (
	"fmt"
	"time"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/wire"
)

// upgradeDelay is how long nothing may block a cluster version before the stores require it. It exceeds the time that a
// running process needs to reconnect, so that the restart of a storage node does not lock out an older server. Safety
// does not depend on it.
const upgradeDelay = 5 * time.Second

// StoreVersions is what a store reports about the cluster version.
type StoreVersions struct {
	// Required is the version that the store's disk and its connections require.
	Required clusterversion.Version
	// Limit is the connected process that allows the fewest versions. Its Address is empty if that is the store itself.
	Limit clusterversion.Process
}

// upgradeState is the directory's progress toward clusterversion.Latest.
type upgradeState struct {
	blocker        string        // for wire.Status
	serverDeadline time.Duration // until which a subscription server counts as connected
	// All processes have supported supportedVersion since supportTime.
	supportedVersion clusterversion.Version
	supportTime      time.Duration
}

// ObserveServer records that a subscription server follows the oracle.
func (d *Directory) ObserveServer(now time.Duration) { d.upgrade.serverDeadline = now + reportTimeout }

// continueUpgrade proposes the next of the two steps that package clusterversion describes, if it is due.
func (d *Directory) continueUpgrade() {
	u, activeVersion := &d.upgrade, d.Info.GetClusterVersion()
	if activeVersion >= clusterversion.Latest {
		u.blocker = ""
		return
	}
	if requiredVersion := clusterversion.Decode(d.Info.RequiredVersion); requiredVersion > activeVersion {
		for _, store := range d.listUpgradeMembers() {
			if d.reports[store.Id].GetRequiredVersion() < uint32(requiredVersion) {
				u.blocker = fmt.Sprintf("storage node %s has not confirmed version %d; start it with the new binary, or decommission it", store.Address, requiredVersion)
				return
			}
		}
		d.sendSystemRequest(&wire.SystemRequest{Change: &wire.SystemRequest_ActivateVersion{ActivateVersion: uint32(requiredVersion)}})
		return
	}
	version, blocker := d.findSupportedVersion()
	u.blocker = blocker
	if version != u.supportedVersion {
		u.supportedVersion, u.supportTime = version, d.now
	}
	if version > activeVersion && d.now-u.supportTime >= upgradeDelay {
		d.sendSystemRequest(&wire.SystemRequest{Change: &wire.SystemRequest_RequireVersion{RequireVersion: uint32(version)}})
	}
}

// findSupportedVersion returns the highest version that all processes allow, and why it is not clusterversion.Latest.
func (d *Directory) findSupportedVersion() (version clusterversion.Version, blocker string) {
	version = clusterversion.Latest
	for _, store := range d.listUpgradeMembers() {
		report := d.reports[store.Id]
		if report.StoreReport == nil || d.getSilence(store.Id) > reportTimeout {
			return clusterversion.Initial, fmt.Sprintf("storage node %s is silent; start it, or decommission it", store.Address)
		}
		switch maxVersion := clusterversion.Decode(report.MaxVersion); {
		case maxVersion >= version:
		case report.OlderProcessAddress == "":
			version, blocker = maxVersion, fmt.Sprintf("storage node %s allows only version %d; upgrade it, or remove its --max-cluster-version", store.Address, maxVersion)
		default:
			version, blocker = maxVersion, fmt.Sprintf("the process at %s supports only version %d; upgrade or stop it", report.OlderProcessAddress, maxVersion)
		}
	}
	// While all servers are down, nothing shows that the operator has a binary with which they could return.
	if d.now >= d.upgrade.serverDeadline && version > d.Info.GetClusterVersion() {
		return clusterversion.Initial, "no subscription server is connected; start one with the new binary"
	}
	return version, blocker
}

// listUpgradeMembers returns the stores that an upgrade waits for. It omits a silent store that is replaced or being
// decommissioned: the other stores refuse it if it returns with an older binary.
func (d *Directory) listUpgradeMembers() (members []*wire.StoreRecord) {
	for _, store := range d.Info.Stores {
		isLeaving := store.State == wire.StoreRecord_DECOMMISSIONING || store.State == wire.StoreRecord_REPLACED
		if !isLeaving || d.getSilence(store.Id) <= reportTimeout {
			members = append(members, store)
		}
	}
	return members
}
