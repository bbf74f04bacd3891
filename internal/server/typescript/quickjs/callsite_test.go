package quickjs

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCallSiteNeedsDebugInformation(t *testing.T) {
	vm, err := New(testLimits)
	require.NoError(t, err)
	defer vm.Close()
	require.NoError(t, vm.Run(func() error {
		var sites []string
		recordSite := vm.NewFunction("recordSite", 0, func([]Value) (Value, error) {
			sites = append(sites, vm.FormatCallSite(vm.GetCallSite()))
			return Undefined, nil
		})
		for range 2 {
			bytecode, err := vm.Compile("test.js", "export default (recordSite) => {\nrecordSite(); }")
			require.NoError(t, err)
			module, err := vm.Evaluate(bytecode)
			require.NoError(t, err)
			function, err := vm.GetProperty(module, vm.NewAtom("default"))
			require.NoError(t, err)
			_, err = vm.Call(function, recordSite)
			require.NoError(t, err)
			vm.OmitDebugInformation()
		}
		require.Regexp(t, `^    at test.js:2:\d+\n$`, sites[0])
		require.Empty(t, sites[1])
		return nil
	}))
}
