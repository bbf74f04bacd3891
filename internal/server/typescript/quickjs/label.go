package quickjs

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"unicode"
	"unicode/utf8"

	engine "modernc.org/libquickjs"
)

// findTokenOffsets returns for each offset in source, and for its end, the offset after the white space and comments that start there.
// It scans backward to take linear time, since apparent comments overlap: one starts at the "//" of every URL in a string.
func findTokenOffsets(source []byte) []int32 {
	tokenOffsets := make([]int32, len(source)+1)
	tokenOffsets[len(source)] = int32(len(source))
	lineEnd, commentEnd := 0, 0 // the offsets after the next "\n" and "*/", or 0
	for offset := len(source) - 1; offset >= 0; offset-- {
		remainder, separatorEnd := source[offset:], 0
		if len(remainder) >= 4 && string(remainder[2:4]) == "*/" {
			commentEnd = offset + 4
		}
		switch character, size := utf8.DecodeRune(remainder); {
		case character == '\n':
			lineEnd, separatorEnd = offset+1, offset+1
		case '\t' <= character && character <= '\r', character == '\uFEFF', unicode.Is(unicode.Z, character):
			separatorEnd = offset + size
		case bytes.HasPrefix(remainder, []byte("/*")):
			separatorEnd = commentEnd
		case bytes.HasPrefix(remainder, []byte("//")), bytes.HasPrefix(remainder, []byte("<!--")), bytes.HasPrefix(remainder, []byte("-->")):
			separatorEnd = lineEnd
		}
		if tokenOffsets[offset] = int32(offset); separatorEnd != 0 {
			tokenOffsets[offset] = tokenOffsets[separatorEnd]
		}
	}
	return tokenOffsets
}

