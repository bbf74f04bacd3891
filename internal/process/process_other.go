//go:build !linux

package process

// Tune does nothing on this system.
func Tune() {}
