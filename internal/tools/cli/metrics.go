package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/readset/readset/internal/cluster/certs"
	"github.com/readset/readset/internal/server/auth"
)

// metricsEndpoint serves the metrics and the profiles of a process other than a server.
type metricsEndpoint struct {
	httpAddress, certsDirectory, adminTokenFile string
}

func (s *metricsEndpoint) serveHTTP(ctx context.Context, metrics prometheus.Gatherer, logger *slog.Logger) (*http.Server, error) {
	adminToken, err := readSecret(s.adminTokenFile, adminTokenVariable)
	if err != nil {
		return nil, fmt.Errorf("--admin-token-file: %w", err)
	}
	authenticator, err := auth.New(ctx, auth.Config{AdminToken: adminToken}, logger)
	if err != nil {
		return nil, err
	}
	listener, isLoopback, err := s.listenForHTTP()
	if err != nil {
		return nil, err
	}
	originPolicy, err := auth.NewOriginPolicy(nil, isLoopback)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	profiles := http.NewServeMux()
	profiles.HandleFunc("/", pprof.Index)
	profiles.HandleFunc("/debug/pprof/profile", pprof.Profile)
	profiles.HandleFunc("/debug/pprof/trace", pprof.Trace)
	routes := http.NewServeMux()
	routes.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	routes.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	routes.Handle("GET /debug/pprof/", guardHandler(authenticator.CheckAdmin, http.StatusUnauthorized, profiles))
	server := &http.Server{
		Handler:           guardHandler(originPolicy.Check, http.StatusForbidden, routes),
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			logger.Error("the HTTP listener failed", "error", err)
		}
	}()
	return server, nil
}

// listenForHTTP uses TLS beyond loopback, where the admin token would otherwise travel in the clear.
func (s *metricsEndpoint) listenForHTTP() (listener net.Listener, isLoopback bool, err error) {
	address, err := net.ResolveTCPAddr("tcp", s.httpAddress)
	switch {
	case err != nil:
		return nil, false, fmt.Errorf("--http-listen: %w", err)
	case address.IP.IsLoopback():
		listener, err = net.Listen("tcp", address.String())
		return listener, true, err
	case s.certsDirectory == "":
		return nil, false, fmt.Errorf("refusing --http-listen %s, beyond loopback, without --certs-dir", s.httpAddress)
	}
	config, err := certs.LoadHTTPSConfig(s.certsDirectory)
	if err != nil {
		return nil, false, err
	}
	listener, err = tls.Listen("tcp", address.String(), config)
	return listener, false, err
}

// guardHandler answers with status if check fails.
func guardHandler(check func(*http.Request) error, status int, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := check(request); err != nil {
			http.Error(writer, err.Error(), status)
			return
		}
		next.ServeHTTP(writer, request)
	})
}
