package workload

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// UserCount is the number of users, and by default of sockets, in a district.
const UserCount = TruckCount + DispatcherCount

// MeanSubscriptionLifetime is the mean of the exponential time after which a subscription is replaced.
const MeanSubscriptionLifetime = 300 * time.Second

// DispatcherRole is the role that may read any driver's queries.
const DispatcherRole = "dispatcher"

// Identity is the claims of a user's token.
type Identity struct {
	Subject, Role string
}

// User is one socket with its initial subscriptions.
type User struct {
	Identity Identity
	Queries  []Query
	DepotID  string // of a driver's first load board
}

// ListUsers returns the district's users on socketCount sockets. User i, or i modulo socketCount, is
// the driver of truck i. Users who share a socket have the identity of a dispatcher and name the
// driver in their arguments, so the number of distinct queries does not depend on socketCount.
func (d District) ListUsers(socketCount int) []User {
	random := d.newRandom(userStream, 0, 0)
	hubBoard := d.fleet.GetDistrict(HubDistrict).makeQuery(LoadBoard, 0)
	users := make([]User, UserCount)
	for index := range users {
		users[index].Identity = d.makeDispatcher(index)
	}
	for truck := range TruckCount {
		driver, dispatcher := &users[truck], &users[TruckCount+truck%DispatcherCount]
		driver.Identity = Identity{Subject: d.GetDriverID(truck), Role: "driver"}
		depot := d.pickDepot(random)
		driver.DepotID = d.GetDepotID(depot)
		driver.Queries = []Query{
			d.makeQuery(RouteView, truck), d.makeQuery(DriverOffers, truck),
			d.makeQuery(LoadBoard, depot), d.makeQuery(DepotQueue, d.pickDepot(random)),
		}
		if truck < HubSubscriptionCount {
			driver.Queries = append(driver.Queries, hubBoard)
		}
		dispatcher.Queries = append(dispatcher.Queries,
			d.makeQuery(RouteView, random.IntN(TruckCount)), d.makeQuery(FleetRoster, truck))
	}
	for index := socketCount; index < UserCount; index++ {
		shared := &users[index%socketCount]
		shared.Identity = d.makeDispatcher(index % socketCount)
		shared.Queries = append(shared.Queries, users[index].Queries...)
	}
	return users[:min(socketCount, UserCount)]
}

func (d District) makeDispatcher(index int) Identity {
	return Identity{Subject: fmt.Sprintf("%sP%06d", d.prefix, index), Role: DispatcherRole}
}

// MakeHerdUser returns the index-th of socketCount sockets that together hold HerdSize subscriptions
// to the hub's board. kind is LoadBoard or PersonalBoard.
func (f Fleet) MakeHerdUser(kind QueryKind, index, socketCount int) User {
	hub := f.GetDistrict(HubDistrict)
	user := User{Identity: hub.makeDispatcher(index)}
	if socketCount >= f.HerdSize {
		user.Identity = Identity{Subject: hub.GetDriverID(index), Role: "driver"}
	}
	for driver := index; driver < f.HerdSize; driver += socketCount {
		if kind == PersonalBoard {
			user.Queries = append(user.Queries, hub.makeQuery(PersonalBoard, driver))
		} else {
			user.Queries = append(user.Queries, hub.makeQuery(LoadBoard, 0))
		}
	}
	return user
}

// PickReplacement returns the query that replaces previous on the socket of caller.
func (f Fleet) PickReplacement(random *rand.Rand, previous Query, caller Identity) Query {
	district := f.GetDistrict(previous.District)
	switch {
	case previous.Kind == LoadBoard || previous.Kind == DepotQueue:
		return district.makeQuery(previous.Kind, district.pickDepot(random))
	case previous.Kind == RouteView && caller.Role == DispatcherRole:
		return district.makeQuery(RouteView, random.IntN(TruckCount))
	default:
		return previous
	}
}
