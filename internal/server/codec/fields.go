package codec

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/readset/readset/internal/server/value"
)

// field is a member of a struct's JSON object.
type field struct {
	name        string
	label       string  // "name":
	offset      uintptr // valid if the kind of the struct's Codec is
	codec       *Codec
	isOmitEmpty bool
	isOmitZero  bool
	callsIsZero bool // omitzero uses the type's IsZero method
	isQuoted    bool // it has the option "string"
	mayBeAbsent bool // whatever its type and options

	depth    int // of embedding
	isTagged bool
}

type zeroReporter interface{ IsZero() bool }

// fieldResolver applies the rules of encoding/json to the members of one struct.
type fieldResolver struct {
	compiler
	target *Codec
	isFlat bool
}

// resolveFields sets target.fields. It reports false if only the JSON library can convert the struct: it has an
// embedded type that is no struct, a repeated name, or another tag option than omitempty and omitzero.
func (c compiler) resolveFields(target *Codec) (isFlat bool) {
	resolver := fieldResolver{compiler: c, target: target, isFlat: true}
	candidates := resolver.listFields([]reflect.Type{target.goType})
	for index, candidate := range candidates {
		isHidden := false
		for otherIndex, other := range candidates {
			isHidden = isHidden || otherIndex != index && other.hides(&candidate)
		}
		if !isHidden {
			target.fields = append(target.fields, candidate)
		}
	}
	return resolver.isFlat && len(target.fields) == len(candidates)
}

// hides is true in both directions for two fields of equal rank, so neither is converted.
func (f *field) hides(other *field) bool {
	return f.name == other.name && (f.depth < other.depth || f.depth == other.depth && (f.isTagged || !other.isTagged))
}

// listFields returns the fields of the last struct of path, each of which embeds the next.
func (r *fieldResolver) listFields(path []reflect.Type) (fields []field) {
	for member := range path[len(path)-1].Fields() {
		tag := member.Tag.Get("json")
		parts := strings.Split(tag, ",")
		embedded, isPointer := member.Type, member.Type.Kind() == reflect.Pointer
		if isPointer {
			embedded = embedded.Elem()
		}
		if tag != "-" && member.Anonymous && parts[0] == "" && member.Type.Kind() != reflect.Struct {
			r.isFlat = false
		}
		isEmbeddedStruct := member.Anonymous && embedded.Kind() == reflect.Struct
		if tag == "-" || !member.IsExported() && !isEmbeddedStruct {
			continue
		}
		if !member.IsExported() && isPointer {
			r.target.declarationErr = fmt.Errorf("%v embeds a pointer to the unexported type %v, which encoding/json cannot read", r.target.goType, embedded)
		}
		if !isEmbeddedStruct || parts[0] != "" {
			fields = append(fields, r.newField(member, parts[0], parts[1:]))
		} else if !slices.Contains(path, embedded) {
			for _, promoted := range r.listFields(append(path, embedded)) {
				promoted.depth++
				promoted.offset += member.Offset
				promoted.mayBeAbsent = promoted.mayBeAbsent || isPointer
				fields = append(fields, promoted)
			}
		}
	}
	return fields
}

func (r *fieldResolver) newField(member reflect.StructField, tagName string, options []string) field {
	name := cmp.Or(tagName, member.Name)
	added := field{
		name:        name,
		label:       string(value.AppendString(nil, name)) + ":",
		offset:      member.Offset,
		codec:       r.compile(member.Type),
		isTagged:    tagName != "",
		mayBeAbsent: !member.IsExported(), // the rows of releases up to 9c81c87 lack such a field
	}
	for _, option := range options {
		switch {
		case option == "omitempty":
			added.isOmitEmpty = true
		case option == "omitzero":
			added.isOmitZero = true
			added.callsIsZero = implements[zeroReporter](member.Type) || member.Type.Implements(reflect.TypeFor[zeroReporter]())
		case option == "embed" || strings.HasPrefix(option, "format:"):
			r.isFlat = false
			r.target.declarationErr = fmt.Errorf("field %q of %v has the tag option %q, which encoding/json does not have", name, r.target.goType, option)
		default:
			r.isFlat, added.isQuoted = false, added.isQuoted || option == "string"
		}
	}
	return added
}

func (c *Codec) findField(name string) *field {
	for index := range c.fields {
		if c.fields[index].name == name {
			return &c.fields[index]
		}
	}
	return nil
}
