package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"time"

	"github.com/readset/readset/bench/alternatives/process"
	"github.com/readset/readset/bench/alternatives/service"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/tools/bench/target"
)

const (
	// serviceCommand is the subcommand that calls runService.
	serviceCommand = "service"
	// configVariable holds a serviceConfig as JSON, which includes the database's password.
	configVariable = "ALTERNATIVES_SERVICE_CONFIG"
	// listenerDescriptor is that of the first of exec.Cmd.ExtraFiles.
	listenerDescriptor = 3
)

// serviceConfig is what one service process needs to know.
type serviceConfig struct {
	System, DatabaseAddress                       string
	Index, BatchSize, Concurrency, ProcessorCount int
	RoundInterval, CommitInterval                 time.Duration
	CachesRows                                    bool
	Credentials                                   target.Credentials
}

// startService returns the URL of a new service process, once that answers.
func startService(ctx context.Context, group *process.Group, config serviceConfig) (url string, err error) {
	executable, err := os.Executable()
	if err != nil {
		return "", err
	}
	encoded, err := json.Marshal(config)
	if err != nil {
		return "", err
	}
	listener, err := process.Listen()
	if err != nil {
		return "", err
	}
	defer listener.Close()
	file, err := listener.File()
	if err != nil {
		return "", err
	}
	defer file.Close()
	command := exec.Command(executable, serviceCommand)
	command.ExtraFiles = []*os.File{file}
	command.Env = append(os.Environ(), configVariable+"="+string(encoded), "GOGC=400", fmt.Sprintf("GOMAXPROCS=%d", config.ProcessorCount))
	if err := group.Start(fmt.Sprintf("service%d", config.Index), command); err != nil {
		return "", err
	}
	url = "http://" + listener.Addr().String()
	return url, process.WaitUntilReady(ctx, func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/metrics", nil)
		if err != nil {
			return err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		return response.Body.Close()
	})
}

// runService is the process that startService starts.
func runService(ctx context.Context) error {
	var config serviceConfig
	if err := json.Unmarshal([]byte(os.Getenv(configVariable)), &config); err != nil {
		return fmt.Errorf("%s: %w", configVariable, err)
	}
	listener, err := net.FileListener(os.NewFile(listenerDescriptor, "listener"))
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(os.Stderr, nil))
	authenticator, err := auth.New(ctx, auth.Config{AdminToken: config.Credentials.AdminToken, JWTSecret: config.Credentials.JWTSecret}, logger)
	if err != nil {
		return err
	}
	store, err := systems[config.System].openStore(ctx, config)
	if err != nil {
		return fmt.Errorf("connect to %s: %w", config.System, err)
	}
	return service.Serve(ctx, listener, service.Config{
		Store: store, Authenticator: authenticator, Logger: logger,
		RoundInterval: config.RoundInterval, CommitInterval: cmp.Or(config.CommitInterval, config.RoundInterval),
		BatchSize: config.BatchSize, Concurrency: config.Concurrency,
	})
}
