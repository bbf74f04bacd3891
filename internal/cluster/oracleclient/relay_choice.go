package oracleclient

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// A working relay answers within relayDelayFactor round trips to the oracle: its own, and the wait for its previous batch.
	relayDelayFactor = 4
	maxRelayTimeout  = relayDelayFactor * resendInterval
)

// ListRelays returns the addresses of the storage nodes that merge timestamp requests: the first info.RelayCount active
// stores other than the oracle's leader. Its other voters come last, since they already answer every relay.
func ListRelays(info *wire.ClusterInfo) (addresses []string) {
	for _, isVoter := range []bool{false, true} {
		for _, store := range info.GetStores() {
			if len(addresses) == int(info.RelayCount) {
				return addresses
			}
			if store.State == wire.StoreRecord_ACTIVE && store.Address != info.SystemLeaderAddress && info.SystemRegion.HasVoter(store.Id) == isVoter {
				addresses = append(addresses, store.Address)
			}
		}
	}
	return addresses
}

// listIntentRelays returns the relays that also serve the intent log. Each costs the oracle a copy of the log, and there are
// fewer servers than stores, so these are half of the relays, but at least two.
func listIntentRelays(info *wire.ClusterInfo) []string {
	addresses := ListRelays(info)
	return addresses[:min(len(addresses), max(len(addresses)/2, 2))]
}

// relayChoice is the relay that one process uses. It changes only when that relay fails or is no longer listed, so slow
// relays lose their requesters to the others. Its zero value has no relay.
type relayChoice struct {
	addresses []string
	address   string // empty if requests go to the oracle itself
}

// setRelays keeps the current relay if addresses has it, and otherwise chooses one by random, which must differ among processes.
func (r *relayChoice) setRelays(addresses []string, random func() uint64) {
	r.addresses = addresses
	if len(addresses) == 0 {
		r.address = ""
	} else if !slices.Contains(addresses, r.address) {
		r.address = addresses[random()%uint64(len(addresses))]
	}
}

// avoid chooses another relay by random, if failedAddress is the current relay and not the only one.
func (r *relayChoice) avoid(failedAddress string, random uint64) {
	if count := uint64(len(r.addresses)); failedAddress == r.address && count > 1 {
		r.address = r.addresses[(uint64(slices.Index(r.addresses, r.address))+1+random%(count-1))%count]
	}
}

// assessRelay follows the completion of a batch. The duration of a retry at the oracle tells a failed relay from a slow oracle
// or network. If the latter made requesters retry and change their relays, that traffic would prolong an overload.
func (c *Client) assessRelay(sent *batch, now time.Duration) {
	if sent.silentRelayAddress == "" {
		c.relayTimeout = max(c.relayTimeout-c.relayTimeout/64, resendInterval)
		return
	}
	expectedTime := min(relayDelayFactor*(now-sent.retryTime), maxRelayTimeout)
	if !sent.answer.IsRelayed && expectedTime <= c.relayTimeout {
		c.relay.avoid(sent.silentRelayAddress, sent.requestID)
	}
	c.relayTimeout = max(c.relayTimeout, expectedTime)
}
