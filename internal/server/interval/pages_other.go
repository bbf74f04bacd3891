//go:build !linux

package interval

func adviseHugePages([]byte) {}
