package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/wire"
)

// Each side of a connection sends a hello, then frames. Integers are big-endian.
//
//	hello: "readset\x00", uint16 cluster version that the recipient must support, uint8 name length, name
//	frame: uint32 length of the envelope, uint32 clock, uint32 echo (see roundTripMeter), wire.Envelope
const (
	// MaxFrameBytes bounds one marshaled envelope.
	MaxFrameBytes = 256 << 20

	helloMagic        = "readset\x00"
	maxNameBytes      = 255
	clockOffset       = 4
	echoOffset        = 8
	frameHeaderBytes  = 12
	frameGrowthFactor = 16
)

// errProtocol marks failures that a new connection will not fix.
var errProtocol = errors.New("node protocol error")

func encodeHello(name string, requiredVersion clusterversion.Version) []byte {
	buffer := binary.BigEndian.AppendUint16([]byte(helloMagic), uint16(requiredVersion))
	return append(append(buffer, byte(len(name))), name...)
}

// readHello returns the name of the peer.
func readHello(reader io.Reader) (string, error) {
	var header [len(helloMagic) + 3]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return "", err
	}
	if string(header[:len(helloMagic)]) != helloMagic {
		return "", fmt.Errorf("%w: the peer is not a readset process, or only one side uses TLS", errProtocol)
	}
	if err := checkHelloVersion(clusterversion.Version(binary.BigEndian.Uint16(header[len(helloMagic):]))); err != nil {
		return "", err
	}
	name := make([]byte, header[len(header)-1])
	if len(name) == 0 {
		return "", fmt.Errorf("%w: the peer has an empty name", errProtocol)
	}
	_, err := io.ReadFull(reader, name)
	return string(name), err
}

// appendFrame requires size == envelope.SizeVT().
func appendFrame(buffer []byte, envelope *wire.Envelope, size int) []byte {
	buffer = binary.BigEndian.AppendUint32(slices.Grow(buffer, frameHeaderBytes+size), uint32(size))
	buffer = binary.BigEndian.AppendUint64(buffer, 0)
	start := len(buffer)
	buffer = buffer[:start+size]
	if _, err := envelope.MarshalToSizedBufferVT(buffer[start:]); err != nil {
		panic(fmt.Sprintf("marshal envelope of %d bytes: %v", size, err))
	}
	return buffer
}

func readFrame(reader *bufio.Reader, roundTrips *roundTripMeter) (*wire.Envelope, error) {
	header, err := reader.Peek(frameHeaderBytes)
	if err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(header)
	if size > MaxFrameBytes {
		return nil, fmt.Errorf("%w: frame of %d bytes exceeds the limit of %d", errProtocol, size, MaxFrameBytes)
	}
	if peerClock := binary.BigEndian.Uint32(header[clockOffset:]); peerClock != 0 {
		roundTrips.recordArrival(peerClock, binary.BigEndian.Uint32(header[echoOffset:]), time.Since(clockEpoch))
	}
	frame, err := readBytes(reader, frameHeaderBytes+int(size))
	if err != nil {
		return nil, err
	}
	envelope := &wire.Envelope{}
	if err := envelope.UnmarshalVT(frame[frameHeaderBytes:]); err != nil {
		return nil, fmt.Errorf("%w: %w", errProtocol, err)
	}
	return envelope, nil
}

// readBytes returns count bytes that are valid until the next read. It allocates only in proportion
// to the bytes that have arrived, whatever count claims.
func readBytes(reader *bufio.Reader, count int) ([]byte, error) {
	if count > reader.Size() {
		var buffer []byte
		for len(buffer) < count {
			start, end := len(buffer), min(count, frameGrowthFactor*max(len(buffer), reader.Size()))
			buffer = slices.Grow(buffer, end-start)[:end]
			if _, err := io.ReadFull(reader, buffer[start:]); err != nil {
				return nil, err
			}
		}
		return buffer, nil
	}
	data, err := reader.Peek(count)
	if err != nil {
		return nil, err
	}
	_, err = reader.Discard(count)
	return data, err
}
