package etcd

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/readset/readset/bench/alternatives/process"
)

const memberCount = 3

// StartCluster starts three members from the program in PATH, and returns their URLs, separated by commas.
func StartCluster(ctx context.Context, group *process.Group) (urls string, err error) {
	ports, err := process.FindFreePorts(2 * memberCount)
	if err != nil {
		return "", err
	}
	var clientURLs, peerURLs, members []string
	for index := range memberCount {
		clientURLs = append(clientURLs, fmt.Sprintf("http://127.0.0.1:%d", ports[2*index]))
		peerURLs = append(peerURLs, fmt.Sprintf("http://127.0.0.1:%d", ports[2*index+1]))
		members = append(members, fmt.Sprintf("etcd%d=%s", index, peerURLs[index]))
	}
	for index := range memberCount {
		name := fmt.Sprintf("etcd%d", index)
		command := exec.Command("etcd", "--name", name, "--data-dir", filepath.Join(group.Directory, name),
			"--listen-client-urls", clientURLs[index], "--advertise-client-urls", clientURLs[index],
			"--listen-peer-urls", peerURLs[index], "--initial-advertise-peer-urls", peerURLs[index],
			"--initial-cluster", strings.Join(members, ","), "--log-level", "error",
			"--max-txn-ops", "100000", "--quota-backend-bytes", "8589934592", "--auto-compaction-retention", "30m",
			// The Raft log makes a commit durable, so the B-tree can be written less often than every 100 ms.
			"--backend-batch-interval", "1s")
		command.Env = append(os.Environ(), "GOGC=400", "GOMAXPROCS=8")
		if err := group.Start(name, command); err != nil {
			return "", err
		}
	}
	client, err := newClient(clientURLs...)
	if err != nil {
		return "", err
	}
	defer client.Close()
	return strings.Join(clientURLs, ","), process.WaitUntilReady(ctx, func(ctx context.Context) error {
		_, err := client.Get(ctx, "readiness")
		return err
	})
}

func newClient(urls ...string) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{Endpoints: urls, Logger: zap.NewNop()})
}
