package quickjs

import (
	"encoding/binary"
	"slices"

	engine "modernc.org/libquickjs"
)

// This file builds the data flow graph of a parsed module, for operands.go. The graph ignores the order of assignments, and has no
// properties: whatever it does not follow is the unknown node.

type nodeType uint8

const (
	unknownNode   nodeType = iota
	booleanNode            // a literal
	integerNode            // a literal
	functionNode           // a literal
	memberNode             // the property name of subject
	callNode               // a call of subject with arguments
	unionNode              // any of sources: a variable, the results of a function, or the value at a label
	listNode               // an array literal, whose elements are sources
	parameterNode          // any of sources, or what a caller passes
	elementNode            // a computed property of subject, or any property of an object literal
	objectNode             // an object literal, whose values are arguments
)

// flowNode stands for the values of an expression or a variable.
type flowNode struct {
	nodeType  nodeType
	name      engine.TJSAtom // of a memberNode or a variable
	subject   *flowNode
	arguments []*flowNode
	sources   []*flowNode
	function  *flowFunction       // of a functionNode
	position  instructionPosition // of a callNode
	hasSpread bool                // of a callNode, whose arguments are then unknown
	variableUses

	origins origins // see operands.go
	targets []*flowNode
}

// variableUses is what the code does with a variable.
type variableUses struct {
	isTested        bool // a read is only tested, or compared with null
	isKept          bool // a read is neither
	mayBeUnassigned bool // a function assigns to it outside a declaration of let or const
}

// flowLabel is what surrounds a label, which may be the end of a logicalOperator.
type flowLabel struct {
	lastOperand *flowNode // the top of the stack after the preceding instruction, or nil if that jumps
	variable    *flowNode // to which the next instruction assigns, or nil
	isConverted bool      // the next instruction is a call of Boolean
}

type labelKey struct {
	definition *engine.TJSFunctionDef
	label      label
}

type flowFunction struct {
	literal, results *flowNode
	parameters       []*flowNode
	isReducer        bool // the function is a literal callback of reduce
}

type instructionPosition struct {
	definition *engine.TJSFunctionDef
	index      int
}

// operandSite is an instruction that tests or compares its operands, of which left may be nil.
type operandSite struct {
	instructionPosition // of the dup of a logicalOperator, so that a check does not divide it
	isLogical           bool
	opcode              byte
	left, right         *flowNode
}

type variableKey struct {
	definition *engine.TJSFunctionDef
	scope      int32
	name       engine.TJSAtom
}

type flowGraph struct {
	unknown    *flowNode
	isFollowed func(name engine.TJSAtom) bool // the properties that get a memberNode
	nodes      []*flowNode                    // all but unknown
	sites      []operandSite
	functions  map[*engine.TJSFunctionDef]*flowFunction
	variables  map[variableKey]*flowNode
	labels     map[labelKey]*flowLabel // those that end a logicalOperator
	// booleanFunction is the global variable Boolean.
	booleanFunction *flowNode
	code            []instruction // of the function that is being traced
}

func newFlowGraph(root *engine.TJSFunctionDef, booleanName engine.TJSAtom, isFollowed func(name engine.TJSAtom) bool) *flowGraph {
	g := &flowGraph{unknown: &flowNode{}, isFollowed: isFollowed, functions: map[*engine.TJSFunctionDef]*flowFunction{}, variables: map[variableKey]*flowNode{}}
	g.labels, g.booleanFunction = map[labelKey]*flowLabel{}, g.addNode(flowNode{nodeType: functionNode, name: booleanName})
	definitions := slices.AppendSeq([]*engine.TJSFunctionDef{root}, listDescendants(root))
	for _, definition := range definitions {
		function := &flowFunction{results: g.addNode(flowNode{nodeType: unionNode})}
		function.literal, g.functions[definition] = g.addNode(flowNode{nodeType: functionNode, function: function}), function
	}
	for _, definition := range definitions {
		tracer := flowTracer{flowGraph: g, definition: definition, children: map[int32]*flowNode{}, labelStacks: map[label][]*flowNode{}}
		for child := range listChildren(definition) {
			tracer.children[child.Fparent_cpool_idx] = g.functions[child].literal
		}
		tracer.declareVariables()
		tracer.traceInstructions()
	}
	return g
}

