package typescript

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/klauspost/compress/zstd"

	"github.com/readset/readset/internal/base/process"
)

// The formats of a stored bundle. A format includes what the runtime expects of the library in the bundle.
const (
	plainFormat = 1
	// compressedFormat has a window that spans several modules, so it stores a library once however many import it.
	compressedFormat = 2
)

const (
	// maxPlainBytes is the size of the largest bundle in plainFormat, which a cluster of any version accepts.
	maxPlainBytes = 4 << 20
	// maxUncompressedBytes bounds the memory of a loaded bundle, in which each module has its own code.
	maxUncompressedBytes   = 512 << 20
	compressionWindowBytes = 32 << 20
)

// bundle is what a deploy stores.
type bundle struct {
	Format  int             `json:"format"`
	Modules []bundledModule `json:"modules,omitempty"`
	// Compressed is a bundle in plainFormat, compressed with Zstandard.
	Compressed []byte `json:"compressed,omitempty"`
}

// bundledModule is one ES module without imports.
type bundledModule struct {
	Name      string `json:"name"` // the path in the app directory, without its extension
	Code      string `json:"code"`
	SourceMap string `json:"sourceMap"`
}

func encodeBundle(modules []bundledModule) ([]byte, error) {
	plain, err := json.Marshal(bundle{Format: plainFormat, Modules: modules})
	if err != nil || len(plain) <= maxPlainBytes {
		return plain, err
	}
	if len(plain) > maxUncompressedBytes {
		return nil, fmt.Errorf("the %d modules, each with its imports, have %d bytes, which exceeds the limit of %d; import large packages in fewer modules",
			len(modules), len(plain), maxUncompressedBytes)
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithWindowSize(compressionWindowBytes), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	return json.Marshal(bundle{Format: compressedFormat, Compressed: encoder.EncodeAll(plain, nil)})
}

// decodeBundle returns a bundle with its Modules. A module that isNeeded rejects may have only its name.
func decodeBundle(encoded []byte, isNeeded func(name string) bool) (decoded bundle, err error) {
	err = json.Unmarshal(encoded, &decoded)
	if decoded.Format > compressedFormat {
		return decoded, fmt.Errorf("the bundle has format %d, but this server reads formats up to %d; upgrade the server", decoded.Format, compressedFormat)
	}
	if err == nil && decoded.Format == compressedFormat {
		decoded.Modules, err = decompressModules(decoded.Compressed, isNeeded)
	}
	if err != nil {
		return decoded, fmt.Errorf("decode the bundle: %w", err)
	}
	return decoded, nil
}

func decompressModules(compressed []byte, isNeeded func(name string) bool) ([]bundledModule, error) {
	decoder, err := zstd.NewReader(bytes.NewReader(compressed), zstd.WithDecoderMaxMemory(maxUncompressedBytes), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	var plain bundle
	err = jsonv2.UnmarshalRead(&bundleReader{source: decoder}, &plain, jsonv2.WithUnmarshalers(jsonv2.UnmarshalFromFunc(
		func(decoder *jsontext.Decoder, decoded *bundledModule) error {
			type plainModule bundledModule // to which this function does not apply
			err := jsonv2.UnmarshalDecode(decoder, (*plainModule)(decoded))
			if !isNeeded(decoded.Name) {
				*decoded = bundledModule{Name: decoded.Name}
			}
			return err
		})))
	return plain.Modules, err
}

// bundleReader ends the text of a bundle at maxUncompressedBytes, or once the process has no memory for its modules.
type bundleReader struct {
	source    io.Reader
	byteCount int
}

func (r *bundleReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if r.byteCount += count; r.byteCount > maxUncompressedBytes {
		return 0, fmt.Errorf("its modules exceed the limit of %d bytes", maxUncompressedBytes)
	}
	ctx, cancel := context.WithTimeout(context.Background(), loadHeapBudget.WaitTime)
	defer cancel()
	if process.AwaitHeap(ctx, count) != nil {
		return 0, fmt.Errorf("its modules have over %d bytes, for which the server's --memory leaves no room", r.byteCount)
	}
	return count, err
}
