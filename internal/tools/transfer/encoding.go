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

// textReader reads a file as UTF-8, which is invalid wherever the file is invalid in its own encoding.
type textReader struct {
	*bufio.Reader
	file    *io.SectionReader
	decoded countingReader
}

type countingReader struct {
	io.Reader
	byteCount int64
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	r.byteCount += int64(count)
	return count, err
}

// getOffset returns the number of bytes of text before the next that Read returns.
func (r *textReader) getOffset() int64 { return r.decoded.byteCount - int64(r.Buffered()) }

// getReadFraction is ahead by what is buffered.
func (r *textReader) getReadFraction() float64 {
	offset, _ := r.file.Seek(0, io.SeekCurrent) // never fails
	return float64(offset) / float64(max(1, r.file.Size()))
}

// openText starts at offset in the text.
func (s *Source) openText(offset int64) (*textReader, error) {
	name, markBytes := s.findEncoding()
	encoding, err := htmlindex.Get(name)
	if err != nil {
		return nil, fmt.Errorf("--encoding %q: %w", name, err)
	}
	r := &textReader{file: s.openBytes(markBytes)}
	if r.decoded.Reader = r.file; encoding == unicode.UTF8 {
		r.decoded.byteCount, err = r.file.Seek(offset, io.SeekStart)
	} else {
		replacement, _ := encoding.NewEncoder().Bytes(replacementCharacter) // most encodings lack it
		r.decoded.Reader = transform.NewReader(r.file, strictDecoder{encoding.NewDecoder(), replacement})
		_, err = io.CopyN(io.Discard, &r.decoded, offset)
	}
	r.Reader = bufio.NewReaderSize(&r.decoded, maxHeaderBytes)
	return r, err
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
