package transfer

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var encodingsByMark = map[string]string{"\xef\xbb\xbf": "utf-8", "\xff\xfe": "utf-16le", "\xfe\xff": "utf-16be"}

// findEncoding returns the name of the file's encoding, and the length of its byte order mark.
func (s *Source) findEncoding() (name string, markBytes int64) {
	start := make([]byte, 3)
	count, _ := s.Content.ReadAt(start, 0) // the next read repeats an error
	for mark, name := range encodingsByMark {
		if bytes.HasPrefix(start[:count], []byte(mark)) {
			return name, int64(len(mark))
		}
	}
	return cmp.Or(s.Encoding, "utf-8"), 0
}

// openText returns the file as UTF-8, which is invalid wherever the file is invalid in its own encoding.
func (s *Source) openText() (*bufio.Reader, error) {
	name, markBytes := s.findEncoding()
	encoding, err := htmlindex.Get(name)
	if err != nil {
		return nil, fmt.Errorf("--encoding %q: %w", name, err)
	}
	text := s.openBytes(markBytes)
	if encoding != unicode.UTF8 {
		replacement, _ := encoding.NewEncoder().Bytes(replacementCharacter) // most encodings lack it
		text = transform.NewReader(text, strictDecoder{encoding.NewDecoder(), replacement})
	}
	return bufio.NewReaderSize(text, maxHeaderBytes), nil
}

// hasFinalLineEnd requires an encoding that openText has accepted.
func (s *Source) hasFinalLineEnd() bool {
	const maxLineEndBytes = 2 // in UTF-16
	name, _ := s.findEncoding()
	encoding, _ := htmlindex.Get(name)
	suffix, _ := io.ReadAll(encoding.NewDecoder().Reader(s.openBytes(max(0, s.Content.Size()-maxLineEndBytes))))
	return bytes.HasSuffix(suffix, []byte("\n")) || bytes.HasSuffix(suffix, []byte("\r"))
}

// newEncodingError describes text from openText that is not valid UTF-8.
func (s *Source) newEncodingError() error {
	if name, _ := s.findEncoding(); name != "utf-8" {
		return fmt.Errorf("the text is not valid %s; the file has another encoding, or is damaged", name)
	}
	return errors.New("the text is not UTF-8; save the file as UTF-8, or name its encoding, as in --encoding windows-1252")
}

var replacementCharacter = []byte("\ufffd")

// strictDecoder writes invalid UTF-8 where its Transformer has replaced undecodable bytes with U+FFFD.
type strictDecoder struct {
	transform.Transformer
	encodedReplacement []byte // U+FFFD in the source encoding, or empty
}

func (d strictDecoder) Transform(destination, source []byte, isAtEOF bool) (writtenCount, readCount int, err error) {
	writtenCount, readCount, err = d.Transformer.Transform(destination, source, isAtEOF)
	decoded, literalCount := destination[:writtenCount], 0
	if len(d.encodedReplacement) > 0 {
		literalCount = bytes.Count(source[:readCount], d.encodedReplacement)
	}
	if bytes.Count(decoded, replacementCharacter) > literalCount {
		copy(decoded, bytes.ReplaceAll(decoded, replacementCharacter, []byte("\xff\xff\xff")))
	}
	return writtenCount, readCount, err
}
