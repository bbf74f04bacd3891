package typescript

import (
	"bytes"
	"errors"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/typescript/quickjs"
	"github.com/readset/readset/internal/server/value"
)

// runQuery implements ctx.runQuery. The subquery runs in a VM of its own, and its time counts toward the parent's limit.
func (i *instance) runQuery(arguments []quickjs.Value) (quickjs.Value, error) {
	name, err := i.readString(arguments[0], `the name in runQuery("module:export") or runQuery(api.module.export)`)
	if err != nil {
		return quickjs.Undefined, err
	}
	name = strings.Clone(name) // a shared outcome outlives the VM's string buffer
	text, err := i.appendJSON(nil, arguments[1], true)
	if err == nil {
		err = i.flushWrites()
	}
	if err != nil {
		return quickjs.Undefined, err
	}
	result, err := i.session.RunQuery(i.function.program, name, text)
	thrown, isThrown := errors.AsType[*function.Error](err)
	if isThrown && thrown.IsUnsupported {
		return quickjs.Undefined, &refusal{thrown}
	}
	if isThrown && thrown.IsApplicationError {
		return quickjs.Undefined, i.rethrowApplicationError(thrown)
	}
	if err != nil {
		return quickjs.Undefined, err
	}
	return i.newSubqueryResult(result)
}

// newSubqueryResult makes the members of an object, or of the objects in an array, lazy properties. A parent that only
// includes them in its result neither parses nor encodes them, which would cost more than the run of most subqueries.
func (i *instance) newSubqueryResult(text []byte) (quickjs.Value, error) {
	i.trace.tracedBytes += len(text)
	if i.trace.tracedBytes <= maxTracedBytes {
		splitter := resultSplitter{i, string(text), jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true))}
		result, err := splitter.readValue(true)
		if _, hasLoneSurrogate := errors.AsType[*jsontext.SyntacticError](err); !hasLoneSurrogate {
			return result, err
		}
	}
	return i.vm.ParseJSON(string(text))
}

// resultSplitter reads the outer levels of text, which the runtime has encoded and which so has no duplicate names.
type resultSplitter struct {
	*instance
	text    string
	decoder *jsontext.Decoder
}

func (s *resultSplitter) readText() (string, error) {
	encoded, err := s.decoder.ReadValue()
	end := int(s.decoder.InputOffset())
	return s.text[end-len(encoded) : end], err
}

func (s *resultSplitter) readValue(isOutermost bool) (quickjs.Value, error) {
	switch kind := s.decoder.PeekKind(); {
	case kind == '{':
		return s.readObject()
	case kind == '[' && isOutermost && strings.HasPrefix(s.text, "[{"):
		var elements []quickjs.Value
		err := s.readList(']', func() error {
			element, err := s.readValue(false)
			elements = append(elements, element)
			return err
		})
		return s.vm.NewArray(elements), err
	}
	text, err := s.readText()
	if err != nil {
		return quickjs.Undefined, err
	}
	return s.vm.ParseJSON(text)
}

// readList calls readElement for each element of the next array, or each member of the next object.
func (s *resultSplitter) readList(closing jsontext.Kind, readElement func() error) error {
	_, err := s.decoder.ReadToken()
	for err == nil && s.decoder.PeekKind() != closing {
		err = readElement()
	}
	if err == nil {
		_, err = s.decoder.ReadToken()
	}
	return err
}

func (s *resultSplitter) readObject() (quickjs.Value, error) {
	var names []quickjs.Atom
	var members []quickjs.Value
	err := s.readList('}', func() error {
		name, err := s.decoder.ReadToken()
		if err != nil {
			return err
		}
		names = append(names, s.vm.NewAtom(name.String()))
		text, err := s.readText()
		member := quickjs.Null
		if text != "null" {
			member = s.trace.newLazyValue(0, 0, value.Value{Kind: value.Composite, Text: text})
		}
		members = append(members, member)
		return err
	})
	return s.vm.NewObject(s.vm.NewLazyShape(names, members), members), err
}

func (i *instance) rethrowApplicationError(cause *function.Error) error {
	thrown, err := i.callRuntime("createApplicationError", i.vm.NewString(cause.Message), i.vm.NewString(string(cause.Data)))
	if err != nil {
		return err
	}
	return i.newHostException(thrown, cause)
}
