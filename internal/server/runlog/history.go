package runlog

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/readset/readset/internal/server/admin"
	"github.com/readset/readset/internal/server/function"
)

const (
	// Path answers a GET with a Page. The parameter function selects the lines of one function. A parameter whose name is a
	// Page.Instance has the last Page.LastNumber that the caller has got from that instance.
	Path = "/admin/logs"

	maxHistoryBytes = 8 << 20
	// lineBytes is the memory of a line or of an attribute, apart from its text.
	lineBytes = 128
)

// Line is a log record that names a function.
type Line struct {
	Time       time.Time   `json:"time"`
	Level      slog.Level  `json:"level"`
	Message    string      `json:"message"`
	Function   string      `json:"function"`
	Attributes [][2]string `json:"attributes"`
}

func (l *Line) countBytes() int {
	byteCount := lineBytes + len(l.Message) + len(l.Function)
	for _, attribute := range l.Attributes {
		byteCount += lineBytes + len(attribute[0]) + len(attribute[1])
	}
	return byteCount
}

// Page is an answer at Path.
type Page struct {
	Instance string `json:"instance"` // identifies the server's process, as behind a load balancer
	Lines    []Line `json:"lines"`
	// LastNumber counts all lines of the instance so far, and DroppedCount the lines that the caller has missed.
	LastNumber   uint64 `json:"lastNumber"`
	DroppedCount uint64 `json:"droppedCount"`
}

// History keeps the newest lines. It is safe for concurrent use.
type History struct {
	instance string

	mutex      sync.Mutex
	lines      []Line
	byteCount  int
	lastNumber uint64
}

// NewHistory returns an empty History.
func NewHistory() *History { return &History{instance: rand.Text()} }

func (h *History) addLine(line Line) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.lastNumber++
	h.lines, h.byteCount = append(h.lines, line), h.byteCount+line.countBytes()
	for h.byteCount > maxHistoryBytes {
		h.byteCount -= h.lines[0].countBytes()
		h.lines[0] = Line{}
		h.lines = h.lines[1:]
	}
}

// getPage returns the lines after lastSeenNumber. An empty functionName selects all functions.
func (h *History) getPage(lastSeenNumber uint64, functionName string) Page {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	page := Page{Instance: h.instance, LastNumber: h.lastNumber}
	droppedNumber := h.lastNumber - uint64(len(h.lines))
	page.DroppedCount = droppedNumber - min(lastSeenNumber, droppedNumber)
	for _, line := range h.lines[min(max(lastSeenNumber, droppedNumber), h.lastNumber)-droppedNumber:] {
		if functionName == "" || line.Function == functionName {
			page.Lines = append(page.Lines, line)
		}
	}
	return page
}

// ListEndpoints returns the endpoint at Path.
func (h *History) ListEndpoints() []admin.Endpoint {
	return []admin.Endpoint{{Pattern: "GET " + Path, Serve: func(request admin.Request) (any, error) {
		lastSeenNumber, _ := strconv.ParseUint(request.Parameters.Get(h.instance), 10, 64) // 0 in the first request
		return h.getPage(lastSeenNumber, request.Parameters.Get(function.NameKey)), nil
	}}}
}

// NewHandler returns a handler that passes its records to next. It keeps those that name a function, at the level Info and above
// even if next drops them.
func (h *History) NewHandler(next slog.Handler) slog.Handler {
	return &historyHandler{history: h, next: next}
}

type historyHandler struct {
	history *History
	next    slog.Handler
	base    Line // has the attributes of WithAttrs
	prefix  string
}

func (h *historyHandler) Enabled(ctx context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo || h.next.Enabled(ctx, level)
}

func (h *historyHandler) Handle(ctx context.Context, record slog.Record) error {
	line := h.base
	line.Time, line.Level, line.Message = record.Time, record.Level, record.Message
	for attribute := range record.Attrs {
		h.addAttribute(&line, attribute)
	}
	if line.Function != "" {
		h.history.addLine(line)
	}
	if !h.next.Enabled(ctx, record.Level) {
		return nil
	}
	return h.next.Handle(ctx, record)
}

func (h *historyHandler) addAttribute(line *Line, attribute slog.Attr) {
	key, text := h.prefix+attribute.Key, fmt.Sprint(attribute.Value.Resolve())
	if key == function.NameKey && line.Function == "" {
		line.Function = text
	} else {
		line.Attributes = append(line.Attributes, [2]string{key, text})
	}
}

func (h *historyHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	derived := *h
	for _, attribute := range attributes {
		h.addAttribute(&derived.base, attribute)
	}
	derived.next, derived.base.Attributes = h.next.WithAttrs(attributes), slices.Clip(derived.base.Attributes) // so that each record appends to a copy
	return &derived
}

func (h *historyHandler) WithGroup(name string) slog.Handler {
	derived := *h
	derived.next, derived.prefix = h.next.WithGroup(name), h.prefix+name+"."
	return &derived
}
