package typescript

import (
	"encoding/base64"
	"encoding/hex"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/typescript/quickjs"
)

// This file and url.go implement the WebHost of runtime/web/host.ts.

// maxEncodedBytes bounds the input of one call, whose copies in Go are outside the memory limit of the run.
const maxEncodedBytes = 32 << 20

var whiteSpaceRemover = strings.NewReplacer(" ", "", "\t", "", "\n", "", "\f", "", "\r", "")

// readBoundedString returns the text of v, with U+FFFD for an unpaired surrogate. Its error calls the user of v by name.
func (i *instance) readBoundedString(v quickjs.Value, name string, maxBytes int) (string, error) {
	text, _ := i.vm.GetString(v)
	return text, i.checkInputSize(name, len(text), maxBytes)
}

func (i *instance) checkInputSize(name string, byteCount, maxBytes int) error {
	if byteCount <= maxBytes {
		return nil
	}
	return i.refuse(function.NewLimitError("the input of %s has %d bytes, which exceeds the limit of %d", name, byteCount, maxBytes))
}

func (i *instance) encodeUTF8(arguments []quickjs.Value) (quickjs.Value, error) {
	text, err := i.readBoundedString(arguments[0], "TextEncoder", maxEncodedBytes)
	if err != nil {
		return quickjs.Undefined, err
	}
	buffer, err := i.vm.NewArrayBuffer(text)
	return buffer.Disown(), err
}

func (i *instance) decodeUTF8(arguments []quickjs.Value) (quickjs.Value, error) {
	source, err := i.vm.CopyArrayBuffer(arguments[0])
	if err == nil {
		err = i.checkInputSize("TextDecoder", len(source), maxEncodedBytes)
	}
	if err != nil {
		return quickjs.Undefined, err
	}
	decoded, readCount := source, len(source)
	if !utf8.Valid(source) {
		decoded = make([]byte, len(source)*utf8.RuneLen(utf8.RuneError))
		// The only error reports the incomplete character after sourceCount.
		decodedCount, sourceCount, _ := unicode.UTF8.NewDecoder().Transform(decoded, source, arguments[1].IsTrue())
		decoded, readCount = decoded[:decodedCount], sourceCount
	}
	text := i.vm.NewString(string(decoded))
	result := i.vm.NewArray([]quickjs.Value{text, quickjs.NewNumber(float64(readCount)), quickjs.NewBoolean(utf8.Valid(source[:readCount]))})
	i.vm.Release(text)
	return result.Disown(), nil
}

// decodeFormComponent keeps a "%" that starts no escape, which net/url refuses, and replaces invalid UTF-8 with U+FFFD.
func (i *instance) decodeFormComponent(arguments []quickjs.Value) (quickjs.Value, error) {
	text, err := i.readBoundedString(arguments[0], "URLSearchParams", maxEncodedBytes)
	if err != nil {
		return quickjs.Undefined, err
	}
	decoded, _ := unicode.UTF8.NewDecoder().Bytes(decodePercentEscapes(strings.ReplaceAll(text, "+", " "))) // the decoder accepts all input
	return i.vm.NewString(string(decoded)).Disown(), nil
}

// decodePercentEscapes keeps a "%" that starts no escape.
func decodePercentEscapes(text string) []byte {
	source, decoded := []byte(text), make([]byte, 0, len(text))
	for len(source) > 0 {
		if source[0] == '%' && len(source) >= 3 {
			if extended, err := hex.AppendDecode(decoded, source[1:3]); err == nil {
				decoded, source = extended, source[3:]
				continue
			}
		}
		decoded, source = append(decoded, source[0]), source[1:]
	}
	return decoded
}

func (i *instance) encodeBase64(arguments []quickjs.Value) (quickjs.Value, error) {
	text, err := i.readBoundedString(arguments[0], "btoa", maxEncodedBytes)
	if err != nil {
		return quickjs.Undefined, err
	}
	binary, err := charmap.ISO8859_1.NewEncoder().Bytes([]byte(text))
	if err != nil {
		return quickjs.Null, nil
	}
	return i.vm.NewASCIIString(base64.StdEncoding.EncodeToString(binary)).Disown(), nil
}

// decodeBase64 ignores white space, and accepts a text without its padding.
func (i *instance) decodeBase64(arguments []quickjs.Value) (quickjs.Value, error) {
	text, err := i.readBoundedString(arguments[0], "atob", maxEncodedBytes)
	if err != nil {
		return quickjs.Undefined, err
	}
	text, encoding := whiteSpaceRemover.Replace(text), base64.RawStdEncoding
	if len(text)%4 == 0 {
		encoding = base64.StdEncoding
	}
	binary, err := encoding.DecodeString(text)
	if err != nil {
		return quickjs.Null, nil
	}
	decoded, _ := charmap.ISO8859_1.NewDecoder().Bytes(binary) // every byte is a character
	return i.vm.NewString(string(decoded)).Disown(), nil
}
