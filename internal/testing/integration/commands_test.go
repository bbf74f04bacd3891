package integration

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/tools/localcluster"
)

// sendRequest returns status 0 if there is no response. headers holds names and values in turn.
func sendRequest(t *testing.T, method, url, body string, headers ...string) (status int, reply string) {
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	request.Host, request.Close = request.Header.Get("Host"), true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	contents, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(contents)
}

func writeApp(t *testing.T) string {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "schema.ts"), []byte(`
		import { defineSchema, defineTable, v } from "readset/server";
		export default defineSchema({ notes: defineTable({ id: v.string() }).primaryKey(["id"]) });`), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "notes.ts"), []byte(`
		import { query, mutation, v } from "readset/server";
		export const list = query({ args: {}, handler: (ctx) => ctx.db.query("notes").collect() });
		export const add = mutation({ args: { id: v.string() }, handler: async (ctx, { id }) => { await ctx.db.insert("notes", { id }); } });`), 0o600))
	return directory
}

type manifestNode struct {
	Role, URL, Address string
	PID                int
	Command            []string
}

// waitForManifest returns the nodes of cluster.json, once it lists other processes than previous.
func waitForManifest(t *testing.T, directory string, previous []manifestNode) []manifestNode {
	var manifest struct{ Nodes []manifestNode }
	waitUntil(t, "cluster.json is written", func() bool {
		contents, err := os.ReadFile(filepath.Join(directory, localcluster.ManifestFile))
		return err == nil && json.Unmarshal(contents, &manifest) == nil && (previous == nil || previous[0].PID != manifest.Nodes[0].PID)
	})
	return manifest.Nodes
}

func waitUntilPortsAreFree(t *testing.T, nodes ...manifestNode) {
	for _, node := range nodes {
		waitUntil(t, node.Address+" is free", func() bool {
			listener, err := net.Listen("tcp", node.Address)
			return err == nil && listener.Close() == nil
		})
	}
}

func requireNotes(t *testing.T, url, expected string) {
	t.Helper()
	var reply string
	waitUntil(t, "the server answers", func() bool {
		var status int
		status, reply = sendRequest(t, http.MethodPost, url+"/v1/query", `{"function":"notes:list","args":{}}`, "Content-Type", "application/json")
		return status == http.StatusOK
	})
	require.Contains(t, reply, `"value":`+expected)
}

func TestClusterUpRestartsAndRestores(t *testing.T) {
	t.Parallel()
	directory, backupDirectory := t.TempDir(), t.TempDir()
	up := getCommand(t, "cluster", "up", "--app", writeApp(t), "--data-dir", directory, "--storage-nodes", "3", "--subscription-servers", "1", "--memory", "16GiB")
	parent := startCommand(t, up...)
	nodes := waitForManifest(t, directory, nil)
	require.Len(t, nodes, 4)
	for _, node := range nodes {
		require.Contains(t, strings.Join(node.Command, " "), "--memory 4294967296")
	}
	url := nodes[3].URL
	for _, arguments := range [][]string{
		{"region", "split", "--table", "notes", "--at", `"m"`, "--data-dir", directory},
		{"run", "notes:add", `{"id":"z"}`, "--url", url},
		{"backup", backupDirectory, "--url", url},
	} {
		_, err := runCommand(t, arguments...)
		require.NoError(t, err)
	}
	var regions string
	var err error
	// Balancing may transfer a leadership after the split, and the list omits index names while a region has no leader.
	waitUntil(t, "each region has a leader", func() bool {
		regions, err = runCommand(t, "region", "list", "--data-dir", directory)
		return !strings.Contains(regions, " none ")
	})
	require.NoError(t, err)
	require.Contains(t, regions, "notes.primary")
	_, err = runCommand(t, "region", "split", "--table", "notes", "--at", "5", "--data-dir", directory)
	require.ErrorContains(t, err, "field id cannot be a number")
	_, err = runCommand(t, up[1:]...)
	require.ErrorContains(t, err, "in use by another cluster")

	// Each node's command restarts it.
	for _, node := range nodes {
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
	}
	waitUntilPortsAreFree(t, nodes...)
	t.Run("by hand", func(t *testing.T) {
		for _, node := range nodes {
			startCommand(t, node.Command...)
		}
		requireNotes(t, url, `[{"id":"z"}]`)
	})
	require.NoError(t, parent.Process.Signal(syscall.SIGTERM))
	require.NoError(t, parent.Wait())

	// So does the same "cluster up", whose nodes end with it.
	parent = startCommand(t, up...)
	nodes = waitForManifest(t, directory, nodes)
	requireNotes(t, url, `[{"id":"z"}]`)
	signal := syscall.SIGINT
	if runtime.GOOS == "linux" {
		signal = syscall.SIGKILL
	}
	require.NoError(t, parent.Process.Signal(signal))
	waitUntilPortsAreFree(t, nodes...)

	// The backup holds the app too.
	target, address := startCluster(t, localcluster.Options{StorageNodeCount: 1}), chooseAddresses(t, 1)[0]
	target.requireAdminCommand("restore", backupDirectory)
	startCommand(t, getCommand(t, "server", "--listen", address, "--join", target.StorageNodes[0].Address)...)
	requireNotes(t, "http://"+address, `[{"id":"z"}]`)
}

