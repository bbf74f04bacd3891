package quickjs

import (
	"slices"

	engine "modernc.org/libquickjs"
)

// JavaScript cannot overload &&, ||, ??, === or if, so an object that stands for a later value, such as the condition of a filter,
// silently counts as true and as unequal to everything. A valid program also tests such objects, to learn whether it has one.
// Compile tells the two apart by what else the operand could be: a test of what can only be such an object has a fixed outcome,
// and so was meant for the later value. It adds a call of the OperandCheck before those instructions. logical.go adds the calls at || and ??.

// OperandUse is what an instruction does with a value that may be the result of a builder method.
type OperandUse uint32

// The uses.
const (
	// UseInOr is the left operand of a || whose result is kept.
	UseInOr OperandUse = iota
	// UseInTest is a tested value that can be nothing else.
	UseInTest
	// UseInDefault is the left operand of ?? or ?., if it can be nothing else or the right operand is a literal.
	UseInDefault
	// UseInComparison is an operand of ==, === or their negations, or of a switch, that can be nothing else.
	UseInComparison
	// UseInOpenComparison is UseInComparison for an operand that may also be something else.
	UseInOpenComparison
	// UseInOrWithLiteral is UseInOr with a constant as the right operand.
	UseInOrWithLiteral
	// UseInFixedOr is the left operand of any ||, if it can be nothing else or a boolean literal.
	UseInFixedOr
	// UseAsAlternative is a result that the callback of a selecting method has built, and may return.
	UseAsAlternative
	// UseBeforeOrWithVariable is UseInOr with a variable as the right operand. If the check returns true, UseInOrWithVariable follows.
	UseBeforeOrWithVariable
	// UseInOrWithVariable has the value of that variable as the other operand.
	UseInOrWithVariable
)

func (use OperandUse) isComparison() bool {
	return use == UseInComparison || use == UseInOpenComparison
}

// OperandCheck gets an instance of a class, and for a comparison the other operand. Its error is that of a HostFunction.
type OperandCheck func(use OperandUse, operand, other Value) (Value, error)

// operandWatch is the part of a VM that this file uses.
type operandWatch struct {
	builderMethods, selectingMethods map[engine.TJSAtom]bool
	checkOperand                     OperandCheck
}

// WatchBuilders makes later calls of Compile take each method with one of methodNames, of a parameter or of the result of a call, for
// a builder method. check has to ignore the results of other methods with those names. Every VM that runs such code needs the same call.
// A method with one of selectingNames takes a callback that returns one of the results that it builds.
func (vm *VM) WatchBuilders(methodNames, selectingNames []string, check OperandCheck) {
	createSet := func(names []string) map[engine.TJSAtom]bool {
		atoms := map[engine.TJSAtom]bool{}
		for _, name := range names {
			atoms[engine.TJSAtom(vm.NewAtom(name))] = true
		}
		return atoms
	}
	vm.operandWatch = operandWatch{createSet(methodNames), createSet(selectingNames), check}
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
	operandWatch
	mapName, reduceName, pushName, namingName engine.TJSAtom
}

// analyzeOperands returns nil without an OperandCheck.
func (vm *VM) analyzeOperands(root *engine.TJSFunctionDef) *operandAnalysis {
	if vm.checkOperand == nil {
		return nil
	}
	getAtom := func(name string) engine.TJSAtom { return engine.TJSAtom(vm.NewAtom(name)) }
	a := &operandAnalysis{nil, vm.operandWatch, getAtom("map"), getAtom("reduce"), getAtom("push"), getAtom("__name")}
	a.flowGraph = newFlowGraph(root, getAtom("Boolean"), func(name engine.TJSAtom) bool {
		return a.builderMethods[name] || a.selectingMethods[name] || name == a.mapName || name == a.reduceName || name == a.pushName
	})
	a.computeOrigins()
	return a
}

// findUses returns the instructions that need a call of the OperandCheck, by function and index.
func (a *operandAnalysis) findUses() map[*engine.TJSFunctionDef]map[int]OperandUse {
	uses := map[*engine.TJSFunctionDef]map[int]OperandUse{}
	addUse := func(position instructionPosition, use OperandUse) {
		if uses[position.definition] == nil {
			uses[position.definition] = map[int]OperandUse{}
		}
		uses[position.definition][position.index] = use
	}
	for _, site := range a.sites {
		if use, needsCheck := a.classifySite(site); needsCheck {
			addUse(site.instructionPosition, use)
		}
	}
	for _, call := range a.findAlternatives() {
		addUse(call.position, UseAsAlternative)
	}
	return uses
}

