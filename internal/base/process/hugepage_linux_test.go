package process

import (
	"fmt"
	"os"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLaterAllocationsAreAdvised(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	runtime.KeepAlive(make([]byte, 8<<20)) // leaves used pages at the end of the heap
	runtime.GC()
	adviseHeap()
	var usage unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	require.Less(t, int(usage.Maxrss)<<10, 8*blockBytes, "the advised memory was touched")
	block := make([]byte, 128<<20)
	require.True(t, isAdvised(reflect.ValueOf(&block[len(block)/2]).Pointer()))
	runtime.KeepAlive(block)
}

func isAdvised(address uintptr) bool {
	mappings, _ := os.ReadFile("/proc/self/smaps")
	isInside := false
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x ", &start, &end); err == nil {
			isInside = start <= address && address < end
		} else if isInside && strings.HasPrefix(line, "VmFlags:") {
			return strings.Contains(line, " hg")
		}
	}
	return false
}