func (g *flowGraph) addNode(node flowNode) *flowNode {
	g.nodes = append(g.nodes, &node)
	return &node
}

// flowTracer adds one function to the graph, after those that enclose it.
type flowTracer struct {
	*flowGraph
	definition *engine.TJSFunctionDef
	children   map[int32]*flowNode // by index in the constant pool
	// stack is the top of the engine's stack. The values below it are unknown.
	stack         []*flowNode
	isUnreachable bool
	labelStacks   map[label][]*flowNode
	labelIndexes  map[label]int
	// endedLabel is the end of a logicalOperator whose result is on top of the stack, or nil.
	endedLabel *flowLabel
}

func (t *flowTracer) declareVariables() {
	declare := func(scope int32, name engine.TJSAtom, functionIndex int32) {
		key := variableKey{t.definition, scope, name}
		if t.variables[key] == nil {
			t.variables[key] = t.addNode(flowNode{nodeType: unionNode, name: name})
		}
		variable := t.variables[key]
		if functionIndex >= 0 {
			variable.sources = append(variable.sources, t.children[functionIndex])
		}
		if scope == 0 {
			variable.origins = otherOrigin // it is undefined before its first assignment
		}
	}
	function := t.functions[t.definition]
	for _, argument := range getArguments(t.definition) {
		parameter := t.addNode(flowNode{nodeType: parameterNode})
		t.variables[variableKey{t.definition, 0, argument.Fvar_name}], function.parameters = parameter, append(function.parameters, parameter)
	}
	for _, variable := range getVariables(t.definition) {
		declare(variable.Fscope_level, variable.Fvar_name, variable.Ffunc_pool_idx)
	}
	for _, variable := range getGlobalVariables(t.definition) {
		declare(0, variable.Fvar_name, variable.Fcpool_idx)
	}
}

// findVariable returns the variable of a scope_get_var or the like, or the unknown node.
func (t *flowTracer) findVariable(name engine.TJSAtom, scope int32) *flowNode {
	for definition := t.definition; definition != nil; definition, scope = at[engine.TJSFunctionDef](definition.Fparent), definition.Fparent_scope_level {
		for scopes := getScopes(definition); scope >= 0; scope = scopes[scope].Fparent {
			if variable := t.variables[variableKey{definition, scope, name}]; variable != nil {
				return variable
			}
		}
		if definition.Fis_func_expr != 0 && definition.Ffunc_name == name {
			return t.functions[definition].literal
		}
	}
	if name == t.booleanFunction.name {
		return t.booleanFunction
	}
	return t.unknown
}

func (t *flowTracer) push(nodes ...*flowNode) { t.stack = append(t.stack, nodes...) }

func (t *flowTracer) pop() *flowNode {
	if len(t.stack) == 0 {
		return t.unknown
	}
	top := t.stack[len(t.stack)-1]
	t.stack = t.stack[:len(t.stack)-1]
	return top
}

// popValues returns the top count values in the order in which they were pushed.
func (t *flowTracer) popValues(count int) []*flowNode {
	nodes := make([]*flowNode, count)
	for index := range slices.Backward(nodes) {
		nodes[index] = t.pop()
	}
	return nodes
}

func (t *flowTracer) assign(variable *flowNode, source *flowNode) {
	if variable.nodeType == unionNode || variable.nodeType == parameterNode {
		variable.sources = append(variable.sources, source)
	}
}

// joinStack adds the current stack to those with which control reaches target.
func (t *flowTracer) joinStack(target label) {
	joined, exists := t.labelStacks[target]
	if !exists {
		t.labelStacks[target] = slices.Clone(t.stack)
		return
	}
	joined = joined[max(0, len(joined)-len(t.stack)):]
	for index, incoming := range t.stack[len(t.stack)-len(joined):] {
		if joined[index] != incoming {
			joined[index] = t.addNode(flowNode{nodeType: unionNode, sources: []*flowNode{joined[index], incoming}})
		}
	}
	t.labelStacks[target] = joined
}

// jumpBack adds the current stack to the nodes that enterLabel has made for target.
func (t *flowTracer) jumpBack(target label) {
	stack := t.stack
	for _, joined := range slices.Backward(t.labelStacks[target]) {
		t.assign(joined, t.pop())
	}
	t.stack = stack
}

