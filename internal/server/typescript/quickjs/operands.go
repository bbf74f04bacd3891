package quickjs

import (
	"slices"

	engine "modernc.org/libquickjs"
)

// JavaScript cannot overload &&, ||, ??, === or if, so an object that stands for a later value, such as the condition of a filter,
// silently counts as true and as unequal to everything. A valid program also tests such objects, to learn whether it has one.
// Compile tells the two apart by what else the operand could be: a test of what can only be such an object has a fixed outcome,
// and so was meant for the later value. It adds a call of the OperandCheck before those instructions, and leaves all other code as it is.

// OperandUse is what an instruction does with a value that may be the result of a builder method.
type OperandUse uint32

// The uses. The first four have an operand that can be nothing else.
const (
	// UseInOr is the left operand of ||. It may also be a boolean literal.
	UseInOr OperandUse = iota
	// UseInTest is the condition of if, ?: or a loop, the left operand of &&, or the operand of !.
	UseInTest
	// UseInDefault is the left operand of ?? or ?.
	UseInDefault
	// UseInComparison is an operand of ==, === or their negations, or of a switch.
	UseInComparison
	// UseInOpenComparison is UseInComparison for an operand that may also be something else.
	UseInOpenComparison
)

// OperandCheck gets an object, and for a comparison the other operand. Its error is that of a HostFunction.
type OperandCheck func(use OperandUse, operand, other Value) error

// operandWatch is the part of a VM that this file uses.
type operandWatch struct {
	builderMethods map[engine.TJSAtom]bool
	checkOperand   OperandCheck
}

// WatchBuilders makes later calls of Compile take each method with one of methodNames, of a parameter or of the result of a call, for
// a builder method. check has to ignore the results of other methods with those names. Every VM that runs such code needs the same call.
func (vm *VM) WatchBuilders(methodNames []string, check OperandCheck) {
	vm.operandWatch = operandWatch{map[engine.TJSAtom]bool{}, check}
	for _, name := range methodNames {
		vm.builderMethods[engine.TJSAtom(vm.NewAtom(name))] = true
	}
}

// origins is a set of what the values of a flowNode may be. An array has the origins of its elements.
type origins uint8

const (
	builderOrigin origins = 1 << iota
	// defensiveOrigin is a boolean literal, or a builder's result that has passed the boundary of a function. Valid code may test
	// such a value with if, although in this program the outcome is fixed.
	defensiveOrigin
	otherOrigin
)

// operandAnalysis computes the origins of the nodes of a graph.
type operandAnalysis struct {
	*flowGraph
	builderMethods                            map[engine.TJSAtom]bool
	mapName, reduceName, pushName, namingName engine.TJSAtom
}

// findOperandUses returns the instructions that need a call of the OperandCheck, by function and index.
func (vm *VM) findOperandUses(root *engine.TJSFunctionDef) map[*engine.TJSFunctionDef]map[int]OperandUse {
	if vm.checkOperand == nil {
		return nil
	}
	getAtom := func(name string) engine.TJSAtom { return engine.TJSAtom(vm.NewAtom(name)) }
	a := operandAnalysis{nil, vm.builderMethods, getAtom("map"), getAtom("reduce"), getAtom("push"), getAtom("__name")}
	a.flowGraph = newFlowGraph(root, func(name engine.TJSAtom) bool {
		return a.builderMethods[name] || name == a.mapName || name == a.reduceName || name == a.pushName
	})
	a.computeOrigins()
	uses := map[*engine.TJSFunctionDef]map[int]OperandUse{}
	for _, site := range a.sites {
		if use, needsCheck := a.classifySite(site); needsCheck {
			if uses[site.definition] == nil {
				uses[site.definition] = map[int]OperandUse{}
			}
			uses[site.definition][site.index] = use
		}
	}
	return uses
}

// isNaming reports whether node is a call of the bundler's helper that sets the name of a function, and returns that function.
func (a *operandAnalysis) isNaming(node *flowNode) bool {
	return node.nodeType == callNode && node.subject.nodeType == unionNode && node.subject.name == a.namingName && len(node.arguments) == 2
}

// resolveNode follows variables that have a single assignment.
func (a *operandAnalysis) resolveNode(node *flowNode) *flowNode {
	const maxStepCount = 16 // ends a cycle
	for range maxStepCount {
		switch {
		case node.nodeType == unionNode && len(node.sources) == 1:
			node = node.sources[0]
		case a.isNaming(node):
			node = node.arguments[0]
		default:
			return node
		}
	}
	return a.unknown
}