// findReachable returns the nodes that listNext leads to from starts, and starts.
func findReachable[Node comparable](starts []Node, listNext func(Node) []Node) (reached []Node) {
	isVisited := map[Node]bool{}
	for pending := slices.Clone(starts); len(pending) > 0; pending = pending[1:] {
		if node := pending[0]; !isVisited[node] {
			isVisited[node], reached, pending = true, append(reached, node), append(pending, listNext(node)...)
		}
	}
	return reached
}

func isBuilderCall(node *flowNode) bool {
	return node.nodeType == callNode && node.origins == builderOrigin
}

// findAlternatives returns the calls of builder methods in the callbacks of selecting methods whose result the callback may return.
func (a *operandAnalysis) findAlternatives() (calls []*flowNode) {
	for _, node := range a.nodes {
		if node.nodeType != callNode || node.subject.nodeType != memberNode || !a.selectingMethods[node.subject.name] || len(node.arguments) == 0 {
			continue
		}
		callback := a.resolveNode(node.arguments[len(node.arguments)-1]).function
		if callback == nil {
			continue
		}
		for _, result := range findReachable([]*flowNode{callback.results}, listAlternatives) {
			if isBuilderCall(result) && a.functions[result.position.definition] == callback {
				calls = append(calls, result)
			}
		}
	}
	return calls
}

func listAlternatives(node *flowNode) []*flowNode {
	switch node.nodeType {
	case elementNode:
		return []*flowNode{node.subject}
	case objectNode:
		return node.arguments
	default:
		return node.sources
	}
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
	isFound := false
	findReachable([]*flowNode{receiver}, func(node *flowNode) []*flowNode {
		if isFound = isFound || node.nodeType == parameterNode || node.nodeType == callNode; isFound {
			return nil
		}
		return node.sources
	})
	return isFound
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
		case integerNode, functionNode, memberNode, elementNode, objectNode:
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
	switch {
	case operand&builderOrigin == 0:
		return 0, false
	case site.left != nil && operand == builderOrigin:
		return UseInComparison, true
	case site.left != nil:
		return UseInOpenComparison, true
	case site.opcode == engine.EOP_is_undefined_or_null:
		return UseInDefault, operand&otherOrigin == 0
	case site.isLogical && site.opcode == engine.EOP_if_true:
		return UseInFixedOr, operand&otherOrigin == 0
	}
	return UseInTest, operand == builderOrigin
}

// firstOperandOperation is added to an OperandUse for emitHookCall.
const firstOperandOperation = 1 << 8

// insertOperandChecks requires the code as the parser has emitted it.
func insertOperandChecks(output *assembler, code []instruction) {
	uses := output.operandUses[output.function]
	for index, current := range code {
		use, needsCheck := uses[index]
		if needsCheck && use != UseAsAlternative {
			output.emitOperandCheck(use)
		}
		output.copyInstruction(current)
		if needsCheck && use == UseAsAlternative {
			output.emitOperandCheck(use)
		}
	}
}

// emitOperandCheck leaves the stack as it is.
func (a *assembler) emitOperandCheck(use OperandUse) {
	if use.isComparison() {
		a.emit(engine.EOP_dup2)
	} else {
		a.emit(engine.EOP_dup, engine.EOP_undefined)
	}
	a.emitHookCall(firstOperandOperation+uint32(use), 2)
	a.emit(engine.EOP_drop)
}

// checkOperands passes each of the two operands that is an instance of a class to the OperandCheck.
func (vm *VM) checkOperands(use OperandUse, operands []Value) (result Value, err error) {
	result = Undefined
	for index, operand := range operands {
		if !operand.hasClass(engine.EJS_CLASS_OBJECT) || !use.isComparison() && index > 0 ||
			at[engine.TJSShape](operand.getShape()).Fproto == vm.getClassPrototype(engine.EJS_CLASS_OBJECT).getAddress() {
			continue
		}
		if result, err = vm.checkOperand(use, operand, operands[1-index]); err != nil {
			break
		}
	}
	return result, err
}
