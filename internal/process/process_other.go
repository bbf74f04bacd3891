//go:build !linux

package process

import "context"

// Tune does nothing on this system.
func Tune(context.Context) {}
