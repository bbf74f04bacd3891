package scheduler

import (
	"bytes"
	"slices"
	"strings"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
)

const (
	maxTemplateCount = 4
	// minInputBytes keeps a short input from matching a key by chance.
	minInputBytes = 3
)

// runInput names a string argument, by the JSON text before its value, or a claim.
type runInput struct{ argumentPrefix, claimName string }

// getText returns "" unless the input is a string. It does not decode escapes, which only make a prediction wrong.
func (i runInput) getText(arguments []byte, identity function.Identity) string {
	if i.claimName != "" {
		return strings.Trim(identity[i.claimName], `"`)
	}
	_, rest, _ := bytes.Cut(arguments, []byte(i.argumentPrefix))
	text, _, _ := bytes.Cut(rest, []byte(`"`))
	return string(text)
}

func listInputs(arguments []byte, claimNames []string) (inputs []runInput) {
	for parts := strings.Split(string(arguments), `"`); len(parts) > 3; parts = parts[2:] {
		if parts[2] == ":" {
			inputs = append(inputs, runInput{argumentPrefix: `"` + parts[1] + `":"`})
		}
	}
	for _, name := range claimNames {
		inputs = append(inputs, runInput{claimName: name})
	}
	return inputs
}

// readTemplate is a read whose keys contain an input of the run. Most functions begin with such reads. A first run loads them
// together before it starts, which saves an attempt and a round trip for each. A wrong template only wastes a read.
type readTemplate struct {
	input                  runInput
	startPrefix, endPrefix string
	startSuffix, endSuffix string
	isPoint, isReverse     bool
	limit                  int
}

func (t *readTemplate) newRange(text string) kv.ReadRange {
	joinKey := func(prefix, suffix string) []byte {
		return append(append(append(make([]byte, 0, len(prefix)+len(text)+len(suffix)), prefix...), text...), suffix...)
	}
	created := kv.ReadRange{Span: kv.Span{Start: joinKey(t.startPrefix, t.startSuffix)}, Reverse: t.isReverse, Limit: t.limit}
	if !t.isPoint {
		created.Span.End = joinKey(t.endPrefix, t.endSuffix)
	}
	return created
}

// findTemplate returns the template of missed for the first of inputs that its keys contain.
func findTemplate(missed kv.ReadRange, inputs []runInput, arguments []byte, identity function.Identity) (readTemplate, bool) {
	for _, input := range inputs {
		text := input.getText(arguments, identity)
		t := readTemplate{input: input, isPoint: missed.Span.IsPoint(), isReverse: missed.Reverse, limit: missed.Limit}
		var isInStart, isInEnd bool
		t.startPrefix, t.startSuffix, isInStart = strings.Cut(string(missed.Span.Start), text)
		t.endPrefix, t.endSuffix, isInEnd = strings.Cut(string(missed.Span.End), text)
		if len(text) >= minInputBytes && isInStart && (isInEnd || t.isPoint) {
			return t, true
		}
	}
	return readTemplate{}, false
}

// predictReads returns what a run of the function is likely to read.
func (p *profile) predictReads(arguments []byte, identity function.Identity) (ranges []kv.ReadRange) {
	for _, t := range p.getTemplates() {
		if text := t.input.getText(arguments, identity); len(text) >= minInputBytes && len(text) <= maxSmallArgumentBytes {
			ranges = append(ranges, t.newRange(text))
		}
	}
	return ranges
}

func (p *profile) getTemplates() []readTemplate {
	if templates := p.templates.Load(); templates != nil {
		return *templates
	}
	return nil
}

// updateTemplates follows a first run that has read readSet. It drops the templates that the run did not follow, and adds those of
// its misses. Of concurrent updates, any one takes effect.
func (p *profile) updateTemplates(f *firstRun, readSet cache.ReadSet) {
	isUnused := func(t readTemplate) bool {
		text := t.input.getText(f.arguments, f.identity)
		return len(text) >= minInputBytes && !readSet.HasScanOf(t.newRange(text))
	}
	previous := p.getTemplates()
	templates := slices.DeleteFunc(slices.Clone(previous), isUnused)
	if misses := f.load.GetSingleMisses(); len(misses) > 0 {
		inputs := listInputs(f.arguments, f.claimNames)
		for _, missed := range misses {
			if t, isFound := findTemplate(missed, inputs, f.arguments, f.identity); isFound && len(templates) < maxTemplateCount && !slices.Contains(templates, t) {
				templates = append(templates, t)
			}
		}
	}
	if !slices.Equal(templates, previous) {
		p.templates.Store(&templates)
	}
}