func (t *flowTracer) enterLabel(target label, hasBackwardJump bool) {
	if !t.isUnreachable {
		t.joinStack(target)
	}
	joined, hasJump := t.labelStacks[target]
	for index := 0; hasBackwardJump && index < len(joined); index++ {
		joined[index] = t.addNode(flowNode{nodeType: unionNode, sources: []*flowNode{joined[index]}})
	}
	t.stack, t.isUnreachable = slices.Clone(joined), !hasJump && !hasBackwardJump
}

func (t *flowTracer) recordLastOperand(target label) {
	t.endedLabel = nil
	if end := t.labels[labelKey{t.definition, target}]; end != nil && !t.isUnreachable && len(t.stack) > 0 {
		end.lastOperand, t.endedLabel = t.stack[len(t.stack)-1], end
	}
}

// recordRead takes the index of the instruction that follows a read of variable.
func (t *flowTracer) recordRead(variable *flowNode, nextIndex int) {
	if isOnlyTested(t.code, nextIndex, t.labelIndexes) || isComparedWithNull(t.code, nextIndex) {
		variable.isTested = true
	} else {
		variable.isKept = true
	}
}

func isJump(opcode byte) bool {
	return opcode == engine.EOP_goto || isConditionalJump(opcode)
}

func (t *flowTracer) traceInstructions() {
	t.code = slices.AppendSeq(t.code[:0], listInstructions(t.definition))
	code := t.code
	labelIndexes, hasBackwardJump := findLabels(code), map[label]bool{}
	t.labelIndexes = labelIndexes
	for index, current := range code {
		if isJump(current.getOpcode()) && labelIndexes[current.getLabel()] < index {
			hasBackwardJump[current.getLabel()] = true
		}
	}
	for index, current := range code {
		opcode := current.getOpcode()
		position := instructionPosition{t.definition, index}
		site := operandSite{instructionPosition: position, opcode: opcode}
		if operator, exists := findLogicalOperator(code, max(index-1, 0), labelIndexes); exists && index > 0 {
			site.index, site.isLogical = index-1, true
			t.labels[labelKey{t.definition, code[operator.endIndex].getLabel()}] = &flowLabel{}
		}
		switch {
		case opcode == engine.EOP_label:
			t.recordLastOperand(current.getLabel())
			t.enterLabel(current.getLabel(), hasBackwardJump[current.getLabel()])
		case t.isUnreachable:
			continue
		case !t.traceSite(site):
			t.traceValue(current, position)
		}
		if opcode != engine.EOP_label && opcode != engine.EOP_line_num {
			t.endedLabel = nil
		}
		if isJump(opcode) && labelIndexes[current.getLabel()] < index {
			t.jumpBack(current.getLabel())
		} else if isJump(opcode) {
			t.joinStack(current.getLabel())
		}
		switch opcode {
		case engine.EOP_goto, engine.EOP_return, engine.EOP_return_undef, engine.EOP_return_async, engine.EOP_throw, engine.EOP_ret:
			t.stack, t.isUnreachable = nil, true
		case engine.EOP_catch, engine.EOP_gosub:
			t.labelStacks[current.getLabel()] = nil
		}
	}
}

// traceSite reports whether the instruction of site is an operandSite, and then applies it.
func (t *flowTracer) traceSite(site operandSite) bool {
	switch site.opcode {
	case engine.EOP_if_false, engine.EOP_if_true:
		site.right = t.pop()
	case engine.EOP_lnot, engine.EOP_is_undefined_or_null:
		site.right = t.pop()
		t.push(t.unknown)
	case engine.EOP_eq, engine.EOP_neq, engine.EOP_strict_eq, engine.EOP_strict_neq:
		site.right = t.pop()
		site.left = t.pop()
		t.push(t.unknown)
	default:
		return false
	}
	if site.right != t.unknown || site.left != nil && site.left != t.unknown {
		t.sites = append(t.sites, site)
	}
	return true
}

