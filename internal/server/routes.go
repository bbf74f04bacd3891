package server

import (
	"net/http"
	"net/http/pprof"
	"net/url"
	"strings"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/admin"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/dashboard"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/gateway"
)

// FunctionDescription is the answer to a GET of GetFunctionPath.
type FunctionDescription struct {
	Kind string `json:"kind"` // the name of a function.Kind
}

// GetFunctionPath returns the path that describes a function to a caller who may call it.
func GetFunctionPath(name string) string { return "/v1/function?name=" + url.QueryEscape(name) }

func (s *Server) addRoutes() {
	s.gateway.HandlePublic("GET /metrics", promhttp.HandlerFor(s.config.Registry, promhttp.HandlerOpts{}))
	if s.config.PublicFiles != nil {
		s.gateway.HandleFiles(s.config.PublicFiles)
	} else {
		s.gateway.HandlePublic("GET /{$}", http.HandlerFunc(redirectToDashboard))
	}
	s.gateway.HandlePublic("GET "+strings.TrimSuffix(dashboard.Path, "/"), http.HandlerFunc(redirectToDashboard))
	s.gateway.HandleCaller(http.MethodGet, "/v1/function", s.serveFunction)
	s.gateway.HandleAdmin("/admin/", http.NotFoundHandler())
	s.gateway.HandleAdmin("GET "+DeployTimestampPath, http.HandlerFunc(s.serveDeployTimestamp))
	s.gateway.HandleAdmin("POST "+DeployPath, http.HandlerFunc(s.serveDeploy))
	s.gateway.HandleAdmin("POST "+DeployDryRunPath, http.HandlerFunc(s.serveDeploy))
	s.gateway.HandleAdmin("POST "+DeployGoPath, http.HandlerFunc(s.serveDeploy))
	s.gateway.HandleActions(s.actions)
	s.addAdminEndpoints(s.jobs.ListEndpoints())
	s.addAdminEndpoints(s.variables.ListEndpoints())
	s.gateway.HandleAdmin("/debug/pprof/", http.HandlerFunc(pprof.Index))
	s.gateway.HandleAdmin("/debug/pprof/profile", http.HandlerFunc(pprof.Profile))
	s.gateway.HandleAdmin("/debug/pprof/trace", http.HandlerFunc(pprof.Trace))
}

func (s *Server) addAdminEndpoints(endpoints []admin.Endpoint) {
	for _, endpoint := range endpoints {
		s.gateway.HandleAdmin(endpoint.Pattern, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			var result any
			body, err := gateway.ReadBody(writer, request, endpoint.MaxBodyBytes)
			if err == nil {
				result, err = endpoint.Serve(admin.Request{Context: request.Context(), Parameters: request.URL.Query(), Body: body, Writer: writer})
			}
			if err != nil {
				gateway.WriteError(writer, function.ToStorageError(err), true)
			} else if result != nil {
				gateway.WriteJSON(writer, result)
			}
		}))
	}
}

// redirectToDashboard uses a relative path, which keeps the prefix under which a proxy serves it.
func redirectToDashboard(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Location", "."+dashboard.Path)
	writer.WriteHeader(http.StatusFound)
}

func (s *Server) serveFunction(writer http.ResponseWriter, request *http.Request, principal auth.Principal) {
	found, err := s.findFunction(request.URL.Query().Get("name"), principal.IsAdmin)
	if err != nil {
		gateway.WriteError(writer, err, principal.IsAdmin)
		return
	}
	gateway.WriteJSON(writer, FunctionDescription{Kind: found.Kind().String()})
}

func (s *Server) findFunction(name string, isAdmin bool) (function.Function, error) {
	at, err := s.config.Store.GetFreshStamp(storageTimeout)
	if err != nil {
		return nil, function.NewError(errorcode.Unavailable, "storage is unavailable")
	}
	program, err := s.catalog.GetProgram(at)
	if err != nil {
		return nil, function.ToStorageError(err)
	}
	found, err := program.FindFunction(name)
	if err == nil && found.IsInternal() && !isAdmin {
		return nil, function.NewNotFoundError(name)
	}
	return found, err
}
