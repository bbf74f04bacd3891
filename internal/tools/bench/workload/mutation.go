package workload

import "fmt"

// MutationKind identifies a mutation function.
type MutationKind uint8

// The mutation functions. The subject and object of each are in its comment.
const (
	RecordCheckpoint MutationKind = iota // truck
	SetStatus                            // truck
	CompleteStop                         // truck
	ClaimLoad                            // truck, load
	PostLoad                             // none, load
	JoinQueue                            // driver, depot
	LeaveQueue                           // driver, depot
	SetNotice                            // none, depot
	PruneCheckpoints                     // truck
	MutationKindCount
)

var mutationFunctions = [MutationKindCount]string{
	RecordCheckpoint: "routes:recordCheckpoint",
	SetStatus:        "fleet:setStatus",
	CompleteStop:     "routes:completeStop",
	ClaimLoad:        "loads:claimLoad",
	PostLoad:         "loads:postLoad",
	JoinQueue:        "depots:joinQueue",
	LeaveQueue:       "depots:leaveQueue",
	SetNotice:        "depots:setNotice",
	PruneCheckpoints: "routes:pruneCheckpoints",
}

// GetFunction returns the name of the kind's function.
func (k MutationKind) GetFunction() string { return mutationFunctions[k] }

// Mutation is the compact form of a call, from which GetMutationArguments derives the arguments. A
// long run keeps millions of them.
type Mutation struct {
	Kind            MutationKind
	District        int16
	Subject, Object int32 // indexes within the district
	Sequence        int64 // distinguishes calls with the same subject and object
}

// The arguments of the mutations that do not take a row.
type (
	// StatusArguments is the arguments of setStatus.
	StatusArguments struct {
		Truck  string `json:"truck"`
		Status string `json:"status"`
	}
	// StopArguments is the arguments of completeStop.
	StopArguments struct {
		Truck string `json:"truck"`
	}
	// ClaimArguments is the arguments of claimLoad.
	ClaimArguments struct {
		Load  string `json:"load"`
		Truck string `json:"truck"`
	}
	// LeaveArguments is the arguments of leaveQueue.
	LeaveArguments struct {
		Driver string `json:"driver"`
	}
	// NoticeArguments is the arguments of setNotice.
	NoticeArguments struct {
		Depot  string `json:"depot"`
		Notice string `json:"notice"`
	}
	// PruneArguments is the arguments of pruneCheckpoints.
	PruneArguments struct {
		Truck  string `json:"truck"`
		Before int64  `json:"before"`
	}
)

// GetMutationArguments returns the arguments of mutation, as a type that is unique to its kind.
func (f Fleet) GetMutationArguments(mutation Mutation) any {
	d := f.GetDistrict(int(mutation.District))
	subject, object := int(mutation.Subject), int(mutation.Object)
	switch mutation.Kind {
	case RecordCheckpoint:
		return d.makeCheckpoint(subject, mutation.Sequence)
	case SetStatus:
		status := pickOne(d.newRandom(statusStream, subject, mutation.Sequence), truckStatuses)
		return StatusArguments{Truck: d.GetTruckID(subject), Status: fmt.Sprintf("%s %d", status, mutation.Sequence)}
	case CompleteStop:
		return StopArguments{Truck: d.GetTruckID(subject)}
	case ClaimLoad:
		return ClaimArguments{Load: d.getLoadID(object), Truck: d.GetTruckID(subject)}
	case PostLoad:
		return d.makePosting(object, mutation.Sequence)
	case JoinQueue:
		return d.makeQueueEntry(subject, object, mutation.Sequence)
	case LeaveQueue:
		return LeaveArguments{Driver: d.GetDriverID(subject)}
	case SetNotice:
		return NoticeArguments{Depot: d.GetDepotID(object), Notice: fmt.Sprintf("Gate %d is open", mutation.Sequence)}
	case PruneCheckpoints:
		return PruneArguments{Truck: d.GetTruckID(subject), Before: f.getCheckpointTime(mutation.Sequence)}
	default:
		panic(fmt.Sprintf("mutation kind %d is not below %d", mutation.Kind, MutationKindCount))
	}
}
