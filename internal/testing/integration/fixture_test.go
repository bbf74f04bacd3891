package integration

import (
	"bytes"
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/tools/cli"
	"github.com/readset/readset/internal/tools/localcluster"
)

const (
	testTimeout = 60 * time.Second
	// childVariable makes the test binary act as the readset binary. Every descendant inherits it, so
	// that none runs the tests again.
	childVariable = "INTEGRATION_TEST_CHILD"
	// clockOffsetVariable holds the host.WallClockOffset of a child.
	clockOffsetVariable = "INTEGRATION_TEST_CLOCK_OFFSET"
)

func TestMain(m *testing.M) {
	if os.Getenv(childVariable) != "" {
		host.WallClockOffset, _ = time.ParseDuration(os.Getenv(clockOffsetVariable)) // 0 if it is not set
		if version := os.Getenv(goVersionVariable); version != "" {
			readset.Main(newVersionApp(version))
			return
		}
		cli.Main(cli.Options{})
		return
	}
	if err := os.Setenv(childVariable, "1"); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

func getCommand(t *testing.T, arguments ...string) []string {
	executable, err := os.Executable()
	require.NoError(t, err)
	return append([]string{executable}, arguments...)
}

// runCommand returns the standard output of a readset command, and its standard error in the error.
func runCommand(t *testing.T, arguments ...string) (string, error) {
	return runProgram(t, getCommand(t, arguments...)...)
}

// runProgram is runCommand for the executable arguments[0].
func runProgram(t *testing.T, arguments ...string) (string, error) {
	output, err := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = errors.Join(err, errors.New(string(exit.Stderr)))
	}
	return string(output), err
}

type testCluster struct {
	*localcluster.Cluster
	t      *testing.T
	client *kvclient.Client
}

func startCluster(t *testing.T, options localcluster.Options) *testCluster {
	options.DataDirectory = t.TempDir()
	c := &testCluster{Cluster: startClusterInDirectory(t, options), t: t}
	c.client = c.newClient()
	return c
}

func (c *testCluster) newClient() *kvclient.Client {
	client, err := c.NewClient()
	require.NoError(c.t, err)
	c.t.Cleanup(client.Close)
	return client
}

func (c *testCluster) runAdminCommand(arguments ...string) (string, error) {
	return runCommand(c.t, append(arguments, "--join", strings.Join(c.GetStorageAddresses(), ","))...)
}

func (c *testCluster) requireAdminCommand(arguments ...string) string {
	c.t.Helper()
	output, err := c.runAdminCommand(arguments...)
	require.NoError(c.t, err)
	return output
}

func (c *testCluster) splitRegions(names ...string) {
	var keys [][]byte
	for _, name := range names {
		keys = append(keys, getKey(name))
	}
	require.NoError(c.t, c.client.SplitRegions(keys, testTimeout))
}

func getKey(name string) []byte { return append([]byte{kv.TablePrefix}, name...) }

func getPrefixSpan(prefix string) kv.Span {
	return kv.Span{Start: getKey(prefix), End: kv.GetPrefixEnd(getKey(prefix))}
}

// transaction is one attempt of runTransaction. After a failed read, its other calls do nothing.
type transaction struct {
	kv.Transaction
	client *kvclient.Client
	err    error
}

// scan returns the values in span by key name.
func (t *transaction) scan(span kv.Span) map[string]string {
	t.Reads = append(t.Reads, span)
	values := map[string]string{}
	for t.err == nil && span.Start != nil {
		var results []kv.ReadResult
		if results, t.err = t.client.Read(t.Snapshot, []kv.ReadRange{{Span: span}}, testTimeout); t.err == nil {
			for _, pair := range results[0].Pairs {
				values[string(pair.Key[1:])] = string(pair.Value)
			}
			span.Start = results[0].ResumeKey
		}
	}
	return values
}

func (t *transaction) get(name string) string { return t.scan(kv.Span{Start: getKey(name)})[name] }

func (t *transaction) put(name, value string) {
	t.Writes = append(t.Writes, kv.Pair{Key: getKey(name), Value: []byte(value)})
}

