package integration

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/golang-jwt/jwt/v5"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/tools/localcluster"
)

// This file is shared by the tests of release fixtures and by their writer, which is compiled with the
// code of a release.

const (
	releaseDirectory    = "testdata/releases"
	releaseAppDirectory = releaseDirectory + "/app"
	// releaseAddress is the first address in the layout of every fixture. Stores know each other by
	// address, so the ports are fixed, above those that localcluster.ReserveAddress returns.
	releaseAddress = "127.0.0.1:32101"
	adminSubject   = "(admin)"
)

// releaseHistory is history.json of a fixture: what the clients of the release sent and received.
type releaseHistory struct {
	KillTime        time.Time
	BackupTimestamp uint64
	Requests        []*releaseRequest
	// The counts describe the stores at the kill. OutcomeCount is that of the commits that some participants
	// have resolved and others have not.
	OpenCommitCount, OpenAbortCount, UnappliedCommitCount, OutcomeCount int
	// CronJobs are the jobs of the module crons, and RecurringRunIDs the rows of the table recurringRuns, just before the
	// backup. Both are empty in the fixtures whose app had no recurring jobs.
	CronJobs        []listedJob
	RecurringRunIDs []string
}

// listedJob is the part of an entry of `readset job list --json` that no run of the job changes.
type listedJob struct {
	ID, Function, Name, Schedule string
	Args                         any
}

func listCronJobs(t *testing.T, cluster *localcluster.Cluster) (jobs []listedJob) {
	output, err := runServerCommand(t, cluster, "job", "list", "--json", "--limit", "1000")
	require.NoError(t, err)
	for line := range strings.Lines(output) {
		var job listedJob
		require.NoError(t, json.Unmarshal([]byte(line), &job))
		if strings.HasPrefix(job.Function, "crons:") {
			jobs = append(jobs, job)
		}
	}
	return jobs
}

// releaseRequest is one call of the mutation rows:apply.
type releaseRequest struct {
	ID        string
	Home      uint64 `json:",omitempty"` // the region of the record; only a97cea8 suggests and accepts one
	Subject   string `json:",omitempty"` // empty for an anonymous caller
	Arguments applyArguments
	// Reply is nil if the request has not committed. For a commit that the kill left unacknowledged, it
	// is the reply in the Raft logs.
	Reply *releaseReply
}

type applyArguments struct {
	RequestName string      `json:"requestName"`
	Changes     []rowChange `json:"changes,omitempty"`
	JobDueTime  int64       `json:"jobDueTime,omitempty"`
	CancelJobID string      `json:"cancelJobId,omitempty"`
	ShouldThrow bool        `json:"shouldThrow,omitempty"`
}

type rowChange struct {
	Table  string `json:"table"`
	Key    any    `json:"key,omitempty"`
	Fields any    `json:"fields,omitempty"`
}

type object = map[string]any

func putLoad(id string, revision int) rowChange {
	fields := object{"id": id, "status": []string{"open", "claimed"}[revision%2], "rate": float64(revision%7)*100.25 - 200}
	if revision%3 == 0 {
		fields["isHazardous"], fields["stops"] = revision%2 == 0, []object{{"city": "Montréal 🚚\x00\"", "miles": 1<<53 - 1}}
		fields["details"] = []any{nil, "", -1e-300, object{"b": []any{}, "a": object{}}}[revision/3%4]
	}
	return rowChange{"loads", id, fields}
}

func putTruck(number, revision int) rowChange {
	fields := object{"depot": []string{"chicago", "dallas"}[number&1], "number": number}
	if revision%3 != 0 {
		fields["load"] = fmt.Sprint("a", revision)
	}
	return rowChange{"trucks", []any{fields["depot"], number}, fields}
}

var insertEvent = rowChange{Table: "events", Fields: object{}}

func newRequestID(creationTime time.Time) string {
	id := uuid.Must(uuid.NewV7())
	copy(id[:], binary.BigEndian.AppendUint64(nil, uint64(creationTime.UnixMilli()))[2:])
	return id.String()
}

type applyResult struct {
	Writes []struct {
		Table string
		Key   json.RawMessage
		Row   map[string]any
	}
	JobID, CanceledJobID string
}

// releaseReply is the part of a reply or error line that every retry must repeat.
type releaseReply struct {
	Timestamp uint64
	Value     json.RawMessage `json:",omitempty"`
	Error     *struct {
		Code, Message string
		Data          any
		Retryable     bool
	} `json:",omitempty"`
}

func (r *releaseReply) decodeResult(t *testing.T) (result applyResult) {
	if r.Error == nil {
		require.NoError(t, json.Unmarshal(r.Value, &result))
	}
	return result
}

// startClusterInDirectory runs a cluster until the test ends, and prints its logs if the test fails.
func startClusterInDirectory(t *testing.T, options localcluster.Options) *localcluster.Cluster {
	cluster, err := localcluster.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		for _, node := range slices.Concat(cluster.Servers, cluster.StorageNodes) {
			node.Kill()
			if log, err := os.ReadFile(node.LogFile); t.Failed() && err == nil {
				t.Logf("%s:\n%s", node.Name, log[max(0, len(log)-6000):])
			}
		}
		cluster.Stop()
	})
	return cluster
}

