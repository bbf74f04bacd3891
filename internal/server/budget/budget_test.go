package budget

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/value"
)

const testLimitBytes = 64 << 20

func openAccount(b *Budget, callerName string) *Account {
	account := new(Account)
	account.Open(b, CallerKey{Name: callerName})
	return account
}

// fillAccount charges in steps of stepBytes until a refusal.
func fillAccount(account *Account, stepBytes int, purpose Purpose) (byteCount int) {
	for account.Resize(new(Charge), stepBytes, purpose) == nil {
		byteCount += stepBytes
	}
	return byteCount
}

func TestCallerGetsAtMostHalfOfWhatTheOthersLeave(t *testing.T) {
	b := New(testLimitBytes)
	for _, name := range []string{"a", "b", "c"} {
		freeBytes, takenBytes := testLimitBytes-b.GetUsedBytes(), 0
		for range 50 {
			takenBytes += fillAccount(openAccount(b, name), 4<<10, ForUpdate)
		}
		require.LessOrEqual(t, takenBytes, freeBytes/2)
		require.Greater(t, takenBytes, freeBytes*2/5)
	}
}

func TestLargestConnectionOfACallerIsRefusedFirst(t *testing.T) {
	b := New(testLimitBytes)
	for range 3 {
		fillAccount(openAccount(b, "proxy"), 64, ForRequest)
	}
	require.Greater(t, fillAccount(openAccount(b, "proxy"), 4<<10, ForRequest), 500<<10)
}

func TestUpdatesContinueWhileNewWorkIsRefused(t *testing.T) {
	b := New(testLimitBytes)
	for index := range 100 {
		fillAccount(openAccount(b, fmt.Sprint(index)), 4<<10, ForSubscription)
	}
	account := openAccount(b, "late")
	require.Equal(t, errorcode.Overloaded, account.Resize(new(Charge), 4<<10, ForSubscription).Code)
	require.Nil(t, account.Resize(new(Charge), 1<<20, ForUpdate))
}

func TestRefusalIsFinalOnlyIfWaitingCannotHelp(t *testing.T) {
	const limit = testLimitBytes / 4
	account := openAccount(New(testLimitBytes), "a")
	require.Equal(t, errorcode.LimitExceeded, account.Resize(new(Charge), limit+1, ForRequest).Code)
	var request Charge
	require.Nil(t, account.Resize(&request, limit, ForRequest))
	require.Equal(t, errorcode.Overloaded, account.Resize(new(Charge), 1, ForRequest).Code)
	require.Equal(t, errorcode.Overloaded, account.Resize(new(Charge), 1, ForSubscription).Code)
	account.Release(&request)
	require.Nil(t, account.Resize(&request, limit, ForInput))
	require.Equal(t, errorcode.Overloaded, account.Resize(new(Charge), 1, ForSubscription).Code)
	account.Release(&request)
	require.Nil(t, account.Resize(new(Charge), limit, ForSubscription))
	require.Equal(t, errorcode.LimitExceeded, account.Resize(new(Charge), 1, ForSubscription).Code)
}

func TestOnlyRequestOfAnIdleServerIsNeverOverloaded(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		account := openAccount(New(testLimitBytes), "a")
		subscriptionBytes := rapid.SampledFrom([]int{0, testLimitBytes / 8, testLimitBytes / 4, testLimitBytes * 3 / 10}).Draw(t, "subscriptionBytes")
		requestBytes := testLimitBytes/4 - rapid.IntRange(0, testLimitBytes/4).Draw(t, "spareBytes")
		require.Nil(t, account.Retain(&Shared{ByteCount: subscriptionBytes}, ForUpdate))
		failure := account.Resize(new(Charge), requestBytes, ForRequest)
		if accountBytes+subscriptionBytes+requestBytes <= testLimitBytes/2 {
			require.Nil(t, failure)
		} else {
			require.Equal(t, errorcode.LimitExceeded, failure.Code)
		}
	})
}

func TestNoMixOfPurposesGivesACallerOverHalf(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b, shared := New(testLimitBytes), &Shared{ByteCount: testLimitBytes / 5}
		require.Nil(t, openAccount(b, "other").Retain(shared, ForSubscription))
		otherBytes, accounts := b.GetUsedBytes(), []*Account{openAccount(b, "a"), openAccount(b, "a")}
		require.Nil(t, accounts[0].Retain(shared, ForSubscription))
		for range 10 {
			purpose := Purpose(rapid.IntRange(0, int(purposeCount)-1).Draw(t, "purpose"))
			fillAccount(accounts[rapid.IntRange(0, 1).Draw(t, "account")], testLimitBytes>>rapid.IntRange(2, 8).Draw(t, "shift"), purpose)
			require.LessOrEqual(t, b.GetUsedBytes()-otherBytes, (testLimitBytes-otherBytes)/2)
		}
	})
}

func TestUsedBytesAgreeWithAModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const count = 3
		b, index, size := New(testLimitBytes), rapid.IntRange(0, count-1), rapid.IntRange(0, testLimitBytes/3)
		var accounts [count]*Account
		var charges [count]Charge
		var values [count]Shared
		var isHeld [count][count]bool // by account and value
		for i := range count {
			accounts[i], values[i].ByteCount = openAccount(b, "a"), 1+size.Draw(t, "valueBytes")
		}
		t.Repeat(map[string]func(*rapid.T){
			"resize": func(t *rapid.T) {
				i, byteCount := index.Draw(t, "account"), size.Draw(t, "byteCount")
				expected := charges[i].GetBytes()
				if accounts[i].Resize(&charges[i], byteCount, ForUpdate) == nil {
					expected = byteCount
				}
				require.Equal(t, expected, charges[i].GetBytes())
			},
			"retainOrDrop": func(t *rapid.T) {
				i, j := index.Draw(t, "account"), index.Draw(t, "value")
				if isHeld[i][j] {
					accounts[i].Drop(&values[j])
				}
				isHeld[i][j] = !isHeld[i][j] && accounts[i].Retain(&values[j], ForUpdate) == nil
			},
			"setCaller": func(t *rapid.T) {
				accounts[index.Draw(t, "account")].SetCaller(CallerKey{Name: fmt.Sprint(index.Draw(t, "caller"))})
			},
			"": func(t *rapid.T) {
				expected, callerBytes := count*accountBytes, int64(0)
				for i := range count {
					if expected += charges[i].GetBytes(); isHeld[0][i] || isHeld[1][i] || isHeld[2][i] {
						expected += values[i].ByteCount
					}
				}
				for _, payer := range b.callers {
					require.Positive(t, payer.usedBytes.Load())
					callerBytes += payer.usedBytes.Load()
				}
				require.Equal(t, expected, b.GetUsedBytes())
				require.EqualValues(t, expected, callerBytes)
				require.Less(t, expected, testLimitBytes)
			},
		})
	})
}

func TestConcurrentHoldersLeaveNothingCharged(t *testing.T) {
	b, shared := New(testLimitBytes), &Shared{ByteCount: 1000}
	var holders sync.WaitGroup
	for index := range 4 {
		holders.Go(func() {
			for range 20_000 {
				account := openAccount(b, fmt.Sprint(index/2))
				assert.Nil(t, account.Retain(shared, ForUpdate))
				shared.SetExtraBytes(index)
				account.Close()
				account.Drop(shared)
			}
		})
	}
	holders.Wait()
	require.Zero(t, b.GetUsedBytes())
	require.Empty(t, b.callers)
}

func getHeapBytes() int {
	runtime.GC()
	runtime.GC() // empties the pools
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestEstimateCoversTheParsedArguments(t *testing.T) {
	for _, format := range []string{
		`[%s0]|{"a":0},`, `[%s0]|{},`, `[%s0]|[],`, `[%s0]|[[[0]]],`, `[%s0]|1,`, `[%s0]|1e20,`, `[%s0]|"a",`, `{%s"":0}|"INDEX":1,`, `"%s"|\"{[:,`,
		`[%s0]|{"a":1,"b":2,"c":3,"d":4,"e":5,"f":6,"g":7,"h":8,"i":9},`,
		`[%s0]|{"truck":"T-INDEX","latitude":41.8781,"longitude":-87.6298},`,
	} {
		outer, element, _ := strings.Cut(format, "|")
		var elements strings.Builder
		for index := range 30_000 {
			elements.WriteString(strings.Replace(element, "INDEX", fmt.Sprint(index), 1))
		}
		text := fmt.Appendf(nil, outer, elements.String())
		startBytes := getHeapBytes()
		tree, err := value.ParseTree(text)
		require.NoError(t, err)
		canonical := value.AppendTree(nil, tree)
		actual := getHeapBytes() - startBytes + len(text)
		t.Logf("%s: %d bytes, estimated %d", format, actual, EstimateParsedBytes(text))
		require.Less(t, actual, EstimateParsedBytes(text), format)
		require.Less(t, EstimateParsedBytes(text), 8*actual, format)
		runtime.KeepAlive([]any{tree, canonical, &elements})
	}
}

// BenchmarkReplaceResult is the cost of a push of a result that has one subscriber.
func BenchmarkReplaceResult(b *testing.B) {
	memory := New(MinLimitBytes)
	b.RunParallel(func(loop *testing.PB) {
		shared := &Shared{ByteCount: 5000}
		account := openAccount(memory, fmt.Sprintf("%p", shared))
		for loop.Next() {
			if failure := account.Retain(shared, ForUpdate); failure != nil {
				b.Error(failure)
			}
			account.Drop(shared)
		}
	})
}

func TestSubscriptionsLeaveRoomForRequests(t *testing.T) {
	const connectionLimit = testLimitBytes / 4
	for _, connectionCount := range []int{1, 50} { // which fill the limit of a connection, or the share of their caller
		b := New(testLimitBytes)
		var accounts []*Account
		for range connectionCount {
			accounts = append(accounts, openAccount(b, "a"))
		}
		for _, account := range accounts {
			fillAccount(account, 64, ForSubscription)
		}
		var charge Charge
		require.Nil(t, accounts[0].Resize(&charge, connectionLimit/(4*connectionCount), ForRequest), "%d connections", connectionCount)
		accounts[0].Release(&charge)
		requestBytes := fillAccount(accounts[0], 1<<10, ForRequest)
		require.Greater(t, requestBytes, connectionLimit/16)
		require.LessOrEqual(t, requestBytes, connectionLimit/reserveDivisor)
	}
}
