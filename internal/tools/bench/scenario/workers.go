package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/readset/readset/internal/tools/bench/generator"
	"github.com/readset/readset/internal/tools/bench/target"
)

// WorkerCommand is the subcommand of this executable that calls RunWorker.
const WorkerCommand = "worker"

// workerGCPercent trades memory for fewer collections, whose pauses would count as latency.
const workerGCPercent = 300

// pipes joins the two directions of a local worker's connection.
type pipes struct {
	io.ReadCloser
	io.WriteCloser
}

func (p pipes) Close() error { return errors.Join(p.ReadCloser.Close(), p.WriteCloser.Close()) }

// RunWorker generates load for the run at coordinatorAddress, or, if that is empty, for the parent
// process on standard input and output. It returns when the run ends.
func RunWorker(ctx context.Context, coordinatorAddress string, open target.Opener) error {
	debug.SetGCPercent(workerGCPercent)
	if coordinatorAddress == "" {
		return generator.Serve(ctx, pipes{os.Stdin, os.Stdout}, open)
	}
	for {
		connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", coordinatorAddress)
		if err == nil {
			return generator.Serve(ctx, connection, open)
		}
		// The run may not have started yet.
		if !errors.Is(err, syscall.ECONNREFUSED) || sleep(ctx, time.Second) != nil {
			return fmt.Errorf("connect to the run at %s: %w", coordinatorAddress, err)
		}
	}
}

func (r *run) startLocalWorkers(ctx context.Context) (connections []io.ReadWriteCloser, err error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	for range r.WorkerCount {
		command := exec.CommandContext(ctx, executable, WorkerCommand)
		command.Stderr = os.Stderr
		command.Env = append(os.Environ(),
			"READSET_ADMIN_TOKEN="+r.Credentials.AdminToken, "READSET_JWT_SECRET="+r.Credentials.JWTSecret,
			fmt.Sprintf("GOMAXPROCS=%d", max(2, runtime.GOMAXPROCS(0)/r.WorkerCount)))
		output, outputErr := command.StdoutPipe()
		input, inputErr := command.StdinPipe()
		if err := errors.Join(outputErr, inputErr); err != nil {
			return nil, err
		}
		if err := command.Start(); err != nil {
			return nil, fmt.Errorf("start a worker: %w", err)
		}
		r.addCleanup(func() {
			_ = command.Process.Kill()
			_ = command.Wait()
		})
		connections = append(connections, pipes{output, input})
	}
	return connections, nil
}

func (r *run) acceptRemoteWorkers(ctx context.Context) (connections []io.ReadWriteCloser, err error) {
	listener, err := (&net.ListenConfig{}).Listen(ctx, "tcp", r.WorkerAddress)
	if err != nil {
		return nil, fmt.Errorf("--listen-for-workers: %w", err)
	}
	defer func() { _ = listener.Close() }()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for len(connections) < r.WorkerCount {
		r.Logger.Info("waiting for workers", "address", listener.Addr(), "connected", len(connections), "expected", r.WorkerCount)
		connection, err := listener.Accept()
		if err != nil {
			return nil, fmt.Errorf("accept a worker: %w", err)
		}
		r.addCleanup(func() { _ = connection.Close() })
		connections = append(connections, connection)
	}
	return connections, nil
}
