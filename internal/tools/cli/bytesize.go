package cli

import (
	"errors"
	"math"

	"github.com/dustin/go-humanize"
)

// byteSize is a flag value such as 4GiB.
type byteSize int64

func (b *byteSize) Set(text string) error {
	count, err := humanize.ParseBytes(text)
	if err != nil || count < 64<<10 || count > math.MaxInt64 {
		return errors.New("expected a size of at least 64KiB, such as 512MiB or 4GiB")
	}
	*b = byteSize(count)
	return nil
}

func (b *byteSize) String() string {
	if *b == 0 {
		return "0" // help omits this default
	}
	return humanize.IBytes(uint64(*b))
}

func (*byteSize) Type() string { return "size" }
