// Package budget divides the memory that a server spends on its clients. Whoever is about to allocate or
// retain memory for a client charges it to the Account of that client's connection first.
//
// After a charge, the bytes of the caller plus those of the connection must not exceed the bytes that remain
// free. A caller therefore gets at most half of what the others leave, and of its connections the largest is
// refused first. Within that half, a connection's subscriptions and its calls do not displace each other.
// No charge takes a lock. See journal/client-memory.md.
package budget

import (
	"sync"
	"sync/atomic"

	"github.com/dustin/go-humanize"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/process"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
)

const (
	// MinLimitBytes is the smallest Budget that has room to read a message of the largest size.
	MinLimitBytes = 256 << 20
	// DefaultLimitBytes is the Budget of a server that is not started by a command.
	DefaultLimitBytes = 4 << 30
	// maxAccountBytes bounds the new work of one connection.
	maxAccountBytes = 512 << 20
	// accountBytes is the memory of an idle connection.
	accountBytes = 2 << 10
	// maxSmallChargeBytes is the largest new work that a process without free memory accepts.
	maxSmallChargeBytes = 256 << 10
	// reserveDivisor sets the part of a Budget that subscriptions cannot take, and the part of an account's limit that its requests always have.
	reserveDivisor = 8
)

// Purpose selects the limits of a charge, and the error of its refusal.
type Purpose uint8

const (
	// ForRequest is new work that ends by itself. Its refusal is retryable, so subscriptions, which do not end, must not cause it: a
	// connection's first requests may exceed its limit, and use half of the reserve.
	ForRequest Purpose = iota
	// ForSubscription is new work that lasts. Above the connection's limit it is refused for good, since
	// only the client's unsubscribe makes room.
	ForSubscription
	// ForUpdate continues admitted work. It may use the reserve, and twice the connection's limit.
	ForUpdate
	// ForInput is a message that is still arriving. It has the limits of ForUpdate.
	ForInput

	purposeCount
)

// Budget is the memory of one server. It is safe for concurrent use.
type Budget struct {
	limitBytes int64

	mutex   sync.Mutex
	callers map[CallerKey]*caller // those with usedBytes above 0

	usedBytes atomic.Int64
}

// CallerKey names the connections that share one part of a Budget.
type CallerKey struct {
	Namespace, Name string
	// IsShared means that the connections may belong to different clients, as behind a proxy.
	IsShared bool
}

type caller struct {
	key       CallerKey
	budget    *Budget
	usedBytes atomic.Int64
	flow      batch.Flow
}

// New returns a Budget of limitBytes.
func New(limitBytes int) *Budget {
	return &Budget{limitBytes: int64(limitBytes), callers: map[CallerKey]*caller{}}
}

// GetLimitBytes returns the argument of New.
func (b *Budget) GetLimitBytes() int { return int(b.limitBytes) }

// GetUsedBytes returns the sum of all charges.
func (b *Budget) GetUsedBytes() int { return int(b.usedBytes.Load()) }

// GetFreeBytes returns the part of the limit that is not charged.
func (b *Budget) GetFreeBytes() int { return b.GetLimitBytes() - b.GetUsedBytes() }

// CountCallers returns the number of callers that hold memory, as each with an open connection does.
func (b *Budget) CountCallers() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.callers)
}

// addAccount charges accountBytes to the caller of key, which keeps it in b.callers.
func (b *Budget) addAccount(key CallerKey) *caller {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	found := b.callers[key]
	if found == nil {
		found = &caller{key: key, budget: b}
		b.callers[key] = found
	}
	found.addBytes(accountBytes)
	return found
}

// addBytes charges the caller and the server, or refunds them if byteCount is negative.
func (c *caller) addBytes(byteCount int64) {
	b := c.budget
	b.usedBytes.Add(byteCount)
	if c.usedBytes.Add(byteCount) == 0 {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if c.usedBytes.Load() == 0 && b.callers[c.key] == c {
			delete(b.callers, c.key)
		}
	}
}

