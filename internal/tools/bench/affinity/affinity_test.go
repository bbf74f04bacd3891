package affinity

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSetParsesLists(t *testing.T) {
	var cpus CPUs
	require.NoError(t, cpus.Set("8,0-2,2"))
	assert.Equal(t, CPUs{0, 1, 2, 8}, cpus)
	for _, list := range []string{"", "a", "-1", "3-1", "1,", "0-99999", "1--2"} {
		assert.Error(t, cpus.Set(list), list)
	}
}

func TestPartsGetDisjointCPUs(t *testing.T) {
	available := CPUs{0, 1, 2, 3}
	for _, pinning := range []Pinning{{Servers: CPUs{0, 1, 2}}, {Generator: CPUs{3}}} {
		require.NoError(t, pinning.applyDefaults(available))
		assert.Equal(t, Pinning{Servers: CPUs{0, 1, 2}, Generator: CPUs{3}}, pinning)
	}
	for _, pinning := range []Pinning{{Servers: CPUs{0, 1}, Generator: CPUs{1}}, {Servers: CPUs{4}}, {Servers: available}, {Storage: CPUs{0}}} {
		assert.Error(t, pinning.applyDefaults(available), "%v", pinning)
	}
}

func TestStorageCPUsAreDividedEvenly(t *testing.T) {
	pinning := Pinning{Storage: CPUs{0, 1, 2, 3, 4, 5}}
	assert.Equal(t, CPUs{4, 5}, pinning.GetStorageNodeCPUs(2, 3))
	assert.Equal(t, CPUs{0, 1}, pinning.GetStorageNodeCPUs(3, 3))
	assert.Equal(t, CPUs{5}, pinning.GetStorageNodeCPUs(11, 12))
}

func TestPinCommandSetsTheAffinity(t *testing.T) {
	available, err := listAvailableCPUs()
	require.NoError(t, err)
	command := available[:1].PinCommand("cat", "/proc/self/status")
	status, err := exec.Command(command[0], command[1:]...).Output()
	require.NoError(t, err)
	assert.Contains(t, string(status), "Cpus_allowed_list:\t"+available[:1].String()+"\n")
}
