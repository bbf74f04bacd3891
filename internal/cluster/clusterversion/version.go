// Package clusterversion numbers the stored formats and the messages that the processes of one cluster may use.
//
// The system region stores the cluster version, and raises it in two steps. It first raises the required version. A store
// that learns of the required version writes it to its disk, so that no older binary opens the store, and from then on
// refuses every process that does not support it. Once every store has reported that, the cluster version follows. So code
// that reads a cluster version of at least V may use what V added, whichever process receives or reads it. A process must
// accept all formats and messages up to Latest at any time, since another process may learn of a version before it does.
//
// docs/upgrades.md has the operator's view, and journal/cluster-version.md the design.
package clusterversion

// Version only rises in a cluster.
type Version uint32

// To add a version, add a line above end. Never reorder or remove a line.
const (
	// Initial is the version of the processes and clusters that name none. It equals their version of the node protocol.
	Initial Version = iota + 3
	// Versioned means that every process names the version that it supports.
	Versioned
	// LargeRegions adds resumable snapshots, and so lets a region grow beyond one bucket.
	LargeRegions
	// IndexKinds means that every server maintains unique indexes, and indexes with nested or array fields.
	IndexKinds
	// Relays lets storage nodes merge timestamp requests, and serve copies of the intent log.
	Relays
	// RequestHomes adds request ids with a home, whose records are stored beside rows.
	RequestHomes
	// Expiry adds transactions that commit only below a timestamp, values that expire, and queries that read the clock.
	Expiry
	// Merges lets a region absorb its right neighbor.
	Merges
	// IndexTypes means that every server maintains aggregate, geospatial and search indexes.
	IndexTypes
	// PrepareNotices means that the participants of a transaction tell each other of their prepares.
	PrepareNotices
	// Actions adds actions, jobs with a lease, variables and rate limits.
	Actions
	// Fragments sends large appends between storage nodes in fragments, between which other messages pass.
	Fragments
	// ChangeLog adds reads of all versions in a range of timestamps.
	ChangeLog
	// GroupVersions stores the writes of each mutation of a group at that mutation's timestamp.
	GroupVersions
	// BulkJobs adds reads that divide a span, and the ingestion of a restore's pairs.
	BulkJobs
	// LifetimeExtensions means that every server applies a longer lifetime after its activation, and verifies unique indexes once.
	LifetimeExtensions
	// CallerKinds stores the idempotency keys of the admin, of jobs and of anonymous callers apart.
	CallerKinds
	// SweptSizes records in each bucket whether a measurement has followed its last sweep.
	SweptSizes
	// ActionRecords gives a recurring action two records for its runs, and stores a hash of the arguments with an idempotency key.
	ActionRecords
	// OracleTerms records an id for each leadership of the oracle, by which a server detects a rollback of all stores.
	OracleTerms
	// SearchTerms means that every server computes the terms of index.TermsByCategory, and that a full table of snapshot
	// protections merges further protections instead of refusing them.
	// An action's calls can pass through storage to another server, and the chunks of a snapshot travel in fragments.
	SearchTerms
	end

	// Latest is the highest version that this binary supports. A new cluster starts at it.
	Latest = end - 1
)

// Decode converts a field of a message or of a stored record, which is 0 if its writer knew no versions.
func Decode(field uint32) Version { return max(Version(field), Initial) }

// Process is a process and the highest version that it supports.
type Process struct {
	Address    string
	MaxVersion Version
}
