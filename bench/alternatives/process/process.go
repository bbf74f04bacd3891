// Package process starts the child processes of a benchmark, and measures their resource use.
package process

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/readset/readset/internal/tools/bench/affinity"
)

const (
	startTimeout = time.Minute
	pollInterval = 50 * time.Millisecond
)

// Group is a set of long-running children.
type Group struct {
	// Directory holds the data and the log of each child.
	Directory string
	CPUs      affinity.CPUs
	// OnExit is called when a child exits, also after Stop.
	OnExit func(error)

	children []child
}

type child struct {
	process *os.Process
	exited  chan struct{}
}

// Start runs command with its output in the file name.log.
func (g *Group) Start(name string, command *exec.Cmd) error {
	log, err := os.Create(filepath.Join(g.Directory, name+".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	arguments := g.CPUs.PinCommand(command.Args...)
	if command.Path, err = exec.LookPath(arguments[0]); err != nil {
		return err
	}
	command.Args, command.Stdout, command.Stderr = arguments, log, log
	if command.SysProcAttr == nil {
		command.SysProcAttr = &syscall.SysProcAttr{}
	}
	command.SysProcAttr.Pdeathsig = syscall.SIGQUIT
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	exited := make(chan struct{})
	g.children = append(g.children, child{command.Process, exited})
	go func() {
		defer close(exited)
		_ = command.Wait() // ProcessState describes the exit
		output, _ := os.ReadFile(log.Name())
		g.OnExit(fmt.Errorf("%s ended with %s; its log ends with:\n%s", name, command.ProcessState, output[max(0, len(output)-1000):]))
	}()
	return nil
}

// Stop ends all children. SIGQUIT is the immediate shutdown of PostgreSQL, which also frees its shared memory.
func (g *Group) Stop() {
	for _, child := range slices.Backward(g.children) {
		_ = child.process.Signal(syscall.SIGQUIT) // fails if the child has exited
		<-child.exited
	}
}

// Usage is a sum over processes.
type Usage struct {
	CPUSeconds    float64 // user and system, including children that have exited
	ResidentBytes float64 // shared memory counts once for each process
}

// MeasureUsage covers the children of g, and their own children.
func (g *Group) MeasureUsage() (usage Usage, err error) {
	const ticksPerSecond = 100 // USER_HZ
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		stat, err := process.Stat()
		if err == nil && slices.ContainsFunc(g.children, func(c child) bool { return c.process.Pid == stat.PID || c.process.Pid == stat.PPID }) {
			usage.CPUSeconds += stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/ticksPerSecond
			usage.ResidentBytes += float64(stat.ResidentMemory())
		}
	}
	return usage, err
}

// Listen opens a free loopback port.
func Listen() (*net.TCPListener, error) {
	return net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
}

// FindFreePorts returns distinct loopback ports, for programs that cannot inherit a listener.
func FindFreePorts(count int) (ports []int, err error) {
	for range count {
		listener, err := Listen()
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		ports = append(ports, listener.Addr().(*net.TCPAddr).Port)
	}
	return ports, nil
}

// WaitUntilReady calls probe until it returns nil.
func WaitUntilReady(ctx context.Context, probe func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		err := probe(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return errors.Join(context.Cause(ctx), err)
		}
	}
}
