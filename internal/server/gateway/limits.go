package gateway

import (
	"sync"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/function"
)

// resource is something of which a caller can hold only a limited number. For bytes, see memory.go.
type resource int

const (
	resourceConnections resource = iota
	resourceSubscriptions
	resourceRequests
	resourceCount
)

var resourceNames = [resourceCount]string{"connections", "subscriptions", "requests in flight"}

// usage is an amount of each resource.
type usage [resourceCount]int

// quotas are the limits of each scope. An anonymous caller and the admin have no identity scope.
type quotas struct {
	connection, identity, server usage
}

var defaultQuotas = quotas{
	connection: usage{1, 20_000, 2_048},
	identity:   usage{1_000, 100_000, 8_192},
	server:     usage{1_000_000, 10_000_000, 65_536},
}

func (u *usage) add(amount usage, sign int) {
	for index := range u {
		u[index] += sign * amount[index]
	}
}

// checkLimit returns an error if adding amount to u would exceed limit. The error is retryable,
// except where only the caller's own unsubscribe can end it.
func (u *usage) checkLimit(amount, limit usage, scope string) *function.Error {
	for index := range u {
		if amount[index] > 0 && u[index]+amount[index] > limit[index] {
			code := errorcode.Overloaded
			if scope == connectionScope && amount[resourceSubscriptions] > 0 {
				code = errorcode.LimitExceeded
			}
			return function.NewError(code, "this %s has reached its limit of %d %s", scope, limit[index], resourceNames[index])
		}
	}
	return nil
}

const connectionScope = "connection"

// identityKey names an identity's scope. The zero value names none.
type identityKey struct{ issuer, subject string }

func getIdentityKey(principal auth.Principal) identityKey {
	return identityKey{principal.Identity["iss"], principal.Identity["sub"]}
}

// account is the usage of one WebSocket or HTTP request. The limiter's mutex guards it.
type account struct {
	key  identityKey
	held usage
	// identity is limiter.identities[key] while held is not zero, which saves a request two look-ups.
	identity *usage
}

// limiter enforces quotas.
type limiter struct {
	quotas     quotas
	mutex      sync.Mutex
	server     usage
	identities map[identityKey]*usage // those that hold anything
}

func (l *limiter) acquire(holder *account, amount usage) *function.Error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if failure := holder.held.checkLimit(amount, l.quotas.connection, connectionScope); failure != nil {
		return failure
	}
	if failure := l.checkIdentity(holder, amount); failure != nil {
		return failure
	}
	if failure := l.server.checkLimit(amount, l.quotas.server, "server"); failure != nil {
		return failure
	}
	l.addUsage(holder, amount, 1)
	return nil
}

func (l *limiter) release(holder *account, amount usage) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.addUsage(holder, amount, -1)
}

// transfer moves what holder holds to the scope of another identity.
func (l *limiter) transfer(holder *account, key identityKey) *function.Error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if holder.key == key {
		return nil
	}
	moved := account{key: key}
	if failure := l.checkIdentity(&moved, holder.held); failure != nil {
		return failure
	}
	l.addUsage(&moved, holder.held, 1)
	l.addUsage(holder, holder.held, -1)
	*holder = moved
	return nil
}

func (l *limiter) getServerUsage() usage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.server
}

func (l *limiter) getUsage(holder *account) usage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return holder.held
}

// findIdentity returns nil if holder has no identity scope.
func (l *limiter) findIdentity(holder *account) *usage {
	if holder.identity != nil || holder.key == (identityKey{}) {
		return holder.identity
	}
	if held := l.identities[holder.key]; held != nil {
		return held
	}
	return new(usage)
}

func (l *limiter) checkIdentity(holder *account, amount usage) *function.Error {
	if held := l.findIdentity(holder); held != nil {
		return held.checkLimit(amount, l.quotas.identity, "identity")
	}
	return nil
}

func (l *limiter) addUsage(holder *account, amount usage, sign int) {
	holder.held.add(amount, sign)
	l.server.add(amount, sign)
	held := l.findIdentity(holder)
	if held == nil {
		return
	}
	if held.add(amount, sign); *held == (usage{}) {
		delete(l.identities, holder.key)
	} else if holder.identity == nil {
		l.identities[holder.key] = held
	}
	if holder.identity = held; holder.held == (usage{}) {
		holder.identity = nil
	}
}

func (s *subscription) getUsage() usage { return usage{resourceSubscriptions: len(s.calls)} }
