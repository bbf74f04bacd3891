package client

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/testing/knownissue"
)

// actionRequest is an HTTP request that has no answer yet.
type actionRequest struct {
	address, target, body string
	socket                net.Conn
}

func (r actionRequest) sendValue(t *testing.T) {
	r.sendText(t, "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 11\r\n\r\n{\"value\":1}")
}

func (r actionRequest) sendText(t *testing.T, text string) {
	_, err := io.WriteString(r.socket, text)
	require.NoError(t, err)
}

func (m *mockCluster) startAction() (requests chan actionRequest, done chan error) {
	requests, done = make(chan actionRequest, 2), make(chan error, 1)
	m.client.actionTransport.DialContext = func(_ context.Context, _, address string) (net.Conn, error) {
		local, remote := net.Pipe()
		go func() {
			request, err := http.ReadRequest(bufio.NewReader(remote))
			if err == nil {
				body, _ := io.ReadAll(request.Body) // the test compares it
				requests <- actionRequest{address, request.RequestURI, string(body), remote}
			}
		}()
		return local, nil
	}
	go func() {
		_, err := m.client.RunAction(context.Background(), "m:a", nil)
		done <- err
	}()
	m.advanceTime(time.Millisecond)
	return requests, done
}

func TestActionIsRepeatedAfterItsServerFallsSilent(t *testing.T) {
	runWithMocks(t, testURLs[:2], func(m *mockCluster) {
		m.connect(Options{URLs: testURLs[:2]})
		m.servers[testURLs[0]].delay = time.Minute
		requests, done := m.startAction()
		m.advanceTime(15 * time.Second)
		require.Len(m.t, requests, 2)
		first, second := <-requests, <-requests
		require.Equal(m.t, testURLs[1], "http://"+second.address)
		require.Equal(m.t, first.body, second.body)
		second.sendValue(m.t)
		require.NoError(m.t, <-done)
	})
}