func (t *flowTracer) traceValue(current instruction, position instructionPosition) {
	getCount := func() int { return int(binary.NativeEndian.Uint16(current[1:])) }
	getVariable := func(scopeOffset int) *flowNode {
		return t.findVariable(current.getAtom(), int32(binary.NativeEndian.Uint16(current[scopeOffset:])))
	}
	function := t.functions[t.definition]
	switch opcode := current.getOpcode(); opcode {
	case engine.EOP_set_name, engine.EOP_to_object:
	case engine.EOP_dup:
		top := t.pop()
		t.push(top, top)
	case engine.EOP_push_true, engine.EOP_push_false:
		t.push(t.addNode(flowNode{nodeType: booleanNode}))
	case engine.EOP_push_i32:
		t.push(t.addNode(flowNode{nodeType: integerNode}))
	case engine.EOP_fclosure:
		t.push(t.children[int32(binary.NativeEndian.Uint32(current[1:]))])
	case engine.EOP_scope_get_var:
		variable := getVariable(5)
		t.recordRead(variable, position.index+1)
		t.push(variable)
	case engine.EOP_scope_put_var, engine.EOP_scope_put_var_init:
		variable := getVariable(5)
		variable.mayBeUnassigned = variable.mayBeUnassigned || opcode == engine.EOP_scope_put_var && t.definition.Fparent != 0
		if t.endedLabel != nil && variable.nodeType == unionNode {
			t.endedLabel.variable = variable
		}
		t.assign(variable, t.pop())
	case engine.EOP_scope_make_ref: // a later instruction assigns to it
		getVariable(9).isKept = true
		t.assign(getVariable(9), t.unknown)
		t.push(t.unknown, t.unknown)
	case engine.EOP_get_arg:
		t.push(function.parameters[getCount()])
	case engine.EOP_put_arg:
		t.assign(function.parameters[getCount()], t.pop())
	case engine.EOP_get_field, engine.EOP_get_field2:
		subject, member := t.pop(), t.unknown
		if opcode == engine.EOP_get_field2 {
			t.push(subject)
		}
		if t.isFollowed(current.getAtom()) {
			member = t.addNode(flowNode{nodeType: memberNode, name: current.getAtom(), subject: subject})
		} else if len(subject.sources) == 1 && subject.sources[0].nodeType == objectNode {
			member = t.addNode(flowNode{nodeType: elementNode, subject: subject})
		}
		t.push(member)
	case engine.EOP_call, engine.EOP_call_method:
		arguments := t.popValues(getCount())
		callee := t.pop()
		if opcode == engine.EOP_call_method {
			t.pop()
		}
		if t.endedLabel != nil && callee == t.booleanFunction {
			t.endedLabel.isConverted = true
		}
		t.push(t.addNode(flowNode{nodeType: callNode, subject: callee, arguments: arguments, position: position}))
	case engine.EOP_apply: // a call with a spread argument
		t.push(t.addNode(flowNode{nodeType: callNode, subject: t.popValues(3)[0], position: position, hasSpread: true}))
	case engine.EOP_perm3: // precedes the apply of a method
		operands := t.popValues(3)
		t.push(operands[1], operands[0], operands[2])
	case engine.EOP_get_array_el:
		t.push(t.addNode(flowNode{nodeType: elementNode, subject: t.popValues(2)[0]}))
	case engine.EOP_object:
		t.push(t.addNode(flowNode{nodeType: objectNode}))
	case engine.EOP_define_field:
		value, object := t.pop(), t.pop()
		if object.nodeType != objectNode {
			object = t.unknown
		} else if value != t.unknown && value.nodeType != integerNode {
			object.arguments = append(object.arguments, value)
		}
		t.push(object)
	case engine.EOP_array_from:
		t.push(t.addNode(flowNode{nodeType: listNode, sources: t.popValues(getCount())}))
	case engine.EOP_return:
		t.assign(function.results, t.pop())
	case engine.EOP_return_undef, engine.EOP_return_async, engine.EOP_initial_yield:
		t.assign(function.results, t.unknown)
	case engine.EOP_nip_catch: // removes any number of values below the top
		t.stack = []*flowNode{t.pop()}
	default:
		popCount := int(opcodeTable[opcode].Fn_pop)
		if format := opcodeTable[opcode].Ffmt; format == engine.EOP_FMT_npop || format == engine.EOP_FMT_npop_u16 {
			popCount += getCount()
		}
		for range popCount {
			t.pop()
		}
		for range opcodeTable[opcode].Fn_push {
			t.push(t.unknown)
		}
	}
}
