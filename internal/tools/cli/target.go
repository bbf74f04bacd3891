package cli

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/gobwas/ws"
	"github.com/spf13/cobra"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/auth"
)

// serverTarget is the subscription server that a command calls.
type serverTarget struct {
	url          string
	token        string // the admin token or a JWT; may be empty
	tlsConfig    *tls.Config
	idleTimeout  time.Duration // of sendRequest; 0 for none
	retryTimeout time.Duration // how long sendRequest repeats a refused request
}

// transferIdleTimeout outlasts the longest wait of a server for storage, in an import or export. Tests shorten it.
var transferIdleTimeout = 2 * time.Minute

// targetFlags select a serverTarget.
type targetFlags struct {
	url, adminTokenFile, authorityFile string
}

func (f *targetFlags) register(command *cobra.Command) {
	command.Flags().StringVar(&f.url, "url", "", "URL of a subscription server (default: the one running on this machine)")
	command.Flags().StringVar(&f.adminTokenFile, "admin-token-file", "", "file with the admin token (default: READSET_ADMIN_TOKEN, or that of the server on this machine)")
	command.Flags().StringVar(&f.authorityFile, "ca-file", "", "PEM file with the authority of the server's certificate (default: the system's)")
}

func (f *targetFlags) resolve() (*serverTarget, error) {
	local, err := findLocalServer(strings.TrimSuffix(f.url, "/"))
	if err != nil {
		return nil, err
	}
	target := &serverTarget{url: local.URL, retryTimeout: defaultRetryTimeout}
	if target.token, err = readSecret(f.adminTokenFile, adminTokenVariable); err != nil {
		return nil, err
	}
	if target.token == "" && local.AdminTokenFile != "" {
		if target.token, err = auth.ReadSecret(local.AdminTokenFile); err != nil {
			return nil, err
		}
	}
	if f.authorityFile != "" {
		certificates, err := os.ReadFile(f.authorityFile)
		if err != nil {
			return nil, err
		}
		target.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !target.tlsConfig.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("--ca-file %s holds no PEM certificate", f.authorityFile)
		}
	}
	return target, nil
}

// The variables that hold secrets. They have no flags, which would show them in process lists.
const (
	adminTokenVariable = "READSET_ADMIN_TOKEN"
	jwtSecretVariable  = "READSET_JWT_SECRET"
	tokenVariable      = "READSET_TOKEN"
)

// readSecret returns the contents of path, or the environment variable if path is empty.
func readSecret(path, variable string) (string, error) {
	if path == "" {
		return strings.TrimSpace(os.Getenv(variable)), nil
	}
	return auth.ReadSecret(path)
}

// connect returns a client. Until it has connected once, a failure that is no retryable refusal
// calls onFailure, so that a wrong URL or token ends the command instead of being retried.
func (t *serverTarget) connect(onFailure func(error)) (*client.Client, error) {
	hasConnected, deadline := false, time.Now().Add(t.retryTimeout)
	return client.New(client.Options{
		URLs:      []string{t.url},
		TLSConfig: t.tlsConfig,
		GetToken:  func(context.Context) (string, error) { return t.token, nil },
		OnConnectionChange: func(serverURL string, err error) {
			refusal, isRefusal := errors.AsType[*client.Error](err)
			status, _ := errors.AsType[ws.StatusError](err)
			if status == http.StatusBadRequest {
				err = fmt.Errorf("%w; a proxy must forward the headers Upgrade and Connection of a WebSocket", err)
			}
			isRetried := (isRefusal || status >= http.StatusInternalServerError || status == http.StatusTooManyRequests) && time.Now().Before(deadline)
			if err != nil && !hasConnected && !isRetried || isRefusal && !refusal.IsRetryable {
				onFailure(fmt.Errorf("%s: %w", serverURL, err))
			}
			hasConnected = hasConnected || err == nil
		},
	})
}

// describeFailure adds what only the admin receives to the text of a server's error.
func describeFailure(err error) error {
	failure, ok := errors.AsType[*protocol.Error](err)
	if ok && failure.Data != nil {
		err = fmt.Errorf("%w\ndata: %s", err, failure.Data)
	}
	if ok && failure.Detail != "" {
		err = fmt.Errorf("%w\n%s", err, failure.Detail)
	}
	return err
}
