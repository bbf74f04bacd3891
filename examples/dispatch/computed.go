package dispatch

import (
	"math"
	"strings"
	"unicode/utf16"

	"github.com/readset/readset"
)

// addComputedQueries adds the live queries again, each with a summary that is computed from the fields that traffic
// changes. A server cannot patch these results, so `readset-bench dispatch --queries computed` measures full runs.
func (db *database) addComputedQueries(app *readset.App) {
	addSummarizedQuery(app, "computed:routeView", db.getRouteView, summarizeRoute)
	addSummarizedQuery(app, "computed:loadBoard", db.getLoadBoard, summarizeBoard)
	addSummarizedQuery(app, "computed:personalBoard", db.getPersonalBoard, func(view *personalBoard[*board]) (boardSummary, error) {
		return summarizeBoard(view.Board)
	})
	addSummarizedQuery(app, "computed:driverOffers", db.getDriverOffers, summarizeOffers)
	addSummarizedQuery(app, "computed:depotQueue", db.getDepotQueue, summarizeQueue)
	addSummarizedQuery(app, "computed:fleetRoster", db.getFleetRoster, summarizeRoster)
}

type summarized[View, Summary any] struct {
	View    View    `json:"view"`
	Summary Summary `json:"summary"`
}

func addSummarizedQuery[Arguments, View, Summary any](
	app *readset.App, name string, read func(*readset.QueryContext, Arguments) (View, error), summarize func(View) (Summary, error),
) {
	readset.Query(app, name, func(ctx *readset.QueryContext, args Arguments) (result summarized[View, Summary], err error) {
		result.View, err = read(ctx, args)
		if err == nil {
			result.Summary, err = summarize(result.View)
		}
		return result, err
	})
}

type routeSummary struct {
	MilesToNextStop float64 `json:"milesToNextStop"`
	IsDriving       bool    `json:"isDriving"`
}

func summarizeRoute(view *route) (routeSummary, error) {
	summary := routeSummary{IsDriving: strings.HasPrefix(view.Status.Get(), "driving")}
	if view.Position == nil || len(view.Stops) == 0 {
		return summary, nil
	}
	nextStop, err := locateCity(view.Stops[0].City)
	summary.MilesToNextStop = measureMiles(coordinates{view.Position.Latitude.Get(), view.Position.Longitude.Get()}, nextStop)
	return summary, err
}

type boardSummary struct {
	NoticeLength int       `json:"noticeLength"` // in UTF-16 code units, as in JavaScript
	RatesPerMile []float64 `json:"ratesPerMile"`
}

func summarizeBoard(view *board) (boardSummary, error) {
	summary := boardSummary{NoticeLength: len(utf16.Encode([]rune(view.Notice.Get()))), RatesPerMile: make([]float64, len(view.Loads))}
	origin, err := locateCity(view.City)
	if err != nil {
		return summary, err
	}
	for index, posted := range view.Loads {
		destination, err := locateCity(posted.Destination)
		if err != nil {
			return summary, err
		}
		summary.RatesPerMile[index] = math.Floor(100*posted.Rate/measureMiles(origin, destination)) / 100
	}
	return summary, nil
}

type offerSummary struct {
	OpenPay float64 `json:"openPay"`
}

func summarizeOffers(view []offeredLoad) (summary offerSummary, _ error) {
	for _, offered := range view {
		if offered.State == "open" {
			summary.OpenPay += offered.Pay
		}
	}
	return summary, nil
}

type queueSummary struct {
	ArrivalSpanSeconds int64 `json:"arrivalSpanSeconds"`
}

func summarizeQueue(view []queuedDriver) (summary queueSummary, _ error) {
	if len(view) > 0 {
		summary.ArrivalSpanSeconds = view[len(view)-1].ArrivedAt - view[0].ArrivedAt
	}
	return summary, nil
}

type rosterSummary struct {
	AvailableCount int `json:"availableCount"`
	DrivingCount   int `json:"drivingCount"`
	OtherCount     int `json:"otherCount"`
}

func summarizeRoster(view *roster) (summary rosterSummary, _ error) {
	for _, vehicle := range view.Trucks {
		switch status := vehicle.Status.Get(); {
		case strings.HasPrefix(status, "available"):
			summary.AvailableCount++
		case strings.HasPrefix(status, "driving"):
			summary.DrivingCount++
		default:
			summary.OtherCount++
		}
	}
	return summary, nil
}