func TestClusterInitWithMutualTLS(t *testing.T) {
	t.Parallel()
	certsDirectory, foreignDirectory, addresses := t.TempDir(), t.TempDir(), chooseAddresses(t, 3)
	for _, directory := range []string{certsDirectory, foreignDirectory} {
		_, err := runCommand(t, "certs", "create", directory, "a.example.com", "b.example.com")
		require.NoError(t, err)
	}
	connection := []string{"--join", strings.Join(addresses, ","), "--certs-dir", certsDirectory}
	runAdmin := func(arguments ...string) error {
		_, err := runCommand(t, append(arguments, connection...)...)
		return err
	}
	startNode := func(address, machine string) {
		startCommand(t, getCommand(t, "storage", "--listen", address, "--data-dir", t.TempDir(),
			"--join", strings.Join(addresses, ","), "--certs-dir", filepath.Join(certsDirectory, machine))...)
		require.NoFileExists(t, filepath.Join(certsDirectory, machine, "ca.key"))
	}
	startNode(addresses[0], "a.example.com")
	startNode(addresses[1], "b.example.com")
	require.ErrorContains(t, runAdmin("cluster", "init", "--timeout", "1s"), "did not answer")
	require.ErrorContains(t, runAdmin("status", "--timeout", "300ms"), "no member of an initialized cluster answered")

	_, err := runCommand(t, "certs", "create", certsDirectory, "c.example.com") // later certificates work with the earlier ones
	require.NoError(t, err)
	startNode(addresses[2], "c.example.com")
	require.NoError(t, runAdmin("cluster", "init"))
	require.ErrorContains(t, runAdmin("cluster", "init"), "already initialized")
	require.NoError(t, runAdmin("status"))

	_, err = runCommand(t, "status", "--timeout", "2s", "--join", addresses[0], "--certs-dir", foreignDirectory)
	require.ErrorContains(t, err, "certificate signed by unknown authority")
	_, err = runCommand(t, "status", "--timeout", "2s", "--join", addresses[0])
	require.ErrorContains(t, err, "--certs-dir")
}

func TestStorageHTTPListener(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{StorageNodeCount: 1})
	url, bearer := c.StorageNodes[0].AdminURL, "Bearer "+c.AdminToken
	_, metrics := sendRequest(t, http.MethodGet, url+"/metrics", "")
	require.Contains(t, metrics, "readset_")
	for _, path := range []string{"/debug/pprof/", "/debug/pprof/heap", "/debug/pprof/profile?seconds=1", "/debug/pprof/trace?seconds=0.01"} {
		for _, headers := range [][]string{
			nil,
			{"Authorization", "Bearer " + strings.Repeat("x", len(c.AdminToken))},
			{"Authorization", bearer, "Origin", "https://other.example"},
			{"Authorization", bearer, "Host", "other.example"},
		} {
			status, _ := sendRequest(t, http.MethodGet, url+path, "", headers...)
			require.Contains(t, []int{http.StatusUnauthorized, http.StatusForbidden}, status, "%s with %q", path, headers)
		}
		status, _ := sendRequest(t, http.MethodGet, url+path, "", "Authorization", bearer)
		require.Equal(t, http.StatusOK, status, path)
	}
	log, err := os.ReadFile(c.StorageNodes[0].LogFile)
	require.NoError(t, err)
	require.NotContains(t, fmt.Sprint(string(log), c.StorageNodes[0].Command), c.AdminToken)
}