// startReleaseCluster starts the cluster in directory.
func startReleaseCluster(t *testing.T, directory string, serverCount int) *localcluster.Cluster {
	lockReleasePorts(t)
	return startClusterInDirectory(t, localcluster.Options{DataDirectory: directory, ServerCount: serverCount})
}

// lockReleasePorts waits for other processes that use the ports of the fixtures, and keeps those out until the test ends.
func lockReleasePorts(t *testing.T) {
	var lock net.PacketConn
	var err error
	require.Eventually(t, func() bool {
		lock, err = net.ListenPacket("udp", releaseAddress)
		return err == nil
	}, 10*testTimeout, 20*time.Millisecond, "another test uses %s", releaseAddress)
	t.Cleanup(func() { _ = lock.Close() })
}

// restartCluster kills all nodes, and starts them again.
func restartCluster(t *testing.T, cluster *localcluster.Cluster) {
	nodes := slices.Concat(cluster.StorageNodes, cluster.Servers)
	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes {
		require.NoError(t, node.Start())
	}
	for _, node := range nodes {
		require.NoError(t, node.WaitUntilReady(t.Context()))
	}
}

func deployApp(t *testing.T, cluster *localcluster.Cluster, directory string) {
	_, err := runServerCommand(t, cluster, "deploy", "--app", directory)
	require.NoError(t, err)
}

// syncSocket speaks the WebSocket protocol as the release documents it, one request at a time.
type syncSocket struct {
	socket  net.Conn
	stream  io.ReadWriter
	subject string
	tokens  map[string]string // by subject
}

func dialSyncSocket(t *testing.T, cluster *localcluster.Cluster, subjects ...string) *syncSocket {
	socket, buffered, _, err := ws.Dial(t.Context(), strings.Replace(cluster.Servers[0].URL, "http", "ws", 1)+"/v1/sync")
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	s := &syncSocket{socket: socket, stream: socket, tokens: map[string]string{}}
	if buffered != nil {
		s.stream = struct {
			io.Reader
			io.Writer
		}{buffered, socket}
	}
	for _, subject := range subjects {
		claims := jwt.MapClaims{"iss": "https://login.example.com/", "sub": subject, "exp": time.Now().Add(time.Hour).Unix()}
		s.tokens[subject], err = jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte(cluster.JWTSecret))
		require.NoError(t, err)
	}
	s.tokens[""], s.tokens[adminSubject] = "", cluster.AdminToken
	return s
}

func (s *syncSocket) sendLine(line map[string]any) error {
	encoded, err := json.Marshal(line)
	return errors.Join(err, wsutil.WriteClientText(s.socket, encoded))
}

// call sends a query or mutation line until its answer is not a retryable error.
func (s *syncSocket) call(line map[string]any) (reply *releaseReply, home uint64, err error) {
	line["id"] = 1
	for err = cmp.Or(s.socket.SetDeadline(time.Now().Add(testTimeout)), s.sendLine(line)); err == nil; {
		var message []byte
		message, err = wsutil.ReadServerText(s.stream)
		for text := range bytes.Lines(message) {
			var response struct {
				releaseReply
				Type string
				Home uint64
			}
			if err := json.Unmarshal(text, &response); err != nil {
				return nil, 0, err
			}
			if response.Error != nil && response.Error.Retryable {
				time.Sleep(50 * time.Millisecond)
				err = s.sendLine(line)
			} else if response.Type == "reply" || response.Type == "error" {
				return &response.releaseReply, response.Home, nil
			}
		}
	}
	return nil, 0, err
}

// sendRequest returns the reply and the home that the server suggests.
func (s *syncSocket) sendRequest(request *releaseRequest) (*releaseReply, uint64, error) {
	if s.subject != request.Subject {
		if err := s.sendLine(map[string]any{"type": "authenticate", "token": s.tokens[request.Subject]}); err != nil {
			return nil, 0, err
		}
		s.subject = request.Subject
	}
	line := map[string]any{"type": "mutation", "function": "rows:apply", "args": request.Arguments, "requestId": request.ID}
	if request.Home != 0 {
		line["home"] = request.Home
	}
	return s.call(line)
}

func (s *syncSocket) readIndex(t *testing.T, table, index string) (rows []map[string]any) {
	for cursor := any(nil); ; {
		arguments := map[string]any{"table": table, "index": index, "options": map[string]any{"numItems": 50, "cursor": cursor}}
		reply, _, err := s.call(map[string]any{"type": "query", "function": "rows:getPage", "args": arguments})
		require.NoError(t, err)
		require.Nil(t, reply.Error)
		var result struct {
			Page           []map[string]any
			IsDone         bool
			ContinueCursor string
		}
		require.NoError(t, json.Unmarshal(reply.Value, &result))
		if rows, cursor = append(rows, result.Page...), result.ContinueCursor; result.IsDone {
			return rows
		}
	}
}

func (s *syncSocket) listRecurringRunIDs(t *testing.T) (ids []string) {
	for _, row := range s.readIndex(t, "recurringRuns", "primary") {
		ids = append(ids, row["_id"].(string))
	}
	return ids
}
