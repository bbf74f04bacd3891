package process

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestYieldRunsAReaderWhoseInputIsReady(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	y, err := newYielder()
	require.NoError(t, err)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	var readCount atomic.Int64
	go func() {
		for buffer := make([]byte, 1); ; readCount.Add(1) {
			if _, err := reader.Read(buffer); err != nil {
				return
			}
		}
	}()
	// With runtime.Gosched alone, a round takes thousands of calls.
	const roundCount, maxMeanYieldCount = 200, 50
	yieldCount := 0
	for round := range int64(roundCount) {
		_, err := writer.Write([]byte{0})
		require.NoError(t, err)
		for ; readCount.Load() == round; yieldCount++ {
			y.yield()
		}
	}
	require.Less(t, yieldCount, roundCount*maxMeanYieldCount)
}
