package integration

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	esbuild "github.com/evanw/esbuild/pkg/api"
	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The HTTP clients in this file follow docs/protocol.md, and share no code with the server or the Go client.

const (
	retryDelay     = 200 * time.Millisecond
	silenceTimeout = 2 * time.Second
)

// responseBody is the body of an HTTP reply, or the data of a server-sent event.
type responseBody struct {
	Value     json.RawMessage
	Splices   []any
	Timestamp uint64
	Error     *struct {
		Code      string
		Retryable bool
		Data      json.RawMessage
	}
}

// parseBody fails the test unless text has a timestamp or is a retryable error. It also accepts
// function_timeout, because a pause of the server counts toward the running time of a function.
func (l *listLoad) parseBody(text []byte) (body responseBody) {
	if err := json.Unmarshal(text, &body); err != nil || body.Timestamp == 0 && (body.Error == nil || !body.Error.Retryable && body.Error.Code != "function_timeout") {
		l.t.Errorf("expected a timestamp or a retryable error, got %s", text)
	}
	return body
}

// decodeOutcome decodes what the function returned or threw into target, and completes r.
func (l *listLoad) decodeOutcome(body responseBody, r *record, target any) {
	text := body.Value
	if r.Timestamp, r.HasThrown = body.Timestamp, body.Error != nil; r.HasThrown {
		text = body.Error.Data
	}
	assert.NoError(l.t, json.Unmarshal(text, target), "%s of %s at %d: %s", r.Kind, r.Client, r.Timestamp, text)
}

// callFunction sends request to the servers in turn, the second time after firstDelay, and returns the
// first answer. It leaves earlier attempts in flight, so that a paused server executes them late, and
// calls handleAnswer for every answer.
func callFunction[Answer any](l *listLoad, path string, request map[string]any, firstDelay time.Duration, handleAnswer func(responseBody) Answer) (answer Answer) {
	text, err := json.Marshal(request)
	assert.NoError(l.t, err)
	answers, timeout := make(chan Answer, 1), time.After(testTimeout)
	for index, delay := int(l.callCount.Add(1)), firstDelay; ; index, delay = index+1, retryDelay {
		l.attempts.Go(func() {
			response, err := l.httpClient.Post(l.urls[index%len(l.urls)]+path, "application/json", bytes.NewReader(text))
			if err != nil {
				return
			}
			defer response.Body.Close()
			reply, err := io.ReadAll(response.Body)
			if err != nil {
				return
			}
			if body := l.parseBody(reply); body.Timestamp != 0 {
				select {
				case answers <- handleAnswer(body):
				default:
				}
			}
		})
		select {
		case answer = <-answers:
			return answer
		case <-timeout:
			l.t.Errorf("no answer within %s to %s", testTimeout, text)
			return answer
		case <-l.t.Context().Done():
			return answer
		case <-time.After(delay):
		}
	}
}

// newMutation returns a function that sends one request until it has a reply, and may be called again.
func (l *listLoad) newMutation(client string, arguments appendArguments) func(firstDelay time.Duration) record {
	id, home := uuid.Must(uuid.NewV7()), ""
	if l.allowsHomes() {
		home = []string{"", "", ".03", ".03fe"}[id[15]%4] // none, or in the first or the last region of the rows
	}
	request := map[string]any{"function": "lists:append", "args": arguments, "requestId": id.String() + home}
	minTimestamp := l.getLastCommit() + 1
	return func(firstDelay time.Duration) record {
		return callFunction(l, "/v1/mutation", request, firstDelay, func(body responseBody) record {
			r := record{Client: client, Kind: kindMutation, Arguments: &arguments, MinTimestamp: minTimestamp, Reply: &appendReply{}}
			l.decodeOutcome(body, &r, r.Reply)
			return l.addRecord(r)
		})
	}
}

func (l *listLoad) recordTail(r record, list string, body responseBody) record {
	r.Lists, r.Tails = []string{list}, make([]tail, 1)
	l.decodeOutcome(body, &r, &r.Tails[0])
	return l.addRecord(r)
}

func (l *listLoad) queryTail(client, list string) record {
	request := map[string]any{"function": "lists:getTail", "args": map[string]any{"list": list}}
	r := record{Client: client, Kind: kindQuery, MinTimestamp: l.getLastCommit()}
	return callFunction(l, "/v1/query", request, retryDelay, func(body responseBody) record { return l.recordTail(r, list, body) })
}

func (l *listLoad) readList(list string) (ids []string) {
	for {
		request := map[string]any{"function": "lists:getPage", "args": map[string]any{"list": list, "start": len(ids)}}
		page := callFunction(l, "/v1/query", request, retryDelay, func(body responseBody) (page []string) {
			assert.NoError(l.t, json.Unmarshal(body.Value, &page))
			return page
		})
		if len(page) == 0 {
			return ids
		}
		ids = append(ids, page...)
	}
}

