package quickjs

import (
	"bytes"
	"fmt"
	"maps"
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

// findLabelCandidates returns the offset of the name of each function that follows a colon, by the offset of its keyword.
// It also matches in strings, object literals and the like.
func findLabelCandidates(source []byte) map[int]int {
	const keyword = "function"
	tokenOffsets, nameOffsets := findTokenOffsets(source), map[int]int{}
	for offset, character := range source {
		keywordOffset := int(tokenOffsets[offset+1])
		if character != ':' || !bytes.HasPrefix(source[keywordOffset:], []byte(keyword)) {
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

// separateLabels returns the source of a non-strict eval with a semicolon between each label and the function that it precedes
// at the top level of a body. It returns nil if there is none, or if source is invalid.
//
// The parser treats such a function as one in a block, and rejects another declaration of its name. So this finds them by
// parsing a copy of source in which every candidate has a unique name.
func (vm *VM) separateLabels(source []byte, fileName uintptr) []byte {
	nameOffsets := findLabelCandidates(source)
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
		for child := range listDescendants(root) {
			if isBlockFunction(child) && child.Fparent_scope_level == at[engine.TJSFunctionDef](child.Fparent).Fbody_scope {
				offsets = append(offsets, int(child.Fsource_pos))
			}
		}
	}
	freeFunctionDefinition(tls, vm.context, getAddress(root))
	engine.Xjs_free(tls, vm.context, text)
	slices.Sort(offsets)
	return offsets
}
