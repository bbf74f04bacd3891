package job

import (
	"encoding/json"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/admin"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/jobstore"
)

// The endpoints behind `readset job`.
const (
	// ListPath answers a GET with one Description per line. Its parameters are state, function and salvage=true.
	ListPath = "/admin/jobs"
	// RetryPath and CancelPath take a POST of an array of ids. They answer with an object that maps each
	// id for which they failed to the cause.
	RetryPath  = "/admin/jobs/retry"
	CancelPath = "/admin/jobs/cancel"
	// ResumePath takes a POST without a body, and lets the scheduled actions of a restored cluster run.
	ResumePath = "/admin/jobs/resume"
	// MaxIDCount bounds the ids of one request, which are changed concurrently.
	MaxIDCount = 256
)

// Description is a job as the admin sees it.
type Description struct {
	ID           string          `json:"id"`
	State        jobstore.State  `json:"state"`
	Function     string          `json:"function"`
	Arguments    json.RawMessage `json:"args"`
	DueTime      time.Time       `json:"dueTime,omitzero"`
	Name         string          `json:"name,omitempty"`
	Schedule     string          `json:"schedule,omitempty"`
	FailureCount int             `json:"failureCount"`
	FailureTime  time.Time       `json:"failureTime,omitzero"`
	Error        *protocol.Error `json:"error,omitempty"`
}

func describeJob(job *jobstore.Job) Description {
	description := Description{
		ID: job.ID.String(), State: job.State, Function: job.Function, Arguments: job.Arguments, DueTime: job.DueTime.UTC(),
		Name: job.Name, Schedule: job.Schedule, FailureCount: job.FailureCount, FailureTime: job.FailureTime.UTC(),
	}
	if failure := job.Failure; failure != nil {
		description.Error = &protocol.Error{Code: failure.Code, Message: failure.Message, Data: failure.Data, Detail: failure.Detail}
	}
	return description
}

// ListEndpoints returns the endpoints behind `readset job`.
func (r *Runner) ListEndpoints() []admin.Endpoint {
	return []admin.Endpoint{
		{Pattern: "GET " + ListPath, Serve: func(request admin.Request) (any, error) { return nil, r.serveList(request.Writer, request.Parameters) }},
		newChangeEndpoint(RetryPath, r.RetryJob),
		newChangeEndpoint(CancelPath, r.CancelJob),
		{Pattern: "POST " + ResumePath, Serve: func(admin.Request) (any, error) { return struct{}{}, r.ResumeActions() }},
	}
}

// TerminatorHeader says that a complete list ends with an empty line. A proxy that speaks HTTP/1.0 to the server
// cannot tell a cut response from a whole response.
const TerminatorHeader = "Readset-Terminated"

func (r *Runner) serveList(writer http.ResponseWriter, parameters url.Values) error {
	writer.Header().Set("Content-Type", "application/jsonl")
	writer.Header().Set(TerminatorHeader, "true")
	encoder, hasWritten := json.NewEncoder(writer), false
	var encodeErr error
	err := r.VisitJobs(Filter{jobstore.State(parameters.Get("state")), parameters.Get("function"), parameters.Get("salvage") == "true"}, func(job *jobstore.Job) bool {
		hasWritten, encodeErr = true, encoder.Encode(describeJob(job))
		return encodeErr == nil
	})
	switch {
	case err == nil && encodeErr == nil:
		_, _ = writer.Write([]byte("\n")) // a client that misses it reports the failure
		return nil
	case hasWritten:
		if err != nil {
			r.Logger.Warn("could not list the scheduled mutations", "error", err)
		}
		panic(http.ErrAbortHandler) // the list must not look complete
	default:
		return err
	}
}

func newChangeEndpoint(path string, change func(id string) error) admin.Endpoint {
	return admin.Endpoint{Pattern: "POST " + path, MaxBodyBytes: 1 << 20, Serve: func(request admin.Request) (any, error) {
		var ids []string
		if json.Unmarshal(request.Body, &ids) != nil || len(ids) > MaxIDCount {
			return nil, function.NewError(errorcode.InvalidRequest, "the body must be a JSON array of at most %d job ids", MaxIDCount)
		}
		errs := make([]error, len(ids))
		var changes sync.WaitGroup
		for index, id := range ids {
			changes.Go(func() { errs[index] = change(id) })
		}
		changes.Wait()
		causes := map[string]string{}
		for index, err := range errs {
			if err != nil {
				causes[ids[index]] = function.GetMessage(err)
			}
		}
		return causes, nil
	}}
}
