package testbed

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/readset/readset/internal/tools/bench/target"
)

// socketsPerProxy leaves each process of HAProxy, which needs two descriptors for a socket, room for the dials of a failover.
const socketsPerProxy = 4000

// haproxyConfig is that of docs/proxies.md, without TLS, and with fewer threads than the default of one for each core, since several
// processes share the machine. A single thread accepts only about 400 connections a second beside its other work.
const haproxyConfig = `global
    nbthread 3
    h2-workaround-bogus-websocket-clients
defaults
    mode http
    timeout connect 1s
    timeout client 50s
    timeout server 3m
    timeout tunnel 1h
    option redispatch
frontend readset
    bind %s
    option forwardfor
    http-request set-header X-Forwarded-Proto %%[ssl_fc,iif(https,http)]
    default_backend servers
backend servers
    balance %s
    source %s
    option httpchk GET /readyz
    option allbackups
    acl is_stream path /v1/subscribe
    http-request set-timeout server 2s if is_stream !{ urlp(maxStalenessMs) -m found }
    retry-on conn-failure response-timeout
    http-request disable-l7-retry unless is_stream
    option srvtcpka
    srvtcpka-idle 2s
    srvtcpka-intvl 1s
    default-server inter 250ms fastinter 50ms fall 2
`

// StartHAProxy puts the program haproxy in front of the servers until ctx ends, and returns its URL. Enough processes for
// socketCount clients share that port. algorithm is the argument of the directive "balance".
func (c *Cluster) StartHAProxy(ctx context.Context, algorithm string, socketCount int) (url string, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	address := listener.Addr().String()
	_ = listener.Close() // it only reserved the port
	for index := range 1 + socketCount/socketsPerProxy {
		configFile, err := c.writeHAProxyConfig(index, address, algorithm)
		if err != nil {
			return "", err
		}
		var log strings.Builder
		command := exec.CommandContext(ctx, "haproxy", "-f", configFile)
		command.Stderr, command.SysProcAttr = &log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := command.Start(); err != nil {
			return "", fmt.Errorf("--haproxy: %w", err)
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

// writeHAProxyConfig gives each process its own source address, since a connect becomes slow once half the ports of one are in use.
func (c *Cluster) writeHAProxyConfig(index int, address, algorithm string) (configFile string, err error) {
	source := target.ClientHosts.Addr().As4()
	source[3] = byte(1 + index)
	config := fmt.Appendf(nil, haproxyConfig, address, algorithm, netip.AddrFrom4(source))
	for _, server := range c.ListServers() {
		config = fmt.Appendf(config, "    server %s %s tcp-ut 5s check\n    server %[1]s-unchecked %[2]s tcp-ut 5s backup\n", server, server.GetAddress())
	}
	configFile = c.local.GetPath(fmt.Sprintf("haproxy-%d.cfg", index))
	return configFile, os.WriteFile(configFile, config, 0o600)
}
