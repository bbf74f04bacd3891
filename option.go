package readset

import (
	"errors"
	"time"

	"github.com/readset/readset/internal/server/function"
)

// FunctionOption is an option of Mutation, Action or InternalAction. Each option says to which of them it applies.
type FunctionOption struct {
	apply func(*functionDeclaration) error
}

func (a *App) applyOptions(name string, options []FunctionOption) {
	for _, option := range options {
		if option.apply != nil {
			a.recordFailure("function", name, option.apply(a.functions[name]))
		}
	}
}

// RateLimit lets each caller of a public mutation or action make count calls at once, and one more after each period/count,
// on all servers together. A call that fails counts too. A further call fails with the code "rate_limited".
func RateLimit(count int, period time.Duration) FunctionOption {
	return FunctionOption{func(declared *functionDeclaration) error {
		if declared.isInternal || declared.rateLimit != nil {
			return errors.New("only a public function can have a RateLimit, and only one")
		}
		declared.rateLimit = &function.RateLimit{Count: count, Period: period}
		return declared.rateLimit.Verify()
	}}
}

// GetRateLimit implements function.RateLimitOwner.
func (f *boundFunction) GetRateLimit() *function.RateLimit { return f.rateLimit }
