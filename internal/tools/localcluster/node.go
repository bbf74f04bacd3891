package localcluster

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"time"
)

// The roles of a Node.
const (
	RoleStorage = "storage"
	RoleServer  = "server"
)

const (
	// stopTimeout is how long a node has between SIGTERM and SIGKILL.
	stopTimeout  = 20 * time.Second
	pollInterval = 20 * time.Millisecond
	logTailBytes = 2000
)

// Node is one process, as cluster.json describes it. Calls for one Node must not overlap.
type Node struct {
	Role          string   `json:"role"`
	Name          string   `json:"name"`
	PID           int      `json:"pid"`
	DataDirectory string   `json:"dataDir,omitempty"` // of a storage node
	Address       string   `json:"address"`           // the host:port of its main listener
	URL           string   `json:"url,omitempty"`     // of a server
	AdminURL      string   `json:"adminUrl"`          // serves /metrics, /healthz and /debug/pprof
	LogFile       string   `json:"logFile"`
	Command       []string `json:"command"`

	cluster *Cluster
	process *process
}

type process struct {
	handle *os.Process
	exited chan struct{}
	err    error // valid once exited is closed
}

// clearedVariables say how a node of another cluster is reached. The command that starts a local cluster decides that itself.
var clearedVariables = []string{
	"READSET_CERTS_DIR=", "READSET_TLS_CERT_FILE=", "READSET_TLS_KEY_FILE=", "READSET_ADVERTISE=", "READSET_ADVERTISE_URL=", "READSET_SOURCE_IP=",
}

// Start runs the node's command. The previous process, if any, must have ended.
func (n *Node) Start() error {
	if n.IsRunning() {
		return fmt.Errorf("%s is already running as process %d", n.Name, n.PID)
	}
	logFile, err := os.OpenFile(n.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(n.Command[0], n.Command[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, newProcessAttributes()
	command.Env = slices.Concat([]string{"READSET_DRAIN_DELAY=0s"}, os.Environ(), clearedVariables, n.cluster.options.Environment) // there is no load balancer
	running, started := &process{exited: make(chan struct{})}, make(chan error)
	go func() {
		runtime.LockOSThread() // the child dies with this thread
		err := command.Start()
		if started <- err; err != nil {
			return
		}
		running.err = command.Wait()
		close(running.exited)
		n.cluster.reportExit(n, running.err)
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	running.handle = command.Process
	return n.cluster.recordStart(n, running)
}

// IsRunning reports whether the node's process exists, paused or not.
func (n *Node) IsRunning() bool {
	if n.process == nil {
		return false
	}
	select {
	case <-n.process.exited:
		return false
	default:
		return true
	}
}

// Kill sends SIGKILL, and waits until the process has ended.
func (n *Node) Kill() {
	if n.sendSignal(syscall.SIGKILL) {
		<-n.process.exited
	}
}

// Pause sends SIGSTOP. On Linux it waits until all threads have stopped, which run on until one of them is scheduled to take the signal.
func (n *Node) Pause() {
	if n.sendSignal(syscall.SIGSTOP) && n.IsRunning() {
		waitUntilStopped(n.process.handle.Pid)
	}
}

// Resume sends SIGCONT.
func (n *Node) Resume() { n.sendSignal(syscall.SIGCONT) }

// Stop sends SIGTERM, and waits until the process has ended. It kills one that takes too long.
func (n *Node) Stop() {
	if !n.sendSignal(syscall.SIGTERM) {
		return
	}
	n.Resume()
	select {
	case <-n.process.exited:
	case <-time.After(stopTimeout):
		n.Kill()
	}
}

// sendSignal reports whether the node has had a process.
func (n *Node) sendSignal(signal syscall.Signal) bool {
	if n.process != nil {
		_ = n.process.handle.Signal(signal) // fails only if the process has ended
	}
	return n.process != nil
}

// WaitUntilReady returns when a storage node is up, or a server can reach storage. It fails with the
// end of the node's log if the process ends first.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	if n.Role == RoleServer {
		return n.waitForEndpoint(ctx, "/readyz")
	}
	return n.waitForEndpoint(ctx, "/healthz")
}

func (n *Node) waitForEndpoint(ctx context.Context, path string) error {
	ctx, cancel := context.WithTimeout(ctx, startupTimeout)
	defer cancel()
	for !n.cluster.isHealthy(ctx, n.AdminURL+path) {
		select {
		case <-n.process.exited:
			return n.describeFailure(fmt.Errorf("ended: %w", n.process.err))
		case <-ctx.Done():
			return n.describeFailure(fmt.Errorf("is not ready: %w", context.Cause(ctx)))
		case <-time.After(pollInterval):
		}
	}
	return nil
}

func (c *Cluster) isHealthy(ctx context.Context, url string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return false
	}
	response, err := c.httpTransport.RoundTrip(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func (n *Node) describeFailure(cause error) error {
	var tail []byte
	if file, err := os.Open(n.LogFile); err == nil {
		defer file.Close()
		_, _ = file.Seek(-logTailBytes, io.SeekEnd) // fails for a shorter file, which is then read whole
		tail, _ = io.ReadAll(file)
	}
	return fmt.Errorf("%s %w; %s ends with:\n%s", n.Name, cause, n.LogFile, bytes.TrimSpace(tail))
}
