//go:build !linux

package largedata

import (
	"errors"
	"os"
)

func dropCachedPages(*os.File) error { return errors.New(`the job "cold" needs Linux`) }
