// Package app holds the parts of the hand-built dispatch app that do not depend on its database: the
// shapes of its results, and its invalidation rules.
package app

import "encoding/json"

// Kind identifies a query function, or a table whose rows other queries depend on.
type Kind uint8

// The kinds of Topic. Those below QueryKindCount are queries.
const (
	RouteView Kind = iota
	LoadBoard
	DepotQueue
	DriverOffers
	FleetRoster
	TruckHistory
	TruckRow
	LoadRow

	QueryKindCount = TruckRow
)

// Topic is the unit of invalidation: a distinct query, or a row that queries with another ID have read.
type Topic struct {
	Kind Kind
	ID   string
}

// QueryKinds maps the name of a query function to its Kind.
var QueryKinds = map[string]Kind{
	"routes:routeView":   RouteView,
	"loads:loadBoard":    LoadBoard,
	"depots:depotQueue":  DepotQueue,
	"loads:driverOffers": DriverOffers,
	"fleet:fleetRoster":  FleetRoster,
	"fleet:truckHistory": TruckHistory,
}

// The mutation functions.
const (
	RecordCheckpoint = "routes:recordCheckpoint"
	CompleteStop     = "routes:completeStop"
	SetStatus        = "fleet:setStatus"
	ClaimLoad        = "loads:claimLoad"
	PostLoad         = "loads:postLoad"
	JoinQueue        = "depots:joinQueue"
	LeaveQueue       = "depots:leaveQueue"
	InsertRows       = "seed:insertRows"
)

// Mutation is one call. A store sets Reply and Timestamp when it commits the call.
type Mutation struct {
	Function  string
	Arguments json.RawMessage
	Reply     json.RawMessage
	Timestamp uint64
}

// indexBits is the part of a timestamp that orders the mutations of one transaction.
const indexBits = 10

// MaxBatchSize is the number of mutations that one transaction may hold.
const MaxBatchSize = 1<<indexBits - 1

// MakeTimestamp returns the timestamp of the index-th mutation of the transaction at position, which
// is a log sequence number or a revision.
func MakeTimestamp(position uint64, index int) uint64 { return position<<indexBits | uint64(index) }

// MakeLabel returns a timestamp above that of every mutation at position.
func MakeLabel(position uint64) uint64 { return MakeTimestamp(position, MaxBatchSize) }

type rule struct {
	kind   Kind
	column string // holds the ID of the Topic
}

// rules lists, by table, the topics that a change of a row invalidates. No mutation changes a row of
// any other table. A new query or mutation needs new rules, and nothing detects a missing one.
var rules = map[string][]rule{
	"checkpoints":  {{RouteView, "truck"}, {TruckHistory, "truck"}},
	"stops":        {{RouteView, "truck"}},
	"trucks":       {{RouteView, "id"}, {TruckHistory, "id"}, {TruckRow, "id"}},
	"loads":        {{LoadBoard, "depot"}, {LoadRow, "id"}},
	"bookings":     {{TruckHistory, "truck"}},
	"queueEntries": {{DepotQueue, "depot"}},
}

// AppendTopics appends the topics that an old or new version of a row of table invalidates.
func AppendTopics(topics []Topic, table string, getColumn func(name string) string) []Topic {
	for _, rule := range rules[table] {
		topics = append(topics, Topic{rule.kind, getColumn(rule.column)})
	}
	return topics
}