// runTransaction executes one request until it commits, and returns the reply of the attempt that did.
func runTransaction(client *kvclient.Client, body func(*transaction) string) (string, kv.Timestamp, error) {
	request := kv.Request{TimeMillis: uint64(time.Now().UnixMilli())}
	_, _ = rand.Read(request.Hash[:])
	priority := kv.Priority{Timestamp: uint64(time.Now().UnixMicro()), Nonce: mathrand.Uint64()}
	for attemptCount, deadline := 1, time.Now().Add(testTimeout); ; attemptCount++ {
		attempt := &transaction{client: client, Transaction: kv.Transaction{Priority: priority, Requests: []kv.Request{request}}}
		attempt.Snapshot, attempt.err = client.GetFreshStamp(testTimeout)
		if attempt.Requests[0].Reply = []byte(body(attempt)); attempt.err != nil {
			return "", 0, attempt.err
		}
		attempt.Reads = kv.NewSpanSet(attempt.Reads)
		slices.SortFunc(attempt.Writes, func(a, b kv.Pair) int { return bytes.Compare(a.Key, b.Key) })
		result, err := client.Commit(&attempt.Transaction, testTimeout)
		switch isRetryable := errors.Is(err, kv.ErrConflict) || errors.Is(err, kv.ErrOutcomeUnknown); {
		case err == nil && len(result.Duplicates) > 0:
			return string(result.Duplicates[0].Reply), result.Duplicates[0].Timestamp, nil
		case err == nil:
			return string(attempt.Requests[0].Reply), result.Timestamp, nil
		case !isRetryable || time.Now().After(deadline):
			return "", 0, err
		}
		time.Sleep(mathrand.N(time.Duration(attemptCount) * 2 * time.Millisecond))
	}
}

// retryAttempt repeats an attempt that has request records and no reads, as a server does. Whatever its timeout, a slow sync or a
// descheduled node ends it with kv.ErrOutcomeUnknown after 600 ms, or with kv.ErrConflict once a recovery has aborted it.
func retryAttempt[T any](attempt func() (T, error)) (T, error) {
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(time.Millisecond) {
		result, err := attempt()
		shouldRetry := errors.Is(err, kv.ErrOutcomeUnknown) || errors.Is(err, kv.ErrConflict)
		if !shouldRetry || time.Now().After(deadline) {
			return result, err
		}
	}
}

// commitWithRetries uses retryAttempt, so the result can have the records of an earlier attempt as Duplicates.
func (c *testCluster) commitWithRetries(transaction *kv.Transaction) (kv.CommitResult, error) {
	return retryAttempt(func() (kv.CommitResult, error) { return c.client.Commit(transaction, testTimeout) })
}

func (c *testCluster) putValues(values map[string]string) kv.Timestamp {
	c.t.Helper()
	_, timestamp, err := runTransaction(c.client, func(attempt *transaction) string {
		for name, value := range values {
			attempt.put(name, value)
		}
		return ""
	})
	require.NoError(c.t, err)
	return timestamp
}

// readValues returns the newest values whose names start with prefix.
func readValues(t *testing.T, client *kvclient.Client, prefix string) map[string]string {
	t.Helper()
	reader := &transaction{client: client}
	reader.Snapshot, reader.err = client.GetFreshStamp(testTimeout)
	values := reader.scan(getPrefixSpan(prefix))
	require.NoError(t, reader.err)
	return values
}

func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !isDone(); time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

func newValue(byteCount int) string { return string(bytes.Repeat([]byte{'v'}, byteCount)) }

// chooseAddresses returns free loopback addresses, which are reserved until the test ends.
func chooseAddresses(t *testing.T, count int) (addresses []string) {
	for range count {
		reservation, err := localcluster.ReserveAddress("127.0.0.1")
		require.NoError(t, err)
		t.Cleanup(reservation.Release)
		addresses = append(addresses, reservation.Address)
	}
	return addresses
}

// startCommand runs a readset command until the test ends, with its output in the test's log.
func startCommand(t *testing.T, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr, command.WaitDelay = t.Output(), t.Output(), time.Second
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return command
}