// findLabelCandidates returns the offset of the name of each function that follows ":", ")" or "else", by the offset of its keyword.
// It also matches in strings, object literals and the like.
func findLabelCandidates(source []byte) map[int]int {
	const keyword = "function"
	tokenOffsets, nameOffsets := findTokenOffsets(source), map[int]int{}
	for offset, character := range source {
		keywordOffset := int(tokenOffsets[offset+1])
		isPrefix := character == ':' || character == ')' || bytes.HasSuffix(source[:offset+1], []byte("else"))
		if !isPrefix || !bytes.HasPrefix(source[keywordOffset:], []byte(keyword)) {
			continue
		}
		nameOffset := int(tokenOffsets[keywordOffset+len(keyword)])
		initial, _ := utf8.DecodeRune(source[nameOffset:])
		if nameOffset > keywordOffset+len(keyword) && (unicode.In(initial, unicode.L, unicode.Nl) || bytes.ContainsRune([]byte(`$_\`), initial)) {
			nameOffsets[keywordOffset] = nameOffset
		}
	}
	return nameOffsets
}

// insertion is text that belongs before an offset in a source.
type insertion struct {
	offset int
	text   string
}

// findInsertions returns, by ascending offset, the text to insert before the functions in the source of a non-strict eval
// that the parser declares in the wrong scope.
func (vm *VM) findInsertions(source []byte, fileName uintptr) []insertion {
	nameOffsets := findLabelCandidates(source)
	insertions, candidateCount := vm.parseCandidates(source, nameOffsets, fileName), len(nameOffsets)
	// A keyword at the end of a line may be in a comment, and renaming the token after it can cause a syntax error.
	maps.DeleteFunc(nameOffsets, func(keywordOffset, nameOffset int) bool {
		return bytes.ContainsRune(source[keywordOffset:nameOffset], '\n')
	})
	if insertions == nil && len(nameOffsets) < candidateCount {
		return vm.parseCandidates(source, nameOffsets, fileName)
	}
	return insertions
}

// parseCandidates returns the insertions for the candidates in nameOffsets, or nil after a syntax error. The parser may reject
// another declaration of such a function's name, so this parses a copy of source in which every candidate has a unique name.
func (vm *VM) parseCandidates(source []byte, nameOffsets map[int]int, fileName uintptr) (insertions []insertion) {
	if len(nameOffsets) == 0 {
		return nil
	}
	var trialInsertions []insertion
	for keywordOffset, nameOffset := range nameOffsets { // the empty insertion tracks the offset of the keyword
		if nameOffsets[nameOffset] == 0 { // or keywordOffset is in a comment before another candidate
			trialInsertions = append(trialInsertions, insertion{keywordOffset, ""}, insertion{nameOffset, fmt.Sprintf("$label%d$", keywordOffset)})
		}
	}
	// In the parser's output, an else branch can look like the statement after a loop. So it becomes the first branch of another if.
	tokenOffsets := findTokenOffsets(source)
	for _, match := range elsePattern.FindAllIndex(source, -1) {
		if nameOffsets[int(tokenOffsets[match[1]])] != 0 {
			trialInsertions = append(trialInsertions, insertion{match[1], " if(1)"})
		}
	}
	slices.SortFunc(trialInsertions, func(left, right insertion) int {
		return cmp.Or(left.offset-right.offset, cmp.Compare(left.text, right.text))
	})
	applied := slices.Clone(trialInsertions)
	prefixes := vm.findFunctionPrefixes(applyInsertions(source, applied), fileName)
	for index, inserted := range applied {
		if prefix := prefixes[inserted.offset]; prefix != "" && inserted.text == "" {
			insertions = append(insertions, insertion{trialInsertions[index].offset, prefix})
		}
	}
	return insertions
}

// elsePattern matches "else" unless it ends an identifier or directly follows a dot.
var elsePattern = regexp.MustCompile(`[^.$\w\pL]else`)

// applyInsertions returns source with the insertions, and changes their offsets to those in the result.
func applyInsertions(source []byte, insertions []insertion) (result []byte) {
	copiedBytes := 0
	for index, inserted := range insertions {
		result, copiedBytes = append(result, source[copiedBytes:inserted.offset]...), inserted.offset
		insertions[index].offset = len(result)
		result = append(result, inserted.text...)
	}
	return append(result, source[copiedBytes:]...)
}

// removeInsertions undoes applyInsertions in the texts that the functions in root keep for toString.
func removeInsertions(root *engine.TJSFunctionDef, insertions []insertion) {
	for function := range listDescendants(root) {
		if function.Fsource == 0 || isStrict(function) { // which has no insertions, and may be a class, whose text starts before Fsource_pos
			continue
		}
		text, start := getBytes(function.Fsource, int(function.Fsource_len)), int(function.Fsource_pos)
		index, _ := slices.BinarySearchFunc(insertions, start, func(inserted insertion, offset int) int { return inserted.offset - offset })
		for _, inserted := range insertions[index:] {
			if inserted.offset >= start+len(text) {
				break
			}
			text = slices.Delete(text, inserted.offset-start, inserted.offset-start+len(inserted.text))
			start += len(inserted.text)
		}
		function.Fsource_len = int32(len(text))
	}
}

// findBranchFunctions returns the functions in parent that are the first branch of an if statement. Such a declaration follows
// the jump over its branch, and the scope of the statement ends after it, or at the target of the jump over the other branch.
func findBranchFunctions(parent *engine.TJSFunctionDef) (functions []*engine.TJSFunctionDef) {
	children, decoder := findBlockFunctions(parent), assembler{function: parent}
	if len(children) == 0 {
		return nil
	}
	decoder.decodeFunction()
	code := slices.DeleteFunc(decoder.input, func(current instruction) bool { return current.getOpcode() == engine.EOP_line_num })
	labels := findLabels(code)
	for index, current := range code {
		if current.getOpcode() != engine.EOP_fclosure {
			continue
		}
		child := children[binary.NativeEndian.Uint32(current[1:])]
		if child == nil || index == 0 || code[index-1].getOpcode() != engine.EOP_if_false {
			continue
		}
		end := index + slices.IndexFunc(code[index:], func(next instruction) bool { return next.getOpcode() == engine.EOP_drop }) + 1
		jump, target := code[index-1], code[end]
		if target.getOpcode() == engine.EOP_goto {
			target, end = code[end+1], labels[target.getLabel()]
		}
		if target.getOpcode() == engine.EOP_label && target.getLabel() == jump.getLabel() &&
			code[end+1].getOpcode() == engine.EOP_leave_scope && int32(code[end+1].getScope()) == child.Fparent_scope_level {
			functions = append(functions, child)
		}
	}
	return functions
}

// findFunctionPrefixes returns the text that must precede a function, by its offset in source. A semicolon separates a function at
// the top level of a body from its label. A branch of an if statement gets its own scope from another if statement.
func (vm *VM) findFunctionPrefixes(source []byte, fileName uintptr) map[int]string {
	prefixes := map[int]string{}
	tls, text := vm.tls, vm.newFreeableCString(string(source))
	address := tls.Alloc(parserBytes)
	defer tls.Free(parserBytes)
	parser := at[engine.TJSParseState](address)
	root := vm.startParser(parser, text, engine.Tsize_t(len(source)), fileName, engine.MJS_EVAL_TYPE_INDIRECT)
	root.Fnew_target_allowed, root.Fsuper_allowed = 1, 1
	root.Fbody_scope = pushScope(tls, address)
	if parseProgram(tls, address) != 0 {
		freeToken(tls, address, getAddress(&parser.Ftoken))
		engine.XJS_GetException(tls, vm.context) // parsing the original reports the error
	} else {
		for _, function := range append(slices.Collect(listDescendants(root)), root) {
			if isBlockFunction(function) && function.Fparent_scope_level == at[engine.TJSFunctionDef](function.Fparent).Fbody_scope {
				prefixes[int(function.Fsource_pos)] = ";"
			}
			for _, branch := range findBranchFunctions(function) {
				prefixes[int(branch.Fsource_pos)] = "if(0);else "
			}
		}
	}
	freeFunctionDefinition(tls, vm.context, getAddress(root))
	engine.Xjs_free(tls, vm.context, text)
	return prefixes
}
