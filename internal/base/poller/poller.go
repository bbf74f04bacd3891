// Package poller reports which sockets have become readable or writable, when its caller asks. The
// runtime's own poller wakes a thread and a goroutine for each event, and cannot be told to wait.
package poller

// maxEventCount is the number of events that one system call returns.
const maxEventCount = 256

// Event says that a socket may have changed since its last Event. Until a read or write would block,
// there may be no other.
type Event struct {
	Descriptor int
	// IsHungUp means that the input will end, so a short read does not show that a read would block.
	IsHungUp bool
}