// Account is the memory of one connection or HTTP request. Between Open and Close it is safe for
// concurrent use. Charges may be released after Close.
type Account struct {
	caller     atomic.Pointer[caller]
	flow       atomic.Pointer[batch.Flow]
	limitBytes int64
	// usedBytes sums the charges by their first purpose. Each held Shared counts in full under ForSubscription, whoever pays for it.
	usedBytes [purposeCount]atomic.Int64
}

func (a *Account) sumUsedBytes() (byteCount int64) {
	for purpose := range a.usedBytes {
		byteCount += a.usedBytes[purpose].Load()
	}
	return byteCount
}

// Open attaches a new Account to b.
func (a *Account) Open(b *Budget, key CallerKey) {
	a.limitBytes = min(maxAccountBytes, b.limitBytes/4)
	a.attachCaller(b.addAccount(key))
}

func (a *Account) attachCaller(payer *caller) {
	flow := &payer.flow
	if payer.key.IsShared {
		flow = &batch.Flow{Parent: flow}
	}
	a.flow.Store(flow)
	a.caller.Store(payer)
}

// SetCaller directs later charges to the caller of key. Earlier ones stay with their caller.
func (a *Account) SetCaller(key CallerKey) {
	if previous := a.caller.Load(); previous.key != key {
		a.attachCaller(previous.budget.addAccount(key))
		previous.addBytes(-accountBytes)
	}
}

// GetCaller returns the key of the current caller.
func (a *Account) GetCaller() CallerKey { return a.caller.Load().key }

// GetFlow returns the flow that pays for the account's processor time. The accounts of a shared caller take turns within the
// turn of that caller, so one client neither keeps the others waiting nor gains by opening connections.
func (a *Account) GetFlow() *batch.Flow { return a.flow.Load() }

// CheckCapacity returns an error if updates of byteCount would be refused even if nothing else were charged.
func (a *Account) CheckCapacity(byteCount int) *function.Error {
	if int64(byteCount) <= a.limitBytes { // spares a push the caller's memory
		return nil
	}
	// checkRoom counts the bytes for the connection, the caller and the server.
	if capacity := a.caller.Load().budget.limitBytes / 3; int64(byteCount) > capacity {
		return function.NewLimitError("the result needs about %s of memory; the limit is %s, a third of --client-memory", formatBytes(int64(byteCount)), formatBytes(capacity))
	}
	return nil
}

// CheckBesideSubscriptions returns an error if output of byteCount would be refused even if only the account's subscriptions were charged.
func (a *Account) CheckBesideSubscriptions(byteCount int) *function.Error {
	return a.checkSumWithSubscriptions(int64(byteCount), min(2*a.limitBytes, a.getMaxShareBytes()))
}

// getMaxShareBytes returns what the account's caller can charge on an idle server.
func (a *Account) getMaxShareBytes() int64 { return a.caller.Load().budget.limitBytes/2 - accountBytes }

func (a *Account) checkSumWithSubscriptions(byteCount, limitBytes int64) *function.Error {
	if subscriptionBytes := a.usedBytes[ForSubscription].Load(); byteCount+subscriptionBytes > limitBytes {
		return function.NewLimitError("this call needs about %s of memory, and the subscriptions of its connection hold %s; the limit of their sum is %s",
			formatBytes(byteCount), formatBytes(subscriptionBytes), formatBytes(limitBytes))
	}
	return nil
}

// Close ends the Account. Call it once, and not during SetCaller.
func (a *Account) Close() { a.caller.Load().addBytes(-accountBytes) }

