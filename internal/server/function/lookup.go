package function

import "github.com/readset/readset/internal/protocol/errorcode"

// FindCallable returns the function name if it has the expected kind and the caller may call it.
// To anyone but the admin, an internal function does not exist.
func FindCallable(program Program, name string, kind Kind, isAdmin bool) (Function, error) {
	found, err := program.FindFunction(name)
	switch {
	case err != nil:
		return nil, err
	case found.IsInternal() && !isAdmin:
		return nil, NewNotFoundError(name)
	case found.Kind() != kind:
		return nil, NewError(errorcode.InvalidRequest, "function %q is %s, not %s", name, found.Kind().Describe(), kind.Describe())
	}
	return found, nil
}

// NewNotFoundError returns the error of Program.FindFunction for an unknown name.
func NewNotFoundError(name string) *Error {
	return NewError(errorcode.NotFound, "function %q does not exist", name)
}
