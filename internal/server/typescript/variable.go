package typescript

import (
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/typescript/quickjs"
)

// checkVariablesAvailable refuses top-level code, whose heap is the start of every run, whatever the variables are then.
func (i *instance) checkVariablesAvailable(expression string) error {
	if i.session != nil {
		return nil
	}
	return i.refuse(function.NewUsageError("top-level code cannot read %.200s, since a variable can change without a deploy; read it inside the handler", expression))
}

func (i *instance) getVariable(arguments []quickjs.Value) (quickjs.Value, error) {
	name, _ := i.vm.GetString(arguments[0])
	if err := i.checkVariablesAvailable("process.env." + name); err != nil {
		return quickjs.Undefined, err
	}
	text, exists, err := i.session.GetVariable(name)
	if !exists {
		return quickjs.Undefined, err
	}
	return i.vm.NewString(text).Disown(), err
}

func (i *instance) listVariables([]quickjs.Value) (quickjs.Value, error) {
	if err := i.checkVariablesAvailable("process.env"); err != nil {
		return quickjs.Undefined, err
	}
	names, err := i.session.ListVariables()
	var elements []quickjs.Value
	for _, name := range names {
		elements = append(elements, i.vm.NewString(name))
	}
	return i.vm.NewArray(elements), err
}
