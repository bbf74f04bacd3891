package actionload

import (
	"io"
	"net"
	"net/http"
	"sync"
)

// mockService is the outside service of the actions, on loopback. It answers each message with its idempotency key.
type mockService struct {
	url    string
	server *http.Server

	mutex    sync.Mutex
	messages map[string]*message // by the id of a row
}

// message is what the service knows about one row.
type message struct {
	key                        string
	hasOtherKey                bool
	requestCount, successCount int
}

// decideStatus may block until done is closed, which happens when the sender has gone. requestCount includes this request.
type decideStatus func(id string, requestCount int, done <-chan struct{}) int

func startService(decide decideStatus) (*mockService, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	s := &mockService{url: "http://" + listener.Addr().String(), messages: map[string]*message{}}
	s.server = &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return // the sender was killed
		}
		id, key := string(body), request.Header.Get("Idempotency-Key")
		received := s.update(id, func(m *message) {
			m.hasOtherKey = m.hasOtherKey || m.requestCount > 0 && m.key != key
			m.key, m.requestCount = key, m.requestCount+1
		})
		status := decide(id, received.requestCount, request.Context().Done())
		if status == http.StatusOK {
			s.update(id, func(m *message) { m.successCount++ })
		}
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, key) // the sender was killed
	})}
	go func() { _ = s.server.Serve(listener) }() // until Close
	return s, nil
}

// update returns a copy of the changed message.
func (s *mockService) update(id string, change func(*message)) message {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.messages[id] == nil {
		s.messages[id] = &message{}
	}
	change(s.messages[id])
	return *s.messages[id]
}

func (s *mockService) countMessages() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.messages)
}

func (s *mockService) copyMessages() map[string]message {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	copied := map[string]message{}
	for id, received := range s.messages {
		copied[id] = *received
	}
	return copied
}
