package typescript

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/readset/readset/internal/server/function"
)

// moduleDeclarations is the result of describeDeclarations in the runtime.
type moduleDeclarations struct {
	moduleName string
	Declared   []string `json:"declared"`
	Exported   []string `json:"exported"`
}

func (c *Code) addDeclarations(moduleName string, text []byte) error {
	declarations := moduleDeclarations{moduleName: moduleName}
	if err := json.Unmarshal(text, &declarations); err != nil {
		return fmt.Errorf("module %q: %w", moduleName, err)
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
	return nil
}
