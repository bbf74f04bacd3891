//go:build !linux

package process

import (
	"errors"
	"time"
)

func tuneSystem() {}

func getIdleTime() (time.Duration, error) { return 0, errors.ErrUnsupported }
