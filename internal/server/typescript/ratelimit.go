package typescript

import (
	"fmt"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/readset/readset/internal/server/function"
)

// parseRateLimit sets d.rateLimit from d.RateLimit, which is the RateLimit of functions.ts or nil.
func (d *declaration) parseRateLimit() error {
	if d.RateLimit == nil {
		return nil
	}
	var declared struct {
		Count    uint32 `json:"count"`
		PeriodMs uint64 `json:"periodMs"`
	}
	if json.Unmarshal(d.RateLimit, &declared, json.RejectUnknownMembers(true)) != nil {
		return fmt.Errorf(`"rateLimit" must be { count, periodMs } with two positive integers, got %.200s`, d.RateLimit)
	}
	const maxPeriodMs = 1 << 40 // beyond every valid period, and within the range of a Duration
	d.rateLimit = &function.RateLimit{Count: int(declared.Count), Period: time.Duration(min(declared.PeriodMs, maxPeriodMs)) * time.Millisecond}
	return d.rateLimit.Verify()
}

// GetRateLimit implements function.RateLimitOwner.
func (f *boundFunction) GetRateLimit() *function.RateLimit {
	return f.module.functions[f.index].rateLimit
}
