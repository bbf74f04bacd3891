//go:build !linux

package process

func tuneSystem() {}
