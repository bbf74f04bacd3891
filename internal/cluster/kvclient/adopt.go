package kvclient

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/wire"
)

// adoptionCheckTime is how long the stores of an adoption get to expose an outdated one among them, before any is declared
// to be current.
const adoptionCheckTime = 2 * time.Second

// AdoptStores tells the stores at the seeds each other's addresses. It returns their states once each has been checked by
// its peers, and is registered at its address. With isAssumedCurrent, a store that no peer finds outdated stops waiting
// for the missing peers.
func (a *admin) AdoptStores(isAssumedCurrent bool, timeout time.Duration) ([]*wire.AdoptionState, error) {
	operation := a.beginOperation(timeout)
	defer operation.end()
	request := &wire.AdoptStore{}
	var firstAnswerTime time.Duration
	var obstacle error
	for {
		states, err := operation.sendAdoption(request)
		if err != nil {
			return nil, cmp.Or(obstacle, err)
		}
		if err := checkOneCluster(states); err != nil {
			return nil, err
		}
		obstacle = findAdoptionObstacles(states)
		if obstacle == nil {
			return states, nil
		}
		request, firstAnswerTime = &wire.AdoptStore{}, cmp.Or(firstAnswerTime, operation.now)
		for _, state := range states {
			request.Stores = append(request.Stores, state.Store)
			if isAssumedCurrent && operation.now >= firstAnswerTime+adoptionCheckTime {
				request.CurrentBootIds = append(request.CurrentBootIds, state.BootId)
			}
		}
		if !operation.sleepUntil(operation.now + adminRetryInterval) {
			return nil, obstacle
		}
	}
}

// sendAdoption returns the answers of the seeds that are not empty.
func (o *operation) sendAdoption(request *wire.AdoptStore) (states []*wire.AdoptionState, _ error) {
	for _, seed := range slices.Compact(slices.Sorted(slices.Values(o.router.seeds))) {
		answer, err := o.callNode(seed, &wire.Message{Body: &wire.Message_AdoptStore{AdoptStore: request}})
		if err != nil {
			return nil, err
		}
		if state := answer.GetAdoptionState(); state.GetClusterId() != 0 && state.Store != nil {
			states = append(states, state)
		}
	}
	return states, nil
}

func checkOneCluster(states []*wire.AdoptionState) error {
	if len(states) == 0 {
		return errors.New("none of the nodes has the store of a cluster")
	}
	addresses := map[uint64]string{} // by store id
	for _, state := range states {
		if first := states[0]; state.ClusterId != first.ClusterId {
			return fmt.Errorf("%s is in cluster %016x, but %s is in cluster %016x", first.Store.Address, first.ClusterId, state.Store.Address, state.ClusterId)
		}
		if other := addresses[state.Store.StoreId]; other != "" && other != state.Store.Address {
			return fmt.Errorf("%s and %s both have store %016x; stop one of them", other, state.Store.Address, state.Store.StoreId)
		}
		addresses[state.Store.StoreId] = state.Store.Address
	}
	return nil
}

// findAdoptionObstacles returns one error for each store that does not serve yet.
func findAdoptionObstacles(states []*wire.AdoptionState) error {
	var obstacles []error
	for _, state := range states {
		switch address := state.Store.Address; {
		case state.IsOutdated:
			obstacles = append(obstacles, fmt.Errorf("the store at %s lacks writes that it has acknowledged; it is replaced once the other stores serve", address))
		case state.IsWaitingCopy && len(state.MissingAddresses) > 0:
			obstacles = append(obstacles, fmt.Errorf("the store at %s waits for the stores that were at %q; start them and add them to --join, "+
				"or pass --assume-current if no other instance of this store has run since it was copied or moved", address, state.MissingAddresses))
		case state.IsWaitingCopy:
			obstacles = append(obstacles, fmt.Errorf("the store at %s has replicas that have not caught up with a leader", address))
		case !state.IsRegistered:
			obstacles = append(obstacles, fmt.Errorf("the store at %s is not registered at that address, which needs a majority of the system region", address))
		}
	}
	return errors.Join(obstacles...)
}
