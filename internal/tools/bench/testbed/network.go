package testbed

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
)

// parentNamespaceVariable holds, in a process that RunInOwnNetwork started, the network namespace of its parent.
const parentNamespaceVariable = "READSET_BENCH_PARENT_NETWORK"

const (
	namespaceLink = "/proc/self/ns/net"
	filterTable   = "ip readset_bench"
)

// ErrChildFailed means that the process of RunInOwnNetwork failed, and has printed why.
var ErrChildFailed = errors.New("the run failed in its own network namespace")

var errSharedNetwork = errors.New("the network may be changed only in the benchmark's own namespace")

// HasOwnNetwork reports whether RunInOwnNetwork started this process.
func HasOwnNetwork() bool {
	own, err := os.Readlink(namespaceLink)
	parent := os.Getenv(parentNamespaceVariable)
	return err == nil && strings.HasPrefix(parent, "net:") && parent != own
}

// RunInOwnNetwork runs this process's command again in new user and network namespaces, where packet
// filters need no privilege and affect nothing else.
func RunInOwnNetwork(ctx context.Context) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	namespace, err := os.Readlink(namespaceLink)
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, executable, os.Args[1:]...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.Env = append(os.Environ(), parentNamespaceVariable+"="+namespace)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   syscall.SIGTERM,
	}
	if err := command.Start(); err != nil {
		return fmt.Errorf("create the user and network namespaces that network faults need: %w", err)
	}
	if err := command.Wait(); command.ProcessState.ExitCode() != 1 {
		return err
	}
	return ErrChildFailed
}

// PrepareOwnNetwork brings up the loopback interface and checks that packets can be filtered.
func PrepareOwnNetwork(ctx context.Context) error {
	if _, err := runNetworkTool(ctx, "ip", "link", "set", "lo", "up"); err != nil {
		return err
	}
	_, err := runNetworkTool(ctx, "nft", "list", "tables")
	return err
}

func runNetworkTool(ctx context.Context, name string, arguments ...string) (string, error) {
	if !HasOwnNetwork() {
		return "", errSharedNetwork
	}
	output, err := exec.CommandContext(ctx, name, arguments...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%.100s failed: %w: %s", strings.Join(append([]string{name}, arguments...), " "), err, output)
	}
	return string(output), nil
}

// Link is one direction between two nodes.
type Link struct{ From, To *Node }

func (n *Node) getIP() string {
	ip, _, _ := net.SplitHostPort(n.GetAddress())
	return ip
}

// CutLinks silently drops the packets of links until HealLinks. Clients' sockets are not affected.
func CutLinks(ctx context.Context, links []Link) error {
	var pairs []string
	for _, link := range links {
		pairs = append(pairs, link.From.getIP()+" . "+link.To.getIP())
	}
	// One set takes one lookup. With a rule for each link, every packet of the run would pass all of them.
	rule := fmt.Sprintf("ip saddr . ip daddr { %s } counter drop", strings.Join(pairs, ", "))
	// A drop on input is silent. On output, the sender's system call would fail.
	_, err := runNetworkTool(ctx, "nft", fmt.Sprintf("table %s { chain input { type filter hook input priority 0; %s; }; }", filterTable, rule))
	return err
}

var droppedPackets = regexp.MustCompile(`counter packets [1-9]`)

// HealLinks ends CutLinks. It fails if no packet was dropped, since the fault then tested nothing.
func HealLinks(ctx context.Context) error {
	listing, err := runNetworkTool(ctx, "nft", "list table "+filterTable)
	if err != nil {
		return err
	}
	if _, err := runNetworkTool(ctx, "nft", "delete table "+filterTable); err != nil {
		return err
	}
	if !droppedPackets.MatchString(listing) {
		return errors.New("the partition dropped no packet")
	}
	return nil
}
