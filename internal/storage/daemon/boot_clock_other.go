//go:build !linux

package daemon

func readBootClock() bootTime { return bootTime{} }
