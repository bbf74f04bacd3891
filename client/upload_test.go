package client

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
)

// uploadTime is how long the first server takes to read one message of startUploads.
const uploadTime = 10 * time.Second

// connectOnSlowLink returns the subject of the client's next tokens. Each token is another, and lasts for uploadTime.
func (m *mockCluster) connectOnSlowLink() (subject *atomic.Value) {
	first := m.servers[testURLs[0]]
	first.hello.HeartbeatIntervalMillis, first.readBytesPerSecond = time.Hour.Milliseconds(), maxBatchBytes/int(uploadTime/time.Second)
	subject = new(atomic.Value)
	subject.Store("ada")
	m.connect(Options{URLs: testURLs, GetToken: func(context.Context) (string, error) {
		claims := jwt.MapClaims{"sub": subject.Load(), "iat": time.Now().UnixMilli()}
		return jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte("secret"))
	}})
	m.send(protocol.Response{Type: protocol.TypeAuthenticated, ExpiresInMillis: uploadTime.Milliseconds()})
	return subject
}

func (m *mockCluster) startUploads(ctx context.Context, count int) {
	for range count {
		m.client.MutateAsync(ctx, "m:upload", strings.Repeat("x", maxBatchBytes), func(Result, error) {})
	}
}

func TestNewTokenPrecedesUploadsThatHaveNotStarted(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		m.connectOnSlowLink()
		m.startUploads(context.Background(), 4)
		m.advanceTime(5 * uploadTime)
		types := m.listRequestTypes(testURLs[0])
		require.Equal(m.t, 4, strings.Count(types, "mutation authenticate"), types)
	})
}

func TestTokenOfAnotherCallerFollowsTheUploadsOfTheFirst(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		subject := m.connectOnSlowLink()
		m.startUploads(context.Background(), 3)
		m.advanceTime(uploadTime * 3 / 2)
		subject.Store("ben")
		m.advanceTime(uploadTime)
		m.startUploads(context.Background(), 2)
		m.advanceTime(4 * uploadTime)
		var callers []string
		var current identity
		for _, request := range m.servers[testURLs[0]].requests {
			if request.Type == protocol.TypeAuthenticate {
				current = parseIdentity(request.Token)
			} else {
				callers = append(callers, strings.Trim(current.subject, `"`))
			}
		}
		require.Equal(m.t, []string{"ada", "ada", "ada", "ben", "ben"}, callers)
	})
}

func TestAbandonedUploadsDoNotDelayLaterCalls(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		m.connectOnSlowLink()
		for range 20 {
			ctx, cancel := context.WithCancel(context.Background())
			m.startUploads(ctx, 1)
			m.advanceTime(uploadTime / 4)
			cancel()
		}
		m.client.MutateAsync(context.Background(), "m:small", nil, func(Result, error) {})
		m.advanceTime(uploadTime)
		var lastFunction string
		for _, request := range m.servers[testURLs[0]].requests {
			if request.Type == protocol.TypeMutation {
				lastFunction = request.Function
			}
		}
		require.Equal(m.t, "m:small", lastFunction)
	})
}
