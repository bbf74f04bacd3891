package typescript

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/typescript/quickjs"
)

// moduleDeclarations is the result of describeDeclarations in the runtime.
type moduleDeclarations struct {
	moduleName string
	stacks     *stackMapper
	Declared   []string `json:"declared"`
	Exported   []string `json:"exported"`
	// ExportedStacks are the stacks at the definitions of the functions that the module exports by name.
	ExportedStacks []string `json:"exportedStacks"`
	// NestedFunctions are its other functions that are inside an export, each as its path and such a stack.
	NestedFunctions [][2]string `json:"nestedFunctions"`
}

// locateDefinition returns a text that is equal in all modules that import one definition.
func (d moduleDeclarations) locateDefinition(stack string) string {
	var positions strings.Builder
	for _, position := range modulePositionPattern.FindAllString(stack, -1) {
		mapped := d.stacks.mapFrame(position + "\n")
		if mapped == "" && positions.Len() > 0 {
			break // the bundler's lazy initializer of a file, whose callers differ between modules
		}
		positions.WriteString(mapped)
	}
	return positions.String()
}

// findMembers implements Host.findMembers.
func (i *instance) findMembers(arguments []quickjs.Value) (quickjs.Value, error) {
	targets, _ := arguments[1].GetElements()
	members, err := i.vm.FindMembers(arguments[0], targets, func(getter quickjs.Value) (quickjs.Value, error) { return i.vm.Call(arguments[2], getter) })
	if err != nil {
		return quickjs.Undefined, err
	}
	pairs := make([]quickjs.Value, len(members))
	for index, member := range members {
		pairs[index] = i.vm.NewArray([]quickjs.Value{i.vm.NewString(member.Path), member.Value})
	}
	return i.vm.NewArray(pairs), nil
}

func (c *Code) addDeclarations(loaded *module, text []byte) error {
	declarations := moduleDeclarations{moduleName: loaded.name, stacks: loaded.stacks}
	if err := json.Unmarshal(text, &declarations); err != nil {
		return fmt.Errorf("module %q: %w", loaded.name, err)
	}
	c.declarations = append(c.declarations, declarations)
	return nil
}

// verifyDeclarations returns an error for a route or a recurring job that no module exports. The module that declares it need
// not be that module, since each module runs the top-level code of its imports.
func (c *Code) verifyDeclarations() error {
	for _, declaring := range c.declarations {
		for _, name := range declaring.Declared {
			if !slices.ContainsFunc(c.declarations, func(other moduleDeclarations) bool { return slices.Contains(other.Exported, name) }) {
				return fmt.Errorf("module %q declares %s, which would be ignored: the router must be the default export of %s.ts, "+
					"and the result of cronJobs() must be exported", declaring.moduleName, name, function.RouteModule)
			}
		}
	}
	return c.verifyNestedFunctions()
}

// verifyNestedFunctions returns an error for a function inside an exported object that no module exports by name. The functions
// from a loop have one location, so one of them is ignored if the other modules export fewer than a module has nested.
func (c *Code) verifyNestedFunctions() error {
	listExporters := sync.OnceValue(func() map[string][]string { // it parses every source map
		moduleNames := map[string][]string{} // by location, one for each function
		for _, exporting := range c.declarations {
			for _, stack := range exporting.ExportedStacks {
				location := exporting.locateDefinition(stack)
				moduleNames[location] = append(moduleNames[location], exporting.moduleName)
			}
		}
		return moduleNames
	})
	for _, declaring := range c.declarations {
		paths, exportCounts := map[string][]string{}, map[string]int{} // by location
		for _, nested := range declaring.NestedFunctions {
			location := declaring.locateDefinition(nested[1])
			if paths[location] == nil {
				exportCounts[location] = len(slices.DeleteFunc(slices.Clone(listExporters()[location]), func(name string) bool { return name == declaring.moduleName }))
			}
			if paths[location] = append(paths[location], nested[0]); len(paths[location]) > exportCounts[location] {
				return fmt.Errorf("module %q has the function %s inside an export, where it would be ignored: "+
					`export it by name, or start the name of the file with "_"`, declaring.moduleName, strings.Join(paths[location], " or "))
			}
		}
	}
	return nil
}
