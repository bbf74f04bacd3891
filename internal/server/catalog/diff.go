package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/recurrence"
	"github.com/readset/readset/internal/server/schema"
)

// Change is one difference between the functions or schemas of two releases.
type Change struct {
	Sign    string // added, removed or changed
	Subject string
	Detail  string // of what is changed
	// IsBreaking marks a removal, and whatever refuses a call that the current release accepts.
	IsBreaking bool
}

const added, removed, changed = "+", "-", "~"

func (c Change) String() string {
	if c.Detail == "" {
		return c.Sign + " " + c.Subject
	}
	return c.Sign + " " + c.Subject + ": " + c.Detail
}

// refuseBreakingChanges returns an error that lists the breaking changes, if there is one.
func refuseBreakingChanges(changes []Change) error {
	var lines []string
	for _, change := range changes {
		if change.IsBreaking {
			lines = append(lines, change.String())
		}
	}
	if len(lines) == 0 {
		return nil
	}
	return newRefusal("nothing was deployed; pass --allow-breaking to make %s:\n%s",
		english.Plural(len(lines), "breaking change", ""), strings.Join(lines, "\n"))
}

// signature is what the callers of a function depend on.
type signature struct {
	Name string `json:"name"`
	// Kind is set only for a kind that IsMutation cannot express. A signature is hashed into each Go version, so its form must stay the same.
	Kind       function.Kind     `json:"kind,omitzero"`
	IsMutation bool              `json:"isMutation,omitzero"`
	IsInternal bool              `json:"isInternal,omitzero"`
	Arguments  *schema.Validator `json:"arguments"` // nil if only the name is known
	// RecurringJobs are those that run the function.
	RecurringJobs []recurringJob `json:"recurringJobs,omitempty"`
	HasRateLimit  bool           `json:"hasRateLimit,omitzero"`

	isUnknown bool // only the name is known
}

func (s *signature) getKind() function.Kind {
	if s.IsMutation {
		return function.Mutation
	}
	return cmp.Or(s.Kind, function.Query)
}

func (s *signature) setKind(kind function.Kind) {
	s.IsMutation = kind == function.Mutation
	if s.getKind() != kind {
		s.Kind = kind
	}
}

type recurringJob struct {
	Name          string `json:"name"`
	Schedule      string `json:"schedule"`
	ArgumentsHash string `json:"argumentsHash"`
}

// listSignatures returns a slice that is sorted by name, and not nil.
func listSignatures(code Code) ([]signature, error) {
	signatures := []signature{}
	if code == nil {
		return signatures, nil
	}
	bound, err := code.Bind(schema.Compile(schema.Layout{}.Evolve(code.GetDefinition()), nil))
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(slices.Values(code.ListFunctions())) {
		found, err := bound.FindFunction(name)
		if err != nil {
			return nil, err
		}
		described := signature{Name: name, IsInternal: found.IsInternal(), HasRateLimit: function.GetRateLimit(found) != nil}
		described.setKind(found.Kind())
		if typed, ok := found.(interface{ GetArgumentValidator() *schema.Validator }); ok {
			described.Arguments = typed.GetArgumentValidator()
		}
		if target, ok := found.(recurrence.Target); ok {
			for _, job := range target.ListRecurrences() {
				described.RecurringJobs = append(described.RecurringJobs, recurringJob{job.Name, job.Schedule.String(), hashContent(job.Arguments)})
			}
		}
		signatures = append(signatures, described)
	}
	return signatures, nil
}

// listSignatures returns the functions of both languages. listBundleSignatures returns those of the part of r.TypeScript that loaded.
func (r *release) listSignatures(listBundleSignatures func() ([]signature, error)) ([]signature, error) {
	signatures, err := listBundleSignatures()
	signatures = slices.Clone(signatures)
	if r.comparedGoSignatures != nil {
		signatures = append(signatures, r.comparedGoSignatures...)
	} else {
		signatures = append(signatures, r.Go.Signatures...)
	}
	isDescribed := map[string]bool{}
	for _, described := range signatures {
		isDescribed[described.Name] = true
	}
	for _, name := range slices.Concat(r.TypeScript.Functions, r.Go.Functions) {
		if !isDescribed[name] {
			signatures = append(signatures, signature{Name: name, isUnknown: true})
		}
	}
	return signatures, err
}

// listChanges compares two releases and their functions. The first release has nothing to be compared with.
func listChanges(active, next *release, previousSignatures, signatures []signature, activeBundle Code) (_ []Change, err error) {
	if active.ID == 0 {
		return nil, nil
	}
	var changes changeList
	compareByName(&changes, previousSignatures, signatures,
		func(described signature) string { return "function " + described.Name }, changes.compareFunctions)
	compareByName(&changes, active.Layout.Tables, next.Layout.Tables,
		func(table schema.TableLayout) string { return "table " + table.Definition.Name }, changes.compareTables)
	if next.TypeScript.Version == active.TypeScript.Version {
		err = changes.compareSharedTables(active, next, activeBundle)
	}
	return changes, err
}

type changeList []Change