// checkRoom returns an error unless addedBytes more fit the account and payer. chargeBytes is the full size
// of the charge that grows, and firstPurpose its index in usedBytes.
func (a *Account) checkRoom(payer *caller, addedBytes, chargeBytes int64, purpose, firstPurpose Purpose) *function.Error {
	b := payer.budget
	accountLimit, freeBytes := a.limitBytes, b.limitBytes-b.usedBytes.Load()-addedBytes
	heldBytes, callerBytes := a.sumUsedBytes()+addedBytes, payer.usedBytes.Load()+addedBytes
	purposeBytes := a.usedBytes[firstPurpose].Load() + addedBytes
	isNewWork := purpose == ForRequest || purpose == ForSubscription
	// The share is computed as for a connection that lacks ignoredBytes, which it holds for other purposes.
	reserveBytes, ignoredBytes := int64(0), heldBytes-purposeBytes
	rankBytes := purposeBytes // makes the largest connection of a caller the first to be refused
	switch {
	case !isNewWork:
		accountLimit *= 2
	case purpose == ForRequest && purposeBytes <= max(chargeBytes, accountLimit/reserveDivisor):
		reserveBytes, heldBytes = b.limitBytes/reserveDivisor/2, purposeBytes
	default:
		reserveBytes, ignoredBytes, rankBytes = b.limitBytes/reserveDivisor, 0, heldBytes
	}
	switch {
	case chargeBytes > accountLimit:
		return function.NewLimitError("this needs about %s of memory; the limit of a connection is %s", formatBytes(chargeBytes), formatBytes(accountLimit))
	case heldBytes > accountLimit && (purpose == ForRequest || a.usedBytes[ForSubscription].Load()+a.usedBytes[ForUpdate].Load()+addedBytes <= accountLimit):
		return function.NewError(errorcode.Overloaded, "this connection has reached its limit of %s of memory", formatBytes(accountLimit)) // until its calls end
	case heldBytes > accountLimit:
		return function.NewLimitError("this connection has reached its limit of %s of memory", formatBytes(accountLimit))
	case addedBytes > maxSmallChargeBytes && isNewWork && process.IsMemoryFull():
		return function.NewError(errorcode.Overloaded, "the server has no free memory for another %s", formatBytes(addedBytes))
	case max(callerBytes, reserveBytes) <= freeBytes && rankBytes+callerBytes-ignoredBytes <= freeBytes+ignoredBytes-reserveBytes:
		return nil
	}
	if purpose == ForRequest {
		if failure := a.checkSumWithSubscriptions(chargeBytes, a.getMaxShareBytes()); failure != nil {
			return failure
		}
	}
	return function.NewError(errorcode.Overloaded, "this caller has reached its share of the server's %s of memory for clients", formatBytes(b.limitBytes))
}

func formatBytes(byteCount int64) string { return humanize.IBytes(uint64(byteCount)) }

// Charge is the memory of one thing that belongs to one Account. The zero value is empty.
type Charge struct {
	payer        *caller
	byteCount    int64
	firstPurpose Purpose
}

// GetBytes returns the size of the charge.
func (c *Charge) GetBytes() int { return int(c.byteCount) }

// Resize makes charge byteCount bytes, or changes nothing and returns the refusal. Only growth is refused.
func (a *Account) Resize(charge *Charge, byteCount int, purpose Purpose) *function.Error {
	previous := charge.GetBytes()
	addedBytes := int64(byteCount - previous)
	if addedBytes <= 0 {
		a.Shrink(charge, byteCount)
		return nil
	}
	if previous == 0 {
		charge.payer, charge.firstPurpose = a.caller.Load(), purpose
	}
	// The first check keeps a hopeless charge from displacing others for a moment. The second covers
	// concurrent charges.
	if failure := a.checkRoom(charge.payer, addedBytes, int64(byteCount), purpose, charge.firstPurpose); failure != nil {
		return failure
	}
	a.addBytes(charge, addedBytes)
	failure := a.checkRoom(charge.payer, 0, int64(byteCount), purpose, charge.firstPurpose)
	if failure != nil {
		a.Shrink(charge, previous)
	}
	return failure
}

// Shrink reduces charge to at most byteCount bytes.
func (a *Account) Shrink(charge *Charge, byteCount int) {
	if addedBytes := int64(byteCount) - charge.byteCount; addedBytes < 0 {
		a.addBytes(charge, addedBytes)
	}
}

// Release empties charge.
func (a *Account) Release(charge *Charge) { a.Shrink(charge, 0) }

func (a *Account) addBytes(charge *Charge, byteCount int64) {
	charge.byteCount += byteCount
	a.usedBytes[charge.firstPurpose].Add(byteCount)
	charge.payer.addBytes(byteCount)
}
