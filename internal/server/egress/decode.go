package egress

import (
	"bufio"
	"compress/flate"
	"compress/gzip"
	"compress/zlib"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/zstd"
)

const (
	maxCodingCount = 5
	// maxWindowBytes is the largest window of Brotli, and twice that which RFC 9659 allows for zstd.
	maxWindowBytes     = 16 << 20
	deflateWindowBytes = 32 << 10
)

type contentCoding struct {
	newReader   func(*bufio.Reader) (io.Reader, error)
	windowBytes int
}

var gzipCoding = contentCoding{newGzipReader, deflateWindowBytes}

var contentCodings = map[string]contentCoding{
	"gzip": gzipCoding, "x-gzip": gzipCoding, "deflate": {newDeflateReader, deflateWindowBytes},
	"br": {func(source *bufio.Reader) (io.Reader, error) { return brotli.NewReader(source), nil }, maxWindowBytes},
	"zstd": {func(source *bufio.Reader) (io.Reader, error) {
		// Without concurrency, the decoder starts no goroutine, and needs no Close.
		return zstd.NewReader(source, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindowBytes))
	}, maxWindowBytes},
}

// gzipReader reads all members of a gzip stream. As in Node.js, a zero after a member starts padding, which it ignores.
type gzipReader struct {
	source *bufio.Reader
	member *gzip.Reader
}

func newGzipReader(source *bufio.Reader) (io.Reader, error) {
	member, err := gzip.NewReader(source)
	return gzipReader{source, member}, err
}

func (r gzipReader) Read(buffer []byte) (int, error) {
	r.member.Multistream(false) // Reset enables it
	count, err := r.member.Read(buffer)
	if !errors.Is(err, io.EOF) {
		return count, err
	}
	next, err := r.source.Peek(1)
	if err != nil {
		return count, err
	}
	if next[0] == 0 {
		return count, io.EOF
	}
	return count, r.member.Reset(r.source)
}

// newDeflateReader also accepts a stream without the header of zlib, which some servers omit.
func newDeflateReader(source *bufio.Reader) (io.Reader, error) {
	const zlibMethod = 8
	if start, err := source.Peek(1); err == nil && start[0]&0x0f == zlibMethod {
		return zlib.NewReader(source)
	}
	return flate.NewReader(source), nil
}

// DecodeBody returns a reader of the body of response without its content codings, and removes the headers that describe the
// coded body. As the Fetch standard requires, it changes nothing if a coding is unknown. Its first Read, and not DecodeBody,
// waits for the body, and calls reserveMemory for each decoder.
func DecodeBody(response *http.Response, reserveMemory func(byteCount int) error) (io.Reader, error) {
	var codings []contentCoding
	for name := range strings.SplitSeq(strings.ToLower(strings.Join(response.Header.Values("Content-Encoding"), ",")), ",") {
		coding, isKnown := contentCodings[strings.TrimSpace(name)]
		if !isKnown {
			return response.Body, nil
		}
		codings = append(codings, coding)
	}
	if len(codings) > maxCodingCount {
		return nil, fmt.Errorf("the response has %d content codings; the limit is %d", len(codings), maxCodingCount)
	}
	response.Header.Del("Content-Encoding")
	response.Header.Del("Content-Length")
	return lazyReader(sync.OnceValues(func() (io.Reader, error) { return newDecoder(response.Body, codings, reserveMemory) })), nil
}

// lazyReader returns the same reader, or error, at each call.
type lazyReader func() (io.Reader, error)

func (getReader lazyReader) Read(buffer []byte) (int, error) {
	reader, err := getReader()
	if err != nil {
		return 0, err
	}
	return reader.Read(buffer)
}

func newDecoder(body io.Reader, codings []contentCoding, reserveMemory func(byteCount int) error) (io.Reader, error) {
	for _, coding := range slices.Backward(codings) {
		source := bufio.NewReader(body)
		_, err := source.Peek(1)
		if errors.Is(err, io.EOF) {
			return http.NoBody, nil
		}
		if err == nil {
			err = reserveMemory(coding.windowBytes)
		}
		if err == nil {
			body, err = coding.newReader(source)
		}
		if err != nil {
			return nil, err
		}
	}
	return limitBody(io.NopCloser(body), func() {}), nil
}
