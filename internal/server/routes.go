package server

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/pprof"
	"net/url"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/dashboard"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/gateway"
)

// DeployPath takes a POST of a bundle from the admin, and answers with lines of DeployEvent.
const DeployPath = "/admin/deploy"

// DeployEvent is a step of a deploy. The last one has IsDone or Error.
type DeployEvent struct {
	Message string          `json:"message,omitempty"`
	IsDone  bool            `json:"done,omitempty"`
	Error   *protocol.Error `json:"error,omitempty"`
}

// FunctionDescription is the answer to a GET of GetFunctionPath.
type FunctionDescription struct {
	Kind string `json:"kind"` // protocol.TypeQuery or protocol.TypeMutation
}

// GetFunctionPath returns the path that describes a function to a caller who may call it.
func GetFunctionPath(name string) string { return "/v1/function?name=" + url.QueryEscape(name) }

func (s *Server) addRoutes() {
	s.gateway.HandlePublic("GET /metrics", promhttp.HandlerFor(s.config.Registry, promhttp.HandlerOpts{}))
	if s.config.PublicFiles != nil {
		s.gateway.HandleFiles(s.config.PublicFiles)
	} else {
		s.gateway.HandlePublic("GET /{$}", http.RedirectHandler(dashboard.Path, http.StatusFound))
	}
	s.gateway.HandleCaller(http.MethodGet, "/v1/function", s.serveFunction)
	s.gateway.HandleAdmin("/admin/", http.NotFoundHandler())
	s.gateway.HandleAdmin("POST "+DeployPath, http.HandlerFunc(s.serveDeploy))
	s.gateway.HandleAdmin("/debug/pprof/", http.HandlerFunc(pprof.Index))
	s.gateway.HandleAdmin("/debug/pprof/profile", http.HandlerFunc(pprof.Profile))
	s.gateway.HandleAdmin("/debug/pprof/trace", http.HandlerFunc(pprof.Trace))
}

func (s *Server) serveFunction(writer http.ResponseWriter, request *http.Request, principal auth.Principal) {
	found, err := s.findFunction(request.URL.Query().Get("name"), principal.IsAdmin)
	if err != nil {
		gateway.WriteError(writer, err, principal.IsAdmin)
		return
	}
	gateway.WriteJSON(writer, FunctionDescription{Kind: protocol.GetRequestType(found.Kind())})
}

func (s *Server) findFunction(name string, isAdmin bool) (function.Function, error) {
	at, err := s.config.Store.GetFreshStamp(storageTimeout)
	if err != nil {
		return nil, function.NewError(function.CodeUnavailable, "storage is unavailable")
	}
	program, err := s.catalog.GetProgram(at)
	if err != nil {
		return nil, err
	}
	found, err := program.FindFunction(name)
	if err == nil && found.IsInternal() && !isAdmin {
		return nil, function.NewNotFoundError(name)
	}
	return found, err
}

func (s *Server) serveDeploy(writer http.ResponseWriter, request *http.Request) {
	bundle, err := gateway.ReadBody(writer, request, catalog.MaxBundleBytes)
	if err != nil {
		gateway.WriteError(writer, err, true)
		return
	}
	writer.Header().Set("Content-Type", "application/jsonl")
	send := func(event DeployEvent) {
		// A write fails only if the admin has gone, which ends the request's context.
		if json.NewEncoder(writer).Encode(event) == nil {
			_ = http.NewResponseController(writer).Flush()
		}
	}
	hasReported := false
	err = s.Deploy(request.Context(), bundle, func(message string) {
		hasReported = true
		send(DeployEvent{Message: message})
	})
	switch {
	case err == nil:
		send(DeployEvent{IsDone: true})
	case hasReported:
		send(DeployEvent{Error: gateway.DescribeError(err, true)})
	default:
		gateway.WriteError(writer, err, true)
	}
}

// Deploy makes a TypeScript bundle current, and describes its progress and its end to report.
func (s *Server) Deploy(ctx context.Context, bundle []byte, report func(message string)) error {
	lastReportTime := time.Now()
	deployment, err := s.catalog.Deploy(ctx, bundle, func(progress catalog.Progress) {
		if time.Since(lastReportTime) >= time.Second {
			lastReportTime = time.Now()
			report(fmt.Sprintf("Checking and indexing table %s: %d rows so far.", progress.Table, progress.RowCount))
		}
	})
	switch {
	case err != nil:
	case deployment.IsUnchanged:
		report("This version is already deployed.")
	default:
		report(fmt.Sprintf("Deployed %s and %s.",
			english.Plural(len(deployment.Functions), "function", ""), english.Plural(len(deployment.Tables), "table", "")))
	}
	return err
}
