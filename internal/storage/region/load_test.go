package region

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
)

func TestBusyRegionIsDividedOnlyWhereBothWindowsAgree(t *testing.T) {
	const commitCount = 1000
	for name, test := range map[string]struct {
		getKey          func(number int) string
		isDivided       bool
		hotKey, coldKey string
	}{
		"uniform keys": {getKey: func(number int) string { return fmt.Sprintf("%02d", number%100) }, isDivided: true},
		"two streams":  {getKey: func(number int) string { return fmt.Sprintf("%d%05d", number%2, number) }, isDivided: true},
		"one stream":   {getKey: func(number int) string { return fmt.Sprintf("%05d", number) }, hotKey: "01500", coldKey: "00500"},
		"one hot key":  {getKey: func(number int) string { return fmt.Sprint(min(number%100, 1)) }, hotKey: "1", coldKey: "0"},
	} {
		t.Run(name, func(t *testing.T) {
			var sample LoadSample
			runWindow := func(firstNumber int) ([]byte, *kv.Span) {
				for number := firstNumber; number < firstNumber+commitCount; number++ {
					sample.recordCommit([]byte(test.getKey(number)), []byte(test.getKey(number)), kv.Timestamp(number))
				}
				return sample.EndWindow(time.Second, commitCount-1)
			}
			key, hotSpan := runWindow(0)
			require.True(t, key == nil && hotSpan == nil, "one busy window decides nothing")
			key, hotSpan = runWindow(commitCount)
			if require.Equal(t, test.isDivided, key != nil); test.isDivided {
				left, right := sample.restrictTo(kv.Span{End: key}), sample.restrictTo(kv.Span{Start: key, End: kv.MaxKey})
				require.Equal(t, float64(commitCount), left.WritesPerSecond+right.WritesPerSecond)
				require.GreaterOrEqual(t, min(left.WritesPerSecond, right.WritesPerSecond), commitCount/4.0)
			} else {
				require.True(t, hotSpan.Contains([]byte(test.hotKey)) && !hotSpan.Contains([]byte(test.coldKey)), "%v", hotSpan)
			}
			require.False(t, sample.IsIdle())
			sample.EndWindow(time.Second, commitCount-1)
			require.True(t, sample.IsIdle())
		})
	}
}
