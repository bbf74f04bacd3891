package quickjs

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"unsafe"

	engine "modernc.org/libquickjs"
)

const separatorPattern = `(?:[\s\v\pZ\x{FEFF}]|/\*(?:[^*]|\*+[^*/])*\*+/|(?://|<!--|-->).*\n)` // white space or a comment

// labeledFunctionPattern also matches in strings, object literals and the like. Its group extends from the keyword to the name.
var labeledFunctionPattern = regexp.MustCompile(`:` + separatorPattern + `*(function` + separatorPattern + `+)[\pL\p{Nl}$_\\]`)

// separateLabels returns the source of a non-strict eval with a semicolon between each label and the function that it precedes
// at the top level of a body. It returns nil if there is none, or if source is invalid.
//
// The parser treats such a function as one in a block, and rejects another declaration of its name. So this finds them by
// parsing a copy of source in which every candidate has a unique name.
func (vm *VM) separateLabels(source []byte, fileName uintptr) []byte {
	nameOffsets := map[int]int{} // by the offset of the keyword
	for start := 0; ; {          // matches can overlap, since one may start at the "://" in a string
		match := labeledFunctionPattern.FindSubmatchIndex(source[start:])
		if match == nil {
			break
		}
		nameOffsets[start+match[2]] = start + match[3]
		start += match[0] + 1
	}
	if len(nameOffsets) == 0 {
		return nil
	}
	var renamed []byte
	copiedBytes, originalOffsets := 0, map[int]int{}
	for index, keywordOffset := range slices.Sorted(maps.Keys(nameOffsets)) {
		if keywordOffset < copiedBytes {
			continue // in a comment after the previous keyword
		}
		nameOffset := nameOffsets[keywordOffset]
		originalOffsets[len(renamed)+keywordOffset-copiedBytes] = keywordOffset
		renamed, copiedBytes = fmt.Appendf(renamed, "%s$label%d$", source[copiedBytes:nameOffset], index), nameOffset
	}
	renamed = append(renamed, source[copiedBytes:]...)
	var separated []byte
	copiedBytes = 0
	for _, offset := range vm.findLabeledFunctions(renamed, fileName) {
		if keywordOffset, isCandidate := originalOffsets[offset]; isCandidate {
			separated, copiedBytes = fmt.Appendf(separated, "%s;", source[copiedBytes:keywordOffset]), keywordOffset
		}
	}
	if separated == nil {
		return nil
	}
	return append(separated, source[copiedBytes:]...)
}

// findLabeledFunctions returns the sorted offsets in source of the labeled functions at the top level of a body.
func (vm *VM) findLabeledFunctions(source []byte, fileName uintptr) (offsets []int) {
	const parserBytes = int(unsafe.Sizeof(engine.TJSParseState{}))
	tls, text := vm.tls, engine.Xjs_mallocz(vm.tls, vm.context, engine.Tsize_t(len(source)+1))
	copy(getBytes(text, len(source)), source)
	address := tls.Alloc(parserBytes)
	defer tls.Free(parserBytes)
	parser := at[engine.TJSParseState](address)
	initializeParser(tls, vm.context, address, text, engine.Tsize_t(len(source)), fileName)
	skipShebang(tls, getAddress(&parser.Fbuf_ptr), parser.Fbuf_end)
	parser.Fcur_func = createFunctionDefinition(tls, vm.context, 0, 1, 0, fileName, text, getAddress(&parser.Fget_line_col_cache))
	root := at[engine.TJSFunctionDef](parser.Fcur_func)
	root.Feval_type, parser.Fallow_html_comments = engine.MJS_EVAL_TYPE_INDIRECT, 1
	root.Fnew_target_allowed, root.Fsuper_allowed, root.Farguments_allowed = 1, 1, 1
	root.Fbody_scope = pushScope(tls, address)
	pending := []*engine.TJSFunctionDef{root}
	if parseProgram(tls, address) != 0 {
		freeToken(tls, address, getAddress(&parser.Ftoken))
		engine.XJS_GetException(tls, vm.context) // parsing the original reports the error
		pending = nil
	}
	for ; len(pending) > 0; pending = pending[1:] {
		for child := range listChildren(pending[0]) {
			if pending = append(pending, child); isBlockFunction(child) && child.Fparent_scope_level == pending[0].Fbody_scope {
				offsets = append(offsets, int(child.Fsource_pos))
			}
		}
	}
	freeFunctionDefinition(tls, vm.context, getAddress(root))
	engine.Xjs_free(tls, vm.context, text)
	slices.Sort(offsets)
	return offsets
}