// mayBeBuilder reports whether receiver may be a parameter or the result of a call.
func mayBeBuilder(receiver *flowNode) bool {
	isVisited := map[*flowNode]bool{receiver: true}
	for pending := []*flowNode{receiver}; len(pending) > 0; pending = pending[1:] {
		if pending[0].nodeType == parameterNode || pending[0].nodeType == callNode {
			return true
		}
		for _, source := range pending[0].sources {
			if !isVisited[source] {
				isVisited[source], pending = true, append(pending, source)
			}
		}
	}
	return false
}

// connectCall adds the origins and the sources that call gives to itself and to the parameters of a function.
func (a *operandAnalysis) connectCall(call *flowNode) {
	callee := a.resolveNode(call.subject)
	var callback *flowFunction
	if callee.nodeType == memberNode && len(call.arguments) > 0 {
		callback = a.resolveNode(call.arguments[0]).function
	}
	switch {
	case callee.nodeType == memberNode && a.builderMethods[callee.name] && mayBeBuilder(callee.subject):
		call.origins = builderOrigin
	case callee.function != nil:
		call.origins, call.sources = defensiveOrigin, []*flowNode{callee.function.results}
		for index, parameter := range callee.function.parameters[:min(len(callee.function.parameters), len(call.arguments))] {
			parameter.sources = append(parameter.sources, call.arguments[index])
		}
	case callback != nil && callee.name == a.mapName:
		call.sources = []*flowNode{callback.results}
	case callback != nil && callee.name == a.reduceName && len(callback.parameters) == 2:
		// A function with a name may have other callers.
		callback.isReducer, call.origins = call.arguments[0].function != nil, otherOrigin
		accumulator, element := callback.parameters[0], callback.parameters[1]
		accumulator.sources = slices.Concat(accumulator.sources, call.arguments[1:], []*flowNode{callee.subject, callback.results})
		element.sources = append(element.sources, callee.subject)
	default:
		call.origins = otherOrigin
		if callee.nodeType == memberNode && callee.name == a.pushName && callee.subject.nodeType == unionNode {
			callee.subject.sources = append(callee.subject.sources, call.arguments...)
		}
	}
}

func (a *operandAnalysis) computeOrigins() {
	for _, node := range a.nodes {
		switch node.nodeType {
		case callNode:
			a.connectCall(node)
		case booleanNode:
			node.origins = defensiveOrigin
		case functionNode, memberNode:
			node.origins = otherOrigin
		default:
		}
	}
	for _, function := range a.functions {
		for _, parameter := range function.parameters {
			parameter.origins |= defensiveOrigin
			if !function.isReducer {
				parameter.origins |= otherOrigin
			}
		}
	}
	for _, node := range a.nodes {
		for _, source := range node.sources {
			source.targets = append(source.targets, node)
		}
	}
	a.unknown.origins = otherOrigin
	for pending := append(slices.Clone(a.nodes), a.unknown); len(pending) > 0; {
		node := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		for _, target := range node.targets {
			if node.origins&^target.origins != 0 {
				target.origins |= node.origins
				pending = append(pending, target)
			}
		}
	}
}

func (a *operandAnalysis) classifySite(site operandSite) (_ OperandUse, needsCheck bool) {
	operand := site.right.origins
	if site.left != nil && (site.left.origins == builderOrigin || operand&builderOrigin == 0) {
		operand = site.left.origins
	}
	isOnlyBuilt := operand&otherOrigin == 0
	switch {
	case operand&builderOrigin == 0:
		return 0, false
	case site.left != nil && operand == builderOrigin:
		return UseInComparison, true
	case site.left != nil:
		return UseInOpenComparison, true
	case site.opcode == engine.EOP_is_undefined_or_null:
		return UseInDefault, isOnlyBuilt
	case site.followsDup && site.opcode == engine.EOP_if_true:
		return UseInOr, isOnlyBuilt
	}
	return UseInTest, operand == builderOrigin
}

// firstOperandOperation is added to an OperandUse for emitHookCall.
const firstOperandOperation = 1 << 8

// insertOperandChecks requires the code as the parser has emitted it.
func insertOperandChecks(output *assembler, code []instruction) {
	uses := output.operandUses[output.function]
	for index, current := range code {
		if use, needsCheck := uses[index]; needsCheck {
			if use == UseInComparison || use == UseInOpenComparison {
				output.emit(engine.EOP_dup2)
			} else {
				output.emit(engine.EOP_dup, engine.EOP_undefined)
			}
			output.emitHookCall(firstOperandOperation+uint32(use), 2)
			output.emit(engine.EOP_drop)
		}
		output.copyInstruction(current)
	}
}

// checkOperands passes each of the two operands that is an object to the OperandCheck.
func (vm *VM) checkOperands(use OperandUse, operands []Value) error {
	for index, operand := range operands {
		if operand.tag != engine.EJS_TAG_OBJECT {
			continue
		}
		if err := vm.checkOperand(use, operand, operands[1-index]); err != nil {
			return err
		}
	}
	return nil
}
