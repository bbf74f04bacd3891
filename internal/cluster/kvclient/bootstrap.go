package kvclient

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// ErrAlreadyInitialized is returned by Bootstrap if a seed belongs to a cluster.
var ErrAlreadyInitialized = errors.New("the cluster is already initialized")

// Bootstrap creates a cluster on the first seed, which the other nodes then join. Every seed must
// answer first: one that is down might belong to a cluster already. The new cluster serves requests
// once it has replicationFactor nodes.
//
// Concurrent calls create one cluster. Each node keeps the first founder that is proposed to it, and a founder needs every seed,
// and a majority of the first seed's own join addresses, since two calls may have no seed in common.
func (a *admin) Bootstrap(replicationFactor uint32, timeout time.Duration) error {
	operation := a.beginOperation(timeout)
	defer operation.end()
	var addresses, joinAddresses []string // advertised ones, since a seed such as localhost depends on the caller
	for _, seed := range a.router.seeds {
		info, err := operation.queryEmptyNode(seed, "")
		if err != nil {
			return err
		}
		addresses = append(addresses, cmp.Or(info.AdvertisedAddress, seed))
		if len(addresses) == 1 {
			joinAddresses = info.JoinAddresses
		}
	}
	majority, err := operation.findAnsweringMajority(joinAddresses)
	if err != nil {
		return err
	}
	founder := addresses[0]
	// In one order, so that a later call meets the founder of an earlier one before it has proposed its own.
	for index, address := range slices.Compact(slices.Sorted(slices.Values(append(addresses, majority...)))) {
		info, err := operation.queryEmptyNode(address, founder)
		if err != nil {
			return err
		}
		kept := cmp.Or(info.FounderAddress, founder)
		if index > 0 && kept != founder {
			return fmt.Errorf("another initialization has reserved storage node %s for a cluster on %s; if that one failed, restart the nodes", address, kept)
		}
		founder = kept
	}
	bootstrap := &wire.Message_Bootstrap{Bootstrap: &wire.Bootstrap{ReplicationFactor: replicationFactor}}
	_, err = operation.callNode(founder, &wire.Message{Body: bootstrap})
	if errors.Is(err, kv.ErrInvalid) {
		// The node also refuses a repeated copy of the request that it has carried out.
		if info, queryErr := operation.queryEmptyNode(founder, ""); info.GetClusterId() != 0 && info.ReplicationFactor == replicationFactor {
			return nil
		} else if queryErr != nil {
			return queryErr
		}
	}
	return err
}

// queryEmptyNode proposes founder, unless that is empty. It returns the node's answer also with ErrAlreadyInitialized.
func (o *operation) queryEmptyNode(address, founder string) (*wire.ClusterInfo, error) {
	query := newClusterInfoQuery()
	query.GetClusterInfoRequest().FounderAddress = founder
	answer, err := o.callNode(address, query)
	if err != nil {
		return nil, fmt.Errorf("storage node %s did not answer: %w", address, err)
	}
	info := cmp.Or(answer.GetClusterInfo(), &wire.ClusterInfo{})
	if info.ClusterId != 0 {
		err = fmt.Errorf("%w: %s is in cluster %016x", ErrAlreadyInitialized, address, info.ClusterId)
	}
	return info, err
}

// findAnsweringMajority returns over half of joinAddresses, if there are any.
func (o *operation) findAnsweringMajority(joinAddresses []string) ([]string, error) {
	defer o.forgetRequests()
	probes := map[string]*request{}
	for _, address := range joinAddresses {
		probes[address] = o.newRequest(newClusterInfoQuery())
	}
	for {
		var answering []string
		for _, address := range slices.Sorted(maps.Keys(probes)) {
			if answer := probes[address].answer; answer != nil {
				answering = append(answering, cmp.Or(answer.GetClusterInfo().GetAdvertisedAddress(), address))
			} else {
				o.queueMessage(address, probes[address].message)
			}
		}
		if len(probes) == 0 || 2*len(answering) > len(probes) {
			return answering, nil
		}
		if !o.sleepUntil(o.getRetryTime()) {
			return nil, fmt.Errorf("%w after %v: most of the nodes in the --join of %s must run, but only %q of %q answered",
				kv.ErrUnavailable, o.timeout, o.router.seeds[0], answering, joinAddresses)
		}
	}
}
