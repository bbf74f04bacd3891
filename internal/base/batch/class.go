package batch

// Class is a kind of work. The classes that have jobs take turns.
type Class uint8

// The classes, by falling urgency.
const (
	// prompt is the jobs of Pool.Add, such as the writes of replies and pushes.
	prompt Class = iota
	// Heartbeat is the writes that keep clients from leaving. One that is late costs a reconnect, so they have the longest turn.
	Heartbeat
	// Input is the reads of sockets and the writes of refusals. That work grows with the offered load and not with the admitted
	// load, so its delay must not stop admission.
	Input
	// Opening is the reads of a connection up to its first call. When thousands reconnect at once, no other call waits behind those.
	Opening
	// overdue is the mutations that have waited for MaxWaitTime, and only refuse themselves. After a stall there are thousands, so
	// they take turns like other work.
	overdue
	// Continuation is work that continues admitted work, such as a job that has blocked or the retry of a mutation.
	Continuation
	// Update is the re-runs for a commit that changes few results.
	Update
	// A herd is the re-runs or deliveries for a commit that needs at least MinHerdSize of them. A herd waits only behind
	// herds of a similar size.
	smallHerd
	mediumHerd
	largeHerd
	// Mutation, FirstRun and Resume are new work, which is subject to admission. A Mutation also expires; see Worker.IsOverdue.
	Mutation
	FirstRun
	Resume
	// Background is work on which the deadline of no commit depends.
	Background
	classCount
	newWorkClassCount = Resume - Mutation + 1
)

const (
	// MinHerdSize is the size of the smallest herd.
	MinHerdSize = 256
	// herdSizeFactor relates the smallest herds of two successive classes.
	herdSizeFactor = 8
)

// ChooseUpdateClass returns the class of the updateCount re-runs or deliveries that one commit needs.
func ChooseUpdateClass(updateCount int) Class {
	class := Update
	for size := MinHerdSize; updateCount >= size && class < largeHerd; size *= herdSizeFactor {
		class++
	}
	return class
}

// IsHerd reports whether c is a class of herds.
func (c Class) IsHerd() bool { return smallHerd <= c && c <= largeHerd }

// IsNewWork reports whether c is subject to admission.
func (c Class) IsNewWork() bool { return Mutation <= c && c <= Resume }
