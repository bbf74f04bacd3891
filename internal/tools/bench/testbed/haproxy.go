package testbed

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

// socketsPerProxy leaves each process of HAProxy, which needs two descriptors for a socket, room for the dials of a failover.
const socketsPerProxy = 4000

// haproxyConfig is that of docs/proxies.md, without TLS.
const haproxyConfig = `global
    nbthread 1
defaults
    mode http
    timeout connect 1s
    timeout client 50s
    timeout server 3m
    timeout tunnel 1h
    option redispatch
frontend readset
    bind %s
    default_backend servers
backend servers
    balance %s
    option httpchk GET /readyz
`

// StartHAProxy puts the program haproxy in front of the servers until ctx ends, and returns its URL. Enough processes for
// socketCount clients share that port. algorithm is the argument of the directive "balance".
func (c *Cluster) StartHAProxy(ctx context.Context, algorithm string, socketCount int) (url string, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	address, configFile := listener.Addr().String(), c.local.GetPath("haproxy.cfg")
	_ = listener.Close() // it only reserved the port
	config := fmt.Appendf(nil, haproxyConfig, address, algorithm)
	for _, server := range c.ListServers() {
		config = fmt.Appendf(config, "    server %s %s check\n", server, server.GetAddress())
	}
	if err := os.WriteFile(configFile, config, 0o600); err != nil {
		return "", err
	}
	if output, err := exec.CommandContext(ctx, "haproxy", "-c", "-f", configFile).CombinedOutput(); err != nil {
		return "", fmt.Errorf("check the configuration of haproxy: %w: %s", err, bytes.TrimSpace(output))
	}
	for range 1 + socketCount/socketsPerProxy {
		var log strings.Builder
		command := exec.CommandContext(ctx, "haproxy", "-f", configFile)
		command.Stderr, command.SysProcAttr = &log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := command.Start(); err != nil {
			return "", err
		}
		go func() {
			if err := command.Wait(); ctx.Err() == nil {
				c.options.OnCrash(fmt.Errorf("haproxy ended by itself: %w: %s", err, log.String()))
			}
		}()
	}
	time.Sleep(pollInterval) // clients retry, but would all reach the process that listens first
	return "http://" + address, nil
}