func TestInvalidCommandsFail(t *testing.T) {
	t.Parallel()
	directory, address := t.TempDir(), chooseAddresses(t, 1)[0]
	_, port, _ := net.SplitHostPort(address)
	storage := "storage --data-dir " + directory + " --listen "
	for command, expected := range map[string]string{
		"region erase":                                 `unknown command "erase"`,
		"status --verbose":                             "unknown flag: --verbose",
		"status --log-level loud":                      "--log-level must be",
		"status --join localhost":                      "--join takes host:port",
		"status --data-dir " + directory:               "holds no local cluster",
		"cluster init --replicas 2 --join " + address:  "--replicas must be 1, 3 or 5",
		"region split --key zz --join " + address:      `--key "zz"`,
		"region split --key ff --join " + address:      "split key",
		"region split 2 --key 03 --join " + address:    "give one of",
		"backup s3://bucket/prefix --join " + address:  "needs --s3-endpoint",
		"certs create " + directory + " --hosts a.b:1": "without a scheme or port",
		"certs create " + directory + " ../other":      "must be a DNS name",
		"certs revoke " + directory + "/absent a":      "load ca.crt and ca.key",

		"cluster up --storage-nodes 0 --data-dir " + directory: "--storage-nodes must be at least 1",

		storage + "0.0.0.0:" + port:                        "beyond loopback, without authentication",
		storage + ":" + port:                               "beyond loopback, without authentication",
		storage + address + " --http-listen 0.0.0.0:0":     "beyond loopback, without --certs-dir",
		storage + address + " --advertise 0.0.0.0:" + port: "other nodes cannot dial",
		storage + address + " --cache-size much":           "expected a size",
	} {
		_, err := runCommand(t, strings.Fields(command)...)
		require.ErrorContains(t, err, expected, command)
		require.ErrorContains(t, err, "exit status 1", command)
	}
}

func TestAlertRulesUseExportedMetrics(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{StorageNodeCount: 1, ServerCount: 1, HasNodeTLS: true})
	_, storageMetrics := sendRequest(t, http.MethodGet, c.StorageNodes[0].AdminURL+"/metrics", "")
	_, serverMetrics := sendRequest(t, http.MethodGet, c.Servers[0].AdminURL+"/metrics", "")
	backupAddress, backupMetrics := chooseAddresses(t, 1)[0], ""
	startCommand(t, getCommand(t, "backup", t.TempDir(), "--continuous", "--data-dir", c.GetPath(""), "--http-listen", backupAddress)...)
	require.Eventually(t, func() bool {
		_, backupMetrics = sendRequest(t, http.MethodGet, "http://"+backupAddress+"/metrics", "")
		return strings.Contains(backupMetrics, "readset_backup_restorable 1")
	}, time.Minute, 50*time.Millisecond)
	rules, err := os.ReadFile("../../../deploy/prometheus/alerts.yml")
	require.NoError(t, err)
	// These have labels, and appear only with their first event.
	absentWhenIdle := []string{
		"readset_gateway_requests_total", "readset_mutation_failures_total",
		"readset_storage_refusals_total", "readset_storage_frontier_hold_seconds",
	}
	names := regexp.MustCompile(`readset_\w+`).FindAllString(string(rules), -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		isExported := regexp.MustCompile(`(?m)^` + name + `[{ ]`).MatchString(storageMetrics + serverMetrics + backupMetrics)
		require.True(t, isExported || slices.Contains(absentWhenIdle, name), name)
	}
}
