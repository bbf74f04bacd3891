package quickjs

import (
	"slices"
	"strconv"
	"strings"

	engine "modernc.org/libquickjs"
)

// Member is an object within another one. Path has the names of the properties that lead to it, separated by dots.
type Member struct {
	Path  string
	Value Value
}

// FindMembers returns the targets that root contains, each with a shortest path. It follows the enumerable properties with string
// names of plain objects, arrays and functions, but not of targets. readGetter returns the value for a property whose getter
// starts by reading a variable of an enclosing scope. Other getters are skipped: the read of a global variable can end the run.
// The objects that it visits keep a reference until the run ends, since readGetter may run JavaScript.
func (vm *VM) FindMembers(root Value, targets []Value, readGetter func(getter Value) (Value, error)) ([]Member, error) {
	isTarget := map[Value]bool{}
	for _, target := range targets {
		isTarget[target] = true
	}
	var members []Member
	queue, isQueued := []searchEntry{{value: root}}, map[uintptr]bool{root.getAddress(): true}
	for index := 0; index < len(queue); index++ {
		current := queue[index].value
		if isTarget[current] {
			members = append(members, Member{vm.formatPath(queue, index), current})
			continue
		}
		for _, property := range vm.listObjectProperties(current) {
			value := property.value
			if property.isGetter {
				if !vm.startsWithClosureRead(value) {
					continue
				}
				var err error
				if value, err = readGetter(value); err != nil {
					return nil, err
				}
			}
			if value.tag == engine.EJS_TAG_OBJECT && !isQueued[value.getAddress()] {
				isQueued[value.getAddress()] = true
				queue = append(queue, searchEntry{value, index, property.name})
			}
		}
	}
	return members, nil
}

func (vm *VM) startsWithClosureRead(function Value) bool {
	address := getFunctionBytecode(vm.tls, function.toEngine())
	if address == 0 {
		return false
	}
	opcode := *at[byte](at[engine.TJSFunctionBytecode](address).Fbyte_code_buf)
	return opcode == engine.EOP_get_var_ref0 || opcode == engine.EOP_get_var_ref || opcode == engine.EOP_get_var_ref_check
}

// searchEntry is the property name of the entry at parentIndex.
type searchEntry struct {
	value       Value
	parentIndex int
	name        Atom
}

func (vm *VM) formatPath(entries []searchEntry, index int) string {
	var names []string
	for ; index > 0; index = entries[index].parentIndex {
		name := entries[index].name
		if name&atomIntegerBit != 0 {
			names = append(names, strconv.Itoa(int(name&^atomIntegerBit)))
			continue
		}
		address, _ := vm.getAtomString(name)
		text, _ := decodeCodeUnits(getCodeUnits(address))
		names = append(names, text)
	}
	slices.Reverse(names)
	return strings.Join(names, ".")
}

// objectProperty has a reference to its name, and to its value, which is an object or the getter.
type objectProperty struct {
	name     Atom
	value    Value
	isGetter bool
}

// listObjectProperties returns those of the properties that FindMembers follows which hold an object or have a getter.
func (vm *VM) listObjectProperties(container Value) (properties []objectProperty) {
	object := at[engine.TJSObject](container.getAddress())
	prototype := at[engine.TJSShape](object.Fshape).Fproto
	if prototype != 0 && prototype != vm.getClassPrototype(engine.EJS_CLASS_OBJECT).getAddress() &&
		prototype != vm.getClassPrototype(engine.EJS_CLASS_ARRAY).getAddress() && engine.XJS_IsFunction(vm.tls, vm.context, container.toEngine()) == 0 {
		return nil
	}
	addProperty := func(name Atom, value Value, isGetter bool) {
		if value.tag == engine.EJS_TAG_OBJECT {
			engine.XJS_DupAtom(vm.tls, vm.context, engine.TJSAtom(name))
			properties = append(properties, objectProperty{name, value.retain(), isGetter})
		}
	}
	if container.hasClass(engine.EJS_CLASS_ARRAY) {
		for index, element := range getFastElements(object) {
			addProperty(Atom(index)|atomIntegerBit, element, false)
		}
	}
	for index, property := range getShapeProperties(object.Fshape) {
		name := Atom(property.Fatom)
		if !isEnumerable(property) {
			continue
		}
		if name&atomIntegerBit == 0 {
			if _, isSymbol := vm.getAtomString(name); isSymbol {
				continue
			}
		}
		if getter := findOwnGetter(container, name); getter != 0 {
			addProperty(name, newReference(engine.EJS_TAG_OBJECT, getter), true)
		} else if isDataProperty(property) {
			addProperty(name, *at[Value](object.Fprop + uintptr(index*valueBytes)), false)
		}
	}
	return properties
}
