package mesh

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/wire"
)

func TestOutboxEndsAnEnvelopeWithTheMessageThatFillsIt(t *testing.T) {
	var envelopes []string
	outbox := NewOutbox(func(address string, messages ...*wire.Message) {
		for _, message := range messages {
			address += fmt.Sprint(" ", message.RequestId)
		}
		envelopes = append(envelopes, address)
	})
	for range 2 {
		for index, byteCount := range []int{maxEnvelopeBytes, maxEnvelopeBytes, 1, maxEnvelopeBytes / 2, maxEnvelopeBytes / 2, 1} {
			outbox.Queue("z", &wire.Message{RequestId: uint64(index), Body: &wire.Message_Prepare{Prepare: &wire.Prepare{Writes: make([]byte, byteCount)}}})
			outbox.Queue("a", &wire.Message{RequestId: uint64(index)})
		}
		require.True(t, outbox.Flush())
		require.False(t, outbox.Flush())
		require.Equal(t, []string{"z 0", "z 1", "z 2 3 4", "z 5", "a 0 1 2 3 4 5"}, envelopes)
		envelopes = nil
	}
}

func TestOutboxKeepsTheOrderOfMessagesThatArriveDuringAFlush(t *testing.T) {
	const addressCount, messageCount = 40, 500
	received := map[string][]uint64{}
	outbox := NewOutbox(func(address string, messages ...*wire.Message) {
		for _, message := range messages {
			received[address] = append(received[address], message.RequestId)
		}
	})
	var senders sync.WaitGroup
	for index := range addressCount {
		senders.Go(func() {
			for number := range uint64(messageCount) {
				outbox.Queue(fmt.Sprint(index), &wire.Message{RequestId: number})
			}
		})
	}
	for len(received) < addressCount {
		outbox.Flush()
	}
	senders.Wait()
	outbox.Flush()
	for _, numbers := range received {
		require.True(t, slices.IsSorted(numbers))
		require.Len(t, numbers, messageCount)
	}
}

func TestDeferredMessageLeavesWithAnotherOrWhenReleased(t *testing.T) {
	var sent []string
	outbox := NewOutbox(func(address string, messages ...*wire.Message) {
		sent = append(sent, fmt.Sprint(address, len(messages)))
	})
	outbox.QueueDeferred("a", &wire.Message{})
	outbox.QueueDeferred("b", &wire.Message{})
	require.False(t, outbox.Flush())
	outbox.Queue("b", &wire.Message{})
	outbox.Flush()
	require.Equal(t, []string{"b2"}, sent)
	outbox.ReleaseDeferred()
	outbox.Flush()
	require.Equal(t, []string{"b2", "a1"}, sent)
}
