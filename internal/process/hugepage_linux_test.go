package process

import (
	"fmt"
	"os"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAdviceFollowsTheGrowingHeap(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	go adviseHeap(t.Context())
	for range 2 {
		block := make([]byte, 3*arenaBytes)
		address := reflect.ValueOf(&block[len(block)/2]).Pointer()
		require.Eventually(t, func() bool { return isAdvised(address) }, 30*checkInterval, 10*time.Millisecond)
		defer runtime.KeepAlive(block)
	}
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