func (l *changeList) addChanged(subject, detail string, isBreaking bool) {
	*l = append(*l, Change{Sign: changed, Subject: subject, Detail: detail, IsBreaking: isBreaking})
}

// compareByName lists the elements that only one side has, and calls compare for the others.
func compareByName[T any](changes *changeList, previous, next []T, getSubject func(T) string, compare func(subject string, previous, next T)) {
	unmatched := map[string]T{}
	for _, element := range previous {
		unmatched[getSubject(element)] = element
	}
	for _, element := range next {
		subject := getSubject(element)
		if match, exists := unmatched[subject]; exists {
			delete(unmatched, subject)
			compare(subject, match, element)
		} else {
			*changes = append(*changes, Change{Sign: added, Subject: subject})
		}
	}
	for _, element := range previous {
		subject := getSubject(element)
		if _, isRemoved := unmatched[subject]; isRemoved {
			*changes = append(*changes, Change{Sign: removed, Subject: subject, IsBreaking: true})
		}
	}
}

func (l *changeList) compareFunctions(subject string, previous, next signature) {
	if previous.Arguments == nil || next.Arguments == nil {
		return
	}
	if previous.getKind() != next.getKind() {
		l.addChanged(subject, "becomes "+next.getKind().Describe(), true)
	}
	if previous.IsInternal != next.IsInternal {
		l.addChanged(subject, map[bool]string{true: "becomes internal", false: "becomes public"}[next.IsInternal], next.IsInternal)
	}
	getJobSubject := func(job recurringJob) string { return fmt.Sprintf("recurring job %q of %s", job.Name, subject) }
	compareByName(l, previous.RecurringJobs, next.RecurringJobs, getJobSubject, func(subject string, previous, next recurringJob) {
		if previous.Schedule != next.Schedule {
			l.addChanged(subject, "gets the schedule "+next.Schedule, false)
		}
		if previous.ArgumentsHash != next.ArgumentsHash {
			l.addChanged(subject, "gets other arguments", false)
		}
	})
	if previous.Arguments.Type != schema.TypeObject || next.Arguments.Type != schema.TypeObject {
		l.compareTypes("arguments of "+subject, previous.Arguments, next.Arguments, true)
		return
	}
	getSubject := func(field schema.Field) string { return fmt.Sprintf("argument %q of %s", field.Name, subject) }
	l.compareFields(previous.Arguments.Fields, next.Arguments.Fields, getSubject, true)
}

// compareFields counts a stricter field as breaking only if it is an argument. The rows of a table
// can be checked, but not the calls that clients and scheduled mutations will make.
func (l *changeList) compareFields(previous, next []schema.Field, getSubject func(schema.Field) string, isArgument bool) {
	start := len(*l)
	compareByName(l, previous, next, getSubject, func(subject string, previous, next schema.Field) {
		if previous.IsOptional != next.IsOptional {
			l.addChanged(subject, map[bool]string{true: "becomes optional", false: "becomes required"}[next.IsOptional], isArgument && !next.IsOptional)
		}
		l.compareTypes(subject, previous.Validator, next.Validator, isArgument)
	})
	for _, field := range next {
		if position := slices.Index((*l)[start:], Change{Sign: added, Subject: getSubject(field)}); position >= 0 && !field.IsOptional {
			(*l)[start+position].Detail, (*l)[start+position].IsBreaking = "required", isArgument
		}
	}
}

func (l *changeList) compareTypes(subject string, previous, next *schema.Validator, isArgument bool) {
	switch isWider, isNarrower := next.Includes(previous), previous.Includes(next); {
	case !isWider && !isNarrower:
		l.addChanged(subject, "gets another type", isArgument)
	case !isWider:
		l.addChanged(subject, "gets a narrower type", isArgument)
	case !isNarrower:
		l.addChanged(subject, "gets a wider type", false)
	}
}

func (l *changeList) compareTables(subject string, previous, next schema.TableLayout) {
	before, after := &previous.Definition, &next.Definition
	if previous.PrimaryID != next.PrimaryID {
		l.addChanged(subject, "gets another primary key", true)
	} else {
		l.compareLifetimes(subject, before.Lifetime, after.Lifetime)
	}
	l.compareFields(before.Fields, after.Fields, func(field schema.Field) string { return "field " + after.Name + "." + field.Name }, false)
	getSubject := func(index schema.IndexDefinition) string { return "index " + after.Name + "." + index.Name }
	compareByName(l, before.Indexes, after.Indexes, getSubject, func(subject string, previous, next schema.IndexDefinition) {
		if previous.Type != next.Type {
			l.addChanged(subject, "becomes "+next.Type.Describe(), true)
		} else if !slices.Equal(previous.Fields, next.Fields) || !slices.Equal(previous.ValueFields, next.ValueFields) {
			l.addChanged(subject, "is rebuilt on "+strings.Join(slices.Concat(next.Fields, next.ValueFields), ", "), false)
		}
		if previous.IsUnique != next.IsUnique {
			l.addChanged(subject, map[bool]string{true: "becomes unique", false: "stops being unique"}[next.IsUnique], previous.IsUnique)
		}
	})
}
