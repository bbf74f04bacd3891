package typescript

import (
	"path"
	"sync"

	esbuild "github.com/evanw/esbuild/pkg/api"

	"github.com/readset/readset/internal/server/typescript/quickjs"
)

const (
	runtimeEntryPrefix  = libraryName + "/runtime/"
	mainRuntimeModule   = "index"
	actionRuntimeModule = "action/index"
)

// getRuntimeModules compiles the embedded code that hosts a module. The keys are paths in runtime/, without the extension.
var getRuntimeModules = sync.OnceValues(func() (_ map[string]quickjs.Bytecode, err error) {
	modules := map[string]quickjs.Bytecode{}
	for _, name := range []string{mainRuntimeModule, actionRuntimeModule, "action/bodies", "action/events", "action/subtle", "web/clone", "web/encoding", "web/environment", "web/exception", "web/url"} {
		modules[name], err = compileRuntimeModule(name)
		if err != nil {
			return nil, err
		}
	}
	return modules, nil
})

func compileRuntimeModule(name string) (bytecode quickjs.Bytecode, err error) {
	// Every run copies the main module, and apps see none of its classes.
	keepsNames := name != mainRuntimeModule
	outputs, err := runBundler("/", []esbuild.EntryPoint{{InputPath: runtimeEntryPrefix + name, OutputPath: name}}, keepsNames)
	if err != nil {
		return bytecode, err
	}
	vm, err := quickjs.New(defaultLimits)
	if err != nil {
		return bytecode, err
	}
	defer vm.Close()
	err = vm.Run(func() error {
		vm.OmitDebugInformation()
		bytecode, err = vm.Compile(runtimeEntryPrefix+name, outputs[name+".js"])
		return err
	})
	return bytecode, err
}

// importWebModule takes the path of a module relative to runtime/web/, and returns its exports.
func (i *instance) importWebModule(arguments []quickjs.Value) (quickjs.Value, error) {
	modules, _ := getRuntimeModules() // newInstance has checked the error
	name, _ := i.vm.GetString(arguments[0])
	return i.vm.EvaluateSynchronously(modules[path.Join("web", name)])
}
