package transfer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/dustin/go-humanize/english"
)

// Limits of a report. It counts every problem.
const (
	maxCauseCount     = 100
	maxExampleCount   = 10  // per cause
	maxLineRangeCount = 100 // per cause, of the lines that are no example
	// maxKeptRangeCount bounds the memory of a cause. Lines arrive out of order, so many more ranges than are listed may yet join.
	maxKeptRangeCount = 10_000
	maxCellLength     = 100
)

// problem is a reason to refuse an import.
type problem struct {
	lineNumber int    // 0 if it concerns the whole file
	message    string // problems whose messages differ only in digits have one cause
	cell       string // the offending text, if it is not in message
}

func newProblem(lineNumber int, format string, arguments ...any) problem {
	return problem{lineNumber: lineNumber, message: fmt.Sprintf(format, arguments...)}
}

func (p problem) withCell(cell string) problem {
	p.cell = fmt.Sprintf("%.*q", maxCellLength, cell)
	return p
}

func (p problem) String() string {
	switch {
	case p.lineNumber == 0:
		return p.message
	case p.cell == "":
		return fmt.Sprintf("line %d: %s", p.lineNumber, p.message)
	}
	return fmt.Sprintf("line %d: %s: %s", p.lineNumber, p.cell, p.message)
}

// problemLog groups the problems of one file by cause, so that one wrong column does not hide the
// others. It is safe for concurrent use.
type problemLog struct {
	mutex  sync.Mutex
	count  int
	causes map[string]*cause
}

type cause struct {
	examples []problem // those of the first lines, sorted
	// The number of the others, and the lowest ranges of their lines, which ascend and do not touch.
	otherCount int
	ranges     []lineRange
	isCut      bool // there are further ranges
}

type lineRange struct {
	first, last int
}

func (c *cause) addOther(lineNumber int) {
	c.otherCount++
	index, _ := slices.BinarySearchFunc(c.ranges, lineNumber-1, func(r lineRange, number int) int { return cmp.Compare(r.last, number) })
	if index == len(c.ranges) || c.ranges[index].first > lineNumber+1 {
		c.ranges = slices.Insert(c.ranges, index, lineRange{lineNumber, lineNumber})
	}
	joined := &c.ranges[index]
	joined.first, joined.last = min(joined.first, lineNumber), max(joined.last, lineNumber)
	if index+1 < len(c.ranges) && c.ranges[index+1].first == joined.last+1 {
		joined.last = c.ranges[index+1].last
		c.ranges = slices.Delete(c.ranges, index+1, index+2)
	}
	if len(c.ranges) > maxKeptRangeCount {
		c.ranges, c.isCut = c.ranges[:maxKeptRangeCount], true
	}
}

func compareProblems(a, b problem) int {
	return cmp.Or(cmp.Compare(a.lineNumber, b.lineNumber), strings.Compare(a.message, b.message))
}

func (l *problemLog) add(problems ...problem) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, added := range problems {
		l.count++
		key := strings.Join(strings.FieldsFunc(added.message, unicode.IsDigit), "")
		group := l.causes[key]
		if group == nil {
			if len(l.causes) == maxCauseCount {
				continue
			}
			if group = new(cause); l.causes == nil {
				l.causes = map[string]*cause{}
			}
			l.causes[key] = group
		}
		position, _ := slices.BinarySearchFunc(group.examples, added, compareProblems)
		if group.examples = slices.Insert(group.examples, position, added); len(group.examples) > maxExampleCount {
			group.addOther(group.examples[maxExampleCount].lineNumber)
			group.examples = group.examples[:maxExampleCount]
		}
	}
}

// listLines returns the report in line order. It must not be concurrent with add.
func (l *problemLog) listLines() (lines []string) {
	var examples []problem
	remarks, unlistedCount := map[problem]string{}, l.count
	for _, group := range l.causes {
		examples = append(examples, group.examples...)
		unlistedCount -= len(group.examples) + group.otherCount
		if group.otherCount > 0 {
			remarks[group.examples[maxExampleCount-1]] = fmt.Sprintf("%s like this, at line %s",
				english.Plural(group.otherCount, "more error", ""), group.formatRanges())
		}
	}
	slices.SortFunc(examples, compareProblems)
	for _, example := range examples {
		if lines = append(lines, example.String()); remarks[example] != "" {
			lines = append(lines, remarks[example])
			delete(remarks, example)
		}
	}
	if unlistedCount > 0 {
		lines = append(lines, english.Plural(unlistedCount, "more error", "")+" of other causes")
	}
	return lines
}

// formatRanges returns text such as "3, 7-9".
func (c *cause) formatRanges() string {
	var texts []string
	for _, listed := range c.ranges[:min(len(c.ranges), maxLineRangeCount)] {
		text := fmt.Sprint(listed.first)
		if listed.last > listed.first {
			text += fmt.Sprint("-", listed.last)
		}
		texts = append(texts, text)
	}
	if c.isCut || len(c.ranges) > maxLineRangeCount {
		texts = append(texts, "…")
	}
	return strings.Join(texts, ", ")
}
