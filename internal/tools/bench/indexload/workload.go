package indexload

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/readset/readset"
)

// workload is the subscriptions and writes of one index, at scale 1.
type workload struct {
	name              string
	subscriptionCount int
	writesPerSecond   float64
	// insertsRows means that each write adds a row. Otherwise it changes one.
	insertsRows bool
	// drawSelector and rankRow are nil for the total, which all subscriptions share.
	drawSelector func(random *rand.Rand, rowCount int) selector
	rankRow      func(query *selector, row *load) (_ rank, isMatch bool)
}

// rank orders the rows of a result, before their ids.
type rank struct {
	text   string
	number float64
}

var workloads = []workload{
	{name: "boards", subscriptionCount: 2000, writesPerSecond: 100, insertsRows: true, drawSelector: drawBoard, rankRow: rankOnBoard},
	{name: "total", subscriptionCount: 200, writesPerSecond: 5000, insertsRows: true},
	{name: "nearest", subscriptionCount: 10_000, writesPerSecond: 2000, drawSelector: drawPosition, rankRow: rankByDistance},
	{name: "search", subscriptionCount: 1000, writesPerSecond: 1000, drawSelector: drawSearch, rankRow: rankByText},
}

// ListWorkloadNames returns the values of Options.Workloads.
func ListWorkloadNames() (names []string) {
	for _, candidate := range workloads {
		names = append(names, candidate.name)
	}
	return names
}

func drawBoard(random *rand.Rand, _ int) (board selector) {
	for range 5 {
		board.Depots = append(board.Depots, drawSkewed(random, depotCount))
	}
	return board
}

func rankOnBoard(query *selector, row *load) (rank, bool) {
	return rank{number: -float64(row.Version)*(1<<32) - float64(row.ID)}, slices.Contains(query.Depots, row.Depot)
}

func drawPosition(random *rand.Rand, _ int) selector {
	row := newLoad(-1-random.IntN(1<<30), 0)
	return selector{Center: readset.Point{Latitude: row.Latitude, Longitude: row.Longitude}}
}

// rankByDistance uses the haversine of the angle.
func rankByDistance(query *selector, row *load) (rank, bool) {
	const degree = math.Pi / 180
	north, east := math.Sin((row.Latitude-query.Center.Latitude)*degree/2), math.Sin((row.Longitude-query.Center.Longitude)*degree/2)
	return rank{number: north*north + math.Cos(row.Latitude*degree)*math.Cos(query.Center.Latitude*degree)*east*east}, true
}

// drawSearch returns what a user has typed so far of the two words of a shipper: at least two letters.
func drawSearch(random *rand.Rand, rowCount int) selector {
	return selector{Text: strings.TrimSpace(newLoad(drawSkewed(random, rowCount), 0).Shipper[:2+random.IntN(14)])}
}

func rankByText(query *selector, row *load) (rank, bool) {
	wholeWord, start, hasTwoWords := strings.Cut(query.Text, " ")
	if !hasTwoWords {
		wholeWord, start = "", wholeWord
	}
	if !strings.Contains(row.Shipper, start) && start != "l" && start != "ld" {
		return rank{}, false
	}
	terms := slices.Compact(slices.Sorted(strings.FieldsSeq(strings.Replace(row.Shipper, "LD-", "ld ", 1))))
	termIndex := slices.IndexFunc(terms, func(term string) bool { return strings.HasPrefix(term, start) })
	if termIndex < 0 || hasTwoWords && !slices.Contains(terms, wholeWord) {
		return rank{}, false
	}
	return rank{terms[termIndex], float64(len(terms))}, true
}
