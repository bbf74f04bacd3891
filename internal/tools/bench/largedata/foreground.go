package largedata

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/tools/bench/checker"
)

const (
	// hotRowCount is the number of checkpoints that claims read, except in the job "cold".
	hotRowCount   = 200
	settleTimeout = time.Minute
)

// foreground claims loads at a constant rate, each of which one board shows. The claim with a number is that of the load number modulo the number of boards.
type foreground struct {
	dataset
	claimsPerSecond int
	clients         []*client.Client

	mutex sync.Mutex
	// shownClaims and pendingClaims are by board.
	shownClaims   []int
	pendingClaims [][]pendingClaim
	lastNumber    int
	// answerTimes has the time at which each claim was acknowledged, by its number. It is nil unless the job "loss" needs it.
	answerTimes map[int]time.Time
	latency     checker.Distribution // from when a claim is due until its board shows it
	failure     error
}

type pendingClaim struct {
	number  int
	dueTime time.Time
}

func startForeground(data dataset, claimsPerSecond int, urls []string) (*foreground, error) {
	boardCount := 2 * claimsPerSecond
	f := &foreground{dataset: data, claimsPerSecond: claimsPerSecond, shownClaims: make([]int, boardCount), pendingClaims: make([][]pendingClaim, boardCount)}
	for _, url := range urls {
		connection, err := client.New(client.Options{URLs: []string{url}})
		if err != nil {
			return f, err
		}
		f.clients = append(f.clients, connection)
	}
	for board := range boardCount {
		if _, err := f.clients[board%len(f.clients)].Subscribe("fleet:board", map[string]int{"id": board}, func(update client.Update) {
			if update.Kind == client.Changed {
				f.receiveBoard(board, string(update.Value))
			}
		}); err != nil {
			return f, err
		}
	}
	return f, nil
}

func (f *foreground) close() {
	for _, connection := range f.clients {
		connection.Close()
	}
}

func (f *foreground) receiveBoard(board int, value string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	shown, err := strconv.Atoi(value)
	if err != nil || shown < f.shownClaims[board] || shown > f.lastNumber || shown != 0 && shown%len(f.shownClaims) != board {
		f.failure = cmp.Or(f.failure, fmt.Errorf("board %d shows claim %s after claim %d", board, value, f.shownClaims[board]))
	}
	f.shownClaims[board] = shown
	for pending := &f.pendingClaims[board]; len(*pending) > 0 && (*pending)[0].number <= shown; *pending = (*pending)[1:] {
		f.latency.Record(time.Since((*pending)[0].dueTime))
	}
}

// sendClaim reads one of readRowCount checkpoints, which are spread evenly. If that is 0, it reads a checkpoint that never exists.
func (f *foreground) sendClaim(ctx context.Context, dueTime time.Time, readRowCount int, onAnswer func()) {
	row := checkpoint{zone: -1}
	if readRowCount > 0 {
		row = f.getRow(rand.IntN(readRowCount) * (f.rowCount / readRowCount))
	}
	f.mutex.Lock()
	f.lastNumber++
	number, board := f.lastNumber, f.lastNumber%len(f.shownClaims)
	f.pendingClaims[board] = append(f.pendingClaims[board], pendingClaim{number, dueTime})
	f.mutex.Unlock()
	arguments := map[string]any{"id": board, "claim": number, "truck": row.getTruckName(), "at": row.at}
	f.clients[rand.IntN(len(f.clients))].MutateAsync(ctx, "fleet:claim", arguments, func(reply client.Result, err error) {
		defer onAnswer()
		if err == nil && string(reply.Value) != strconv.Itoa(row.zone) {
			err = fmt.Errorf("the checkpoint %v has zone %s, expected %d", arguments, reply.Value, row.zone)
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if f.failure = cmp.Or(f.failure, err); f.answerTimes != nil {
			f.answerTimes[number] = time.Now()
		}
	})
}

// measureBeside returns the latency of the claims that were due while job ran.
func (f *foreground) measureBeside(ctx context.Context, readRowCount int, job func() error) (checker.Distribution, error) {
	var answers sync.WaitGroup
	jobResult := make(chan error, 1)
	go func() { jobResult <- job() }()
	for dueTime := time.Now(); len(jobResult) == 0; dueTime = dueTime.Add(time.Second / time.Duration(f.claimsPerSecond)) {
		time.Sleep(time.Until(dueTime))
		answers.Add(1)
		f.sendClaim(ctx, dueTime, readRowCount, answers.Done)
	}
	answers.Wait()
	jobErr := <-jobResult
	for deadline := time.Now().Add(settleTimeout); jobErr == nil && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if latency, isSettled, err := f.takeLatency(); isSettled || err != nil {
			return latency, err
		} else if time.Now().After(deadline) {
			return latency, fmt.Errorf("a board has not shown its claim after %v", settleTimeout)
		}
	}
	return checker.Distribution{}, cmp.Or(jobErr, ctx.Err())
}

func (f *foreground) takeLatency() (latency checker.Distribution, isSettled bool, _ error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, pending := range f.pendingClaims {
		if len(pending) > 0 {
			return latency, false, f.failure
		}
	}
	latency, f.latency = f.latency, latency
	return latency, true, f.failure
}