func TestHeartbeatsKeepAnActionAfterAnotherServerBehindItsLoadBalancerFallsSilent(t *testing.T) {
	for _, isAnswered := range []bool{true, false} {
		runWithMocks(t, testURLs[:2], func(m *mockCluster) {
			m.connect(Options{URLs: testURLs[:1]})
			requests, done := m.startAction()
			request := <-requests // which the load balancer has sent to healthyServer
			require.Equal(m.t, "/v1/action?heartbeats=true", request.target)
			silentServer, healthyServer := m.servers[testURLs[0]], m.servers[testURLs[1]]
			silentServer.delay, silentServer.replacement = time.Minute, healthyServer
			request.sendText(m.t, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n")
			for range 30 {
				m.advanceTime(protocol.ActionHeartbeatInterval)
				request.sendText(m.t, " ")
			}
			require.Len(m.t, healthyServer.sockets, 1)
			m.advanceTime(silentAnswerTimeout - time.Second)
			require.Empty(m.t, requests)
			if isAnswered {
				request.sendText(m.t, `{"value":1}`)
			} else {
				m.advanceTime(2 * time.Second)
				require.Len(m.t, requests, 1)
				(<-requests).sendValue(m.t)
			}
			require.NoError(m.t, <-done)
		})
	}
}

// A buffering proxy delivers the heartbeats of a healthy server only with its answer. See journal/bugs/action-waits-for-silent-server.md.
func TestKnownIssueSilentServerEndsActionsWhoseHeartbeatsAreBuffered(t *testing.T) {
	runWithMocks(t, testURLs[:2], func(m *mockCluster) {
		m.connect(Options{URLs: testURLs[:1]})
		requests, done := m.startAction()
		request := <-requests // which the load balancer has sent to healthyServer
		silentServer, healthyServer := m.servers[testURLs[0]], m.servers[testURLs[1]]
		silentServer.delay, silentServer.replacement = time.Minute, healthyServer
		m.advanceTime(15 * time.Second)
		require.Len(m.t, healthyServer.sockets, 1)
		if len(requests) == 0 {
			request.sendValue(m.t)
		} else { // the action has started, so its repeated request gets no result
			const body = `{"error":{"code":"outcome_unknown","message":"the action has started"}}`
			_, err := fmt.Fprintf((<-requests).socket, "HTTP/1.1 500 Internal Server Error\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
			require.NoError(m.t, err)
		}
		violation := <-done
		knownissue.ExpectFailure(m.t, violation)
		require.ErrorContains(m.t, violation, "outcome_unknown")
	})
}

// Only a silence of the socket's server starts the timeout of an action.
func TestKnownIssueActionOnAnotherSilentServerWaitsForTheProxy(t *testing.T) {
	runWithMocks(t, testURLs[:1], func(m *mockCluster) {
		m.connect(Options{URLs: testURLs[:1]})
		requests, done := m.startAction()
		request := <-requests // which the load balancer has sent to another server
		request.sendText(m.t, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n ")
		m.advanceTime(time.Minute)
		var violation error
		if len(requests) == 0 {
			violation = errors.New("the request was not repeated within a minute of its last heartbeat")
		}
		require.NoError(m.t, request.socket.Close()) // the timeout of the proxy
		(<-requests).sendValue(m.t)
		require.NoError(m.t, <-done)
		knownissue.ExpectFailure(m.t, violation)
	})
}

func TestActionKeepsItsAnswerAcrossAShortSilenceOrAMove(t *testing.T) {
	for _, leaveServer := range []func(m *mockCluster){
		func(m *mockCluster) {
			m.servers[testURLs[0]].delay = time.Minute
			m.advanceTime(5 * time.Second)
		},
		func(m *mockCluster) {
			m.send(protocol.Response{Type: protocol.TypeDrain})
			m.servers[testURLs[0]].isDown = true
			m.advanceTime(time.Hour) // the longest timeout of an action
		},
	} {
		runWithMocks(t, testURLs[:2], func(m *mockCluster) {
			m.connect(Options{URLs: testURLs[:2]})
			requests, done := m.startAction()
			leaveServer(m)
			require.Equal(m.t, testURLs[1], m.currentURL)
			require.Len(m.t, requests, 1)
			(<-requests).sendValue(m.t)
			require.NoError(m.t, <-done)
		})
	}
}

func TestActionIsRepeatedAfterAServerThatTheClientHasLeftFails(t *testing.T) {
	for deadline, injectFault := range map[time.Duration]func(*mockServer){
		31 * time.Second: func(server *mockServer) { server.delay = time.Minute },
		61 * time.Minute: func(server *mockServer) { server.isDown = true },
	} {
		runWithMocks(t, testURLs[:2], func(m *mockCluster) {
			m.connect(Options{URLs: testURLs[:2]})
			requests, done := m.startAction()
			m.servers[testURLs[0]].hello.IsAvoided = true // no failback
			m.send(protocol.Response{Type: protocol.TypeMove})
			m.advanceTime(10 * time.Minute)
			require.Equal(m.t, testURLs[1], m.currentURL)
			require.Len(m.t, requests, 1, "a server that answers dials may still be running the action")
			injectFault(m.servers[testURLs[0]])
			m.advanceTime(deadline)
			require.Len(m.t, requests, 2)
			first, second := <-requests, <-requests
			require.Equal(m.t, testURLs[1], "http://"+second.address)
			require.Equal(m.t, first.body, second.body)
			second.sendValue(m.t)
			require.NoError(m.t, <-done)
		})
	}
}

func TestFormerServerIsDialedOnlyForPendingActionsOfAnActiveClient(t *testing.T) {
	runWithMocks(t, testURLs[:1], func(m *mockCluster) {
		m.connect(Options{URLs: testURLs[:1]})
		requests, done := m.startAction()
		server := m.servers[testURLs[0]]
		m.client.Pause()
		m.advanceTime(time.Minute)
		require.Equal(m.t, 1, server.dialCount)
		(<-requests).sendValue(m.t)
		require.NoError(m.t, <-done)
		m.client.Resume()
		m.advanceTime(time.Minute)
		require.Equal(m.t, 2, server.dialCount)
	})
}
