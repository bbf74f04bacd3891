package function

import (
	"cmp"
	"encoding/json"
	"fmt"
	"log/slog"
)

// NameKey is the log attribute that holds the name of a function.
const NameKey = "function"

// Origin says in the log where a run comes from.
type Origin struct {
	Logger   *slog.Logger // nil selects slog.Default
	Function string
	// RequestID is the id of the client's request or of the job, or nil. A query has none, since its subscribers share its runs.
	RequestID fmt.Stringer
	// OnLog, if set, is called before the function writes to the log.
	OnLog func()
}

// ReportLog calls OnLog.
func (o *Origin) ReportLog() {
	if o.OnLog != nil {
		o.OnLog()
	}
}

// ListLogAttributes returns the function, the request id and the caller's subject, as far as the run has them.
func (c *Call) ListLogAttributes() []any {
	attributes := []any{NameKey, c.Origin.Function}
	if c.Origin.RequestID != nil {
		attributes = append(attributes, "request_id", c.Origin.RequestID.String())
	}
	var subject string
	if json.Unmarshal([]byte(c.Identity["sub"]), &subject) == nil {
		attributes = append(attributes, "caller", subject)
	}
	return attributes
}

// GetLogger returns a logger whose lines have ListLogAttributes.
func (c *Call) GetLogger() *slog.Logger {
	c.Origin.ReportLog()
	return cmp.Or(c.Origin.Logger, slog.Default()).With(c.ListLogAttributes()...)
}
