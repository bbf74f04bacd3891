package server

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/readset/readset/internal/base/progress"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/gateway"
)

const (
	// DeployPath takes a POST of a bundle from the admin, and answers with lines of DeployEvent. Its
	// parameter allowBreaking=true sets catalog.DeployOptions.AllowsBreakingChanges, and startTime sets StartTime.
	DeployPath = "/admin/deploy"
	// DeployDryRunPath is DeployPath for a dry run. A server that does not know a parameter ignores
	// it, and would deploy.
	DeployDryRunPath = DeployPath + "/dry-run"
	// DeployGoPath is DeployPath for the Go version in its parameter version, and takes no body. It also has the
	// parameters dryRun=true and allowUnreadableRows=true.
	DeployGoPath = DeployPath + "/go"
	// DeployTimestampPath answers a GET with a fresh timestamp. The command must fix its start before it sends the
	// bundle, which a paused server may read much later. With known=true, it answers at once with the newest that the server knows.
	DeployTimestampPath = DeployPath + "/timestamp"
)

// DeployEvent is a step of a deploy. The last one has IsDone or Error.
type DeployEvent struct {
	Message string          `json:"message,omitempty"`
	IsDone  bool            `json:"done,omitempty"`
	Error   *protocol.Error `json:"error,omitempty"`
}

func (s *Server) serveDeployTimestamp(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Query().Get("known") == "true" {
		gateway.WriteJSON(writer, s.config.Store.GetNewestStamp().Timestamp)
		return
	}
	at, err := s.config.Store.GetFreshStamp(catalog.MaxOutage)
	if err != nil {
		gateway.WriteError(writer, function.NewError(errorcode.Unavailable, "nothing was deployed: %v", err), true)
		return
	}
	gateway.WriteJSON(writer, at.Timestamp)
}

func (s *Server) serveDeploy(writer http.ResponseWriter, request *http.Request) {
	parameters := request.URL.Query()
	startTime, err := strconv.ParseUint(cmp.Or(parameters.Get("startTime"), "0"), 10, 64)
	if err != nil {
		gateway.WriteError(writer, function.NewError(errorcode.InvalidRequest, "startTime must be a timestamp: %v", err), true)
		return
	}
	bundle, err := gateway.ReadBody(writer, request, catalog.MaxBundleBytes)
	if err != nil {
		gateway.WriteError(writer, err, true)
		return
	}
	writer.Header().Set("Content-Type", "application/jsonl")
	writer.Header().Set("X-Accel-Buffering", "no") // nginx would hold the progress back
	send := func(event DeployEvent) {
		// A write fails only if the admin has gone, which ends the request's context.
		if json.NewEncoder(writer).Encode(event) == nil {
			_ = http.NewResponseController(writer).Flush()
		}
	}
	hasReported := false
	options := catalog.DeployOptions{
		AllowsBreakingChanges: parameters.Get("allowBreaking") == "true",
		IsDryRun:              request.URL.Path == DeployDryRunPath || parameters.Get("dryRun") == "true",
		AllowsUnreadableRows:  parameters.Get("allowUnreadableRows") == "true",
		StartTime:             startTime,
	}
	report := func(message string) {
		hasReported = true
		send(DeployEvent{Message: message})
	}
	if request.URL.Path == DeployGoPath {
		err = s.DeployGoVersion(request.Context(), parameters.Get("version"), options, report)
	} else {
		err = s.Deploy(request.Context(), bundle, options, report)
	}
	switch {
	case err == nil:
		send(DeployEvent{IsDone: true})
	case hasReported:
		send(DeployEvent{Error: gateway.DescribeError(err, true)})
	default:
		gateway.WriteError(writer, err, true)
	}
}

// Deploy makes a TypeScript bundle current, and describes its progress, its changes and its end to
// report.
func (s *Server) Deploy(ctx context.Context, bundle []byte, options catalog.DeployOptions, report func(message string)) error {
	return reportDeploy(options, report, func(options catalog.DeployOptions) (catalog.Deployment, error) {
		return s.catalog.Deploy(ctx, bundle, options)
	})
}

// DeployGoVersion is Deploy for the Go app of this server or of a waiting server.
func (s *Server) DeployGoVersion(ctx context.Context, version string, options catalog.DeployOptions, report func(message string)) error {
	return reportDeploy(options, report, func(options catalog.DeployOptions) (catalog.Deployment, error) {
		return s.catalog.DeployGoVersion(ctx, version, options)
	})
}

func reportDeploy(options catalog.DeployOptions, report func(message string), deploy func(catalog.DeployOptions) (catalog.Deployment, error)) error {
	lastReportTime := time.Now()
	var estimator progress.Estimator
	options.Report = func(done catalog.Progress) {
		phase := "Checking and indexing table " + done.Table
		if done.IsRewrite {
			phase = "The deploy is live. Applying the lifetime of table " + done.Table
		} else if done.IsEarlierRewrite {
			phase = "Finishing an earlier pass over table " + done.Table
		}
		if estimate := estimator.DescribeTimeLeft(phase, done.DoneFraction); time.Since(lastReportTime) >= time.Second {
			lastReportTime = time.Now()
			report(fmt.Sprintf("%s: %d rows so far%s.", phase, done.RowCount, estimate))
		}
	}
	deployment, err := deploy(options)
	if err != nil {
		return err
	}
	for _, change := range deployment.Changes {
		report(change.String())
	}
	contents := english.Plural(len(deployment.Functions), "function", "") + " and " + english.Plural(len(deployment.Tables), "table", "")
	switch {
	case deployment.IsUnchanged:
		report("This version is already deployed.")
	case options.IsDryRun:
		report("Would deploy " + contents + ". Existing rows were not checked.")
	default:
		report("Deployed " + contents + ".")
	}
	for _, name := range deployment.PendingIndexes {
		report("The index " + name + " is still being built.")
	}
	for _, warning := range deployment.Warnings {
		report("Warning: " + warning + ".")
	}
	return nil
}