func (l *listLoad) runHTTPWriter(client string, random *rand.Rand) {
	var requests []func(time.Duration) record
	var cancelJobID string
	for !l.isStopped.Load() && l.t.Context().Err() == nil {
		order := random.Perm(len(busyLists))
		arguments := appendArguments{
			// Characters of 2, 3 and 4 bytes make the offsets of a delta differ between UTF-8 and UTF-16.
			ID:    fmt.Sprintf("%s é€𝄞 %d", client, len(requests)),
			Lists: []string{busyLists[order[0]], busyLists[order[1]]}, WriteCount: random.IntN(3),
			CancelJobID: cancelJobID, ShouldThrow: random.IntN(10) == 0,
		}
		if random.IntN(4) == 0 {
			// With the short delays, the job races with its cancellation by the next mutation.
			arguments.Job = &jobArguments{busyJobList, []int{0, 20, 50, maxJobDelayMillis}[random.IntN(4)]}
		}
		requests = append(requests, l.newMutation(client, arguments))
		r := requests[len(requests)-1]([]time.Duration{0, retryDelay, retryDelay}[random.IntN(3)])
		if cancelJobID = ""; random.IntN(2) == 0 && r.Reply != nil && !r.HasThrown {
			cancelJobID = r.Reply.JobID
		}
		l.queryTail(client, arguments.Lists[0])
		if random.IntN(8) == 0 {
			requests[max(0, len(requests)-1-random.IntN(200))](retryDelay) // possibly from before the last faults
		}
		time.Sleep(20 * time.Millisecond)
	}
	l.addRecord(record{Client: client, Kind: kindStopped})
}

// eventSubscriber follows one list through server-sent events.
type eventSubscriber struct {
	load         *listLoad
	client, list string
	// reconnectInterval, if positive, also ends healthy streams, so that resumes overlap every fault.
	reconnectInterval time.Duration

	value       []byte
	resumeToken string
	isResuming  bool // no event has arrived on the current stream
}

func (s *eventSubscriber) followList(serverIndex int) {
	for ; s.load.t.Context().Err() == nil; serverIndex++ {
		s.readStream(s.load.urls[serverIndex%len(s.load.urls)])
		time.Sleep(20 * time.Millisecond)
	}
}

func (s *eventSubscriber) readStream(serverURL string) {
	ctx, cancel := context.WithCancel(s.load.t.Context())
	defer cancel()
	silence := time.AfterFunc(silenceTimeout, cancel)
	parameters := url.Values{"function": {"lists:getTail"}, "args": {fmt.Sprintf(`{"list":%q}`, s.list)}, "deltas": {"true"}}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, serverURL+"/v1/subscribe?"+parameters.Encode(), nil)
	if !assert.NoError(s.load.t, err) {
		return
	}
	request.Header.Set("Last-Event-ID", s.resumeToken)
	s.isResuming = true
	minTimestamp := s.load.getLastCommit() + 1
	response, err := s.load.httpClient.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		if text, err := io.ReadAll(response.Body); err == nil {
			s.load.parseBody(text)
		}
		return
	}
	if s.reconnectInterval > 0 {
		time.AfterFunc(s.reconnectInterval, cancel)
	}
	fields := map[string]string{}
	for lines := bufio.NewScanner(response.Body); lines.Scan(); silence.Reset(silenceTimeout) {
		if name, value, _ := strings.Cut(lines.Text(), ": "); lines.Text() != "" {
			fields[name] = value
			continue
		}
		if kind := fields["event"]; kind != "" && kind != "stale" {
			s.handleEvent(record{Client: s.client, Kind: kind, MinTimestamp: minTimestamp}, fields["id"], fields["data"])
		}
		clear(fields)
	}
}

func (s *eventSubscriber) handleEvent(r record, id, data string) {
	body := s.load.parseBody([]byte(data))
	switch r.Kind {
	case "result":
		assert.False(s.load.t, s.isResuming && bytes.Equal(body.Value, s.value), "%s resumed, and expected unchanged instead of %s", s.client, data)
	case "delta":
		body.Value = applySplices(s.value, body.Splices)
	case "unchanged":
		body.Value = s.value
	}
	if s.value, s.isResuming = body.Value, false; id != "" {
		s.resumeToken = id
	}
	if body.Timestamp != 0 {
		s.load.recordTail(r, s.list, body)
	}
}

// applySplices returns nil if splices exceed previous.
func applySplices(previous []byte, splices []any) (value []byte) {
	for ; len(splices) > 0; splices = splices[3:] {
		retainCount, deleteCount := int(splices[0].(float64)), int(splices[1].(float64))
		if retainCount+deleteCount > len(previous) {
			return nil
		}
		value = append(append(value, previous[:retainCount]...), splices[2].(string)...)
		previous = previous[retainCount+deleteCount:]
	}
	return append(value, previous...)
}

// startTypeScriptClients runs testdata/clients.ts in Node.js, with the client's current sources.
func (l *listLoad) startTypeScriptClients() {
	t := l.t
	if _, err := os.Stat("../../../node_modules"); err != nil && os.Getenv("CI") == "" && *promiseDuration == 0 {
		t.Run("TypeScript clients", func(t *testing.T) { t.Skip("node_modules is missing: run npm ci") })
		return
	}
	bundlePath := filepath.Join(t.TempDir(), "clients.cjs")
	require.Empty(t, esbuild.Build(esbuild.BuildOptions{
		EntryPoints: []string{"testdata/clients.ts"}, Tsconfig: "../../../tsconfig.base.json",
		Bundle: true, Platform: esbuild.PlatformNode, Outfile: bundlePath, Write: true,
	}).Errors)
	options, err := json.Marshal(map[string]any{
		"urls": l.urls, "clientCount": typeScriptClientCount, "busyLists": busyLists, "allLists": allLists, "jobList": busyJobList,
	})
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), "node", bundlePath, string(options))
	command.Stderr = t.Output()
	l.typeScriptInput, err = command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	l.writerCount += typeScriptClientCount
	l.clients.Go(func() {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			var r record
			if err := json.Unmarshal(lines.Bytes(), &r); t.Context().Err() == nil && assert.NoError(t, err, lines.Text()) {
				l.addRecord(r)
			}
		}
		if err := command.Wait(); t.Context().Err() == nil {
			t.Errorf("the TypeScript clients ended before the test: %v", err)
		}
	})
}
