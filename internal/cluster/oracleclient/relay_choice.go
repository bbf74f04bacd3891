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
	// failedRelayRetention is how long a process does without the relays that have failed it. While all are down, each costs a timeout so often.
	failedRelayRetention = 10 * time.Second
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
	address   string // empty if a relay has to be chosen
	// failedAddresses are not chosen before retryTime.
	failedAddresses []string
	retryTime       time.Duration
}

func (r *relayChoice) setRelays(addresses []string) {
	if r.addresses = addresses; !slices.Contains(addresses, r.address) {
		r.address = ""
	}
}

// getAddress returns an empty address if there is no relay or all have failed, so that requests go to the oracle itself.
// random must differ among processes.
func (r *relayChoice) getAddress(random uint64, now time.Duration) string {
	if r.address != "" || len(r.addresses) == 0 {
		return r.address
	}
	if now >= r.retryTime {
		r.failedAddresses = nil
	}
	candidates := slices.DeleteFunc(slices.Clone(r.addresses), func(address string) bool { return slices.Contains(r.failedAddresses, address) })
	if len(candidates) > 0 {
		r.address = candidates[random%uint64(len(candidates))]
	}
	return r.address
}

// avoid ends the use of failedAddress, if that is the current relay.
func (r *relayChoice) avoid(failedAddress string, now time.Duration) {
	if failedAddress == "" || failedAddress != r.address {
		return
	}
	if now >= r.retryTime {
		r.failedAddresses = nil
	}
	r.address, r.failedAddresses, r.retryTime = "", append(r.failedAddresses, failedAddress), now+failedRelayRetention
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
		c.relay.avoid(sent.silentRelayAddress, now)
	}
	c.relayTimeout = max(c.relayTimeout, expectedTime)
}
