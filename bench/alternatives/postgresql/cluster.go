package postgresql

import (
	"context"
	"crypto/rand"
	_ "embed"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/jackc/pgx/v5"

	"github.com/readset/readset/bench/alternatives/process"
)

//go:embed schema.sql
var schema string

// nobodyID is the user that runs PostgreSQL, which refuses to run as root.
const nobodyID = 65534

// settings keep fsync, full_page_writes and synchronous_commit on, as they are by default.
var settings = []string{
	"listen_addresses=127.0.0.1", "unix_socket_directories=", "max_connections=400",
	// A commit is acknowledged once it is on the disks of two of the three nodes.
	"synchronous_standby_names=ANY 1 (standby1, standby2)", "hot_standby=off",
	"wal_level=logical", "max_wal_senders=32", "max_replication_slots=32",
	// All data stays in memory, and no checkpoint falls into a short run.
	"shared_buffers=4GB", "max_wal_size=32GB", "checkpoint_timeout=30min",
	// The initial rows are vacuumed and analyzed before the measurement starts.
	"autovacuum_naptime=5s", "autovacuum_vacuum_cost_delay=0",
	// Every statement is planned once, as nested index scans.
	"plan_cache_mode=force_generic_plan", "jit=off", "max_parallel_workers_per_gather=0", "random_page_cost=1.1",
	"enable_seqscan=off", "enable_bitmapscan=off", "enable_hashjoin=off", "enable_mergejoin=off", "enable_memoize=off",
}

// StartCluster starts a primary and two standbys from the programs in PATH, and returns the primary's URL.
func StartCluster(ctx context.Context, group *process.Group) (url string, err error) {
	ports, err := process.FindFreePorts(3)
	if err != nil {
		return "", err
	}
	password, passwordPath := rand.Text(), filepath.Join(group.Directory, "password")
	if err := os.WriteFile(passwordPath, []byte(password), 0o600); err != nil {
		return "", err
	}
	var credential *syscall.Credential
	if os.Getuid() == 0 {
		credential = &syscall.Credential{Uid: nobodyID, Gid: nobodyID}
		if err := errors.Join(os.Chown(group.Directory, nobodyID, nobodyID), os.Chown(passwordPath, nobodyID, nobodyID)); err != nil {
			return "", err
		}
	}
	makeCommand := func(program string, arguments ...string) *exec.Cmd {
		command := exec.Command(program, arguments...)
		command.Dir, command.Env = group.Directory, append(os.Environ(), "PGPASSWORD="+password)
		command.SysProcAttr = &syscall.SysProcAttr{Credential: credential}
		return command
	}
	startNode := func(name string, port int, initialization *exec.Cmd) error {
		if output, err := initialization.CombinedOutput(); err != nil {
			return fmt.Errorf("initialize %s: %w: %s", name, err, output)
		}
		arguments := []string{"-D", name, "-p", strconv.Itoa(port), "--cluster_name=" + name}
		for _, setting := range settings {
			arguments = append(arguments, "--"+setting)
		}
		return group.Start(name, makeCommand("postgres", arguments...))
	}

	initialization := makeCommand("initdb", "-D", "primary", "-U", "postgres", "--auth=scram-sha-256", "--pwfile=password",
		"--no-locale", "--encoding=UTF8", "--no-sync")
	if err := startNode("primary", ports[0], initialization); err != nil {
		return "", err
	}
	url = fmt.Sprintf("postgres://postgres:%s@127.0.0.1:%d/postgres?sslmode=disable", password, ports[0])
	var connection *pgx.Conn
	if err := process.WaitUntilReady(ctx, func(ctx context.Context) (err error) {
		connection, err = pgx.Connect(ctx, url)
		return err
	}); err != nil {
		return "", err
	}
	defer func() { _ = connection.Close(ctx) }()
	for index := 1; index < len(ports); index++ {
		name := fmt.Sprintf("standby%d", index)
		backup := makeCommand("pg_basebackup", "-D", name, "-h", "127.0.0.1", "-p", strconv.Itoa(ports[0]), "-U", "postgres",
			"--write-recovery-conf", "--checkpoint=fast", "--create-slot", "--slot="+name, "--no-sync")
		if err := startNode(name, ports[index], backup); err != nil {
			return "", err
		}
	}
	if err := process.WaitUntilReady(ctx, func(ctx context.Context) error {
		const statement = "select from pg_stat_replication where sync_state = 'quorum' having count(*) = 2"
		return connection.QueryRow(ctx, statement).Scan()
	}); err != nil {
		return "", fmt.Errorf("wait for two quorum standbys: %w", err)
	}
	_, err = connection.Exec(ctx, schema)
	return url, err
}
