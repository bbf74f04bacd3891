// Package keyspace divides the keys under kv.CatalogPrefix among the packages of a server.
package keyspace

import (
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
)

// Area is the byte that follows kv.CatalogPrefix.
type Area byte

// The areas. They are stored, so never change or reuse a byte.
const (
	BundleChunks      Area = 'b'
	IdempotentResults Area = 'd'
	Variables         Area = 'e'
	RetiredGoVersions Area = 'g' // only earlier releases use it
	JobHeartbeat      Area = 'h'
	Imports           Area = 'i'
	JobQueue          Area = 'j'
	JobRecords        Area = 'k'
	ServerLeases      Area = 'l'
	ClusterState      Area = 'm' // describes this cluster, and so is in no backup
	LastRestore       Area = 'r'
	ServerReports     Area = 's'
	RateLimits        Area = 't'
	CatalogVersions   Area = 'v'
	WaitingGoVersions Area = 'w'
)

// descriptions has every area, so the compiler refuses a byte that is used twice.
var descriptions = map[Area]string{
	BundleChunks:      "bundles",
	IdempotentResults: "results of idempotency keys",
	Variables:         "variables",
	RetiredGoVersions: "retired Go versions",
	JobHeartbeat:      "job heartbeat",
	Imports:           "import progress",
	JobQueue:          "job queue",
	JobRecords:        "job records",
	ServerLeases:      "server leases",
	ClusterState:      "state of backups and restores",
	LastRestore:       "last restore",
	ServerReports:     "server reports",
	RateLimits:        "rate limits",
	CatalogVersions:   "versions",
	WaitingGoVersions: "waiting Go versions",
}

// NewKey returns the key of the area that ends with suffix. Appending to the key copies it.
func (a Area) NewKey(suffix ...byte) []byte {
	return slices.Clip(append([]byte{kv.CatalogPrefix, byte(a)}, suffix...))
}

// Contains reports whether key is in the area.
func (a Area) Contains(key []byte) bool {
	return len(key) >= 2 && key[0] == kv.CatalogPrefix && Area(key[1]) == a
}

// DescribeKey names the area of a key under kv.CatalogPrefix, for an operator.
func DescribeKey(key []byte) string {
	if len(key) < 2 || descriptions[Area(key[1])] == "" {
		return "catalog"
	}
	return "catalog: " + descriptions[Area(key[1])]
}
