package function

import "fmt"

// Kind is a kind of function. Code that serves several kinds asks for a Capability instead of comparing kinds.
type Kind uint8

// The kinds of function.
const (
	Query Kind = iota + 1
	Mutation
	Action
	HTTPAction
)

// Capability is a property that all functions of a Kind share.
type Capability uint8

// The capabilities.
const (
	// Pure means that the result depends only on the snapshot, the arguments and the caller, and that nothing else of a run outlives it.
	Pure Capability = 1 << iota
	// Writes means that a run is a transaction, which can write rows and schedule jobs.
	Writes
	// Schedulable means that a job can run the function, once or on a schedule.
	Schedulable
	// Effects means that a run can act outside the database, and has no snapshot. Its Call has an ActionCall.
	Effects
)

var kinds = [...]struct {
	name         string // in the client protocol, in bundles and in stored signatures
	article      string
	capabilities Capability
}{
	Query:      {"query", "a", Pure},
	Mutation:   {"mutation", "a", Writes | Schedulable},
	Action:     {"action", "an", Effects | Schedulable},
	HTTPAction: {"httpAction", "an", Effects},
}

// Has reports whether the functions of the kind have capability.
func (k Kind) Has(capability Capability) bool { return kinds[k].capabilities&capability != 0 }

// String returns the name of the kind.
func (k Kind) String() string { return kinds[k].name }

// Describe returns the name with its indefinite article.
func (k Kind) Describe() string { return kinds[k].article + " " + kinds[k].name }

// MarshalText returns the name of the kind.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText refuses a name that this release does not know.
func (k *Kind) UnmarshalText(name []byte) error {
	for kind := Query; int(kind) < len(kinds); kind++ {
		if kind.String() == string(name) {
			*k = kind
			return nil
		}
	}
	return fmt.Errorf("this server does not know the function kind %.100q; upgrade it", name)
}
