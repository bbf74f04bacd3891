package table

import "github.com/readset/readset/internal/server/variablestore"

// GetVariable returns the value of a variable, and adds the variable to the read set. The trace of the run does not
// describe that read, so a change of the variable runs the function again.
func (s *Session) GetVariable(name string) (value string, exists bool, err error) {
	if s.err != nil || !variablestore.IsValidName(name) {
		return "", false, s.err
	}
	stored, err := s.call.Snapshot.Get(variablestore.NewKey(name))
	if err != nil {
		return "", false, s.Abort(err)
	}
	if stored != nil {
		value = variablestore.DecodeValue(stored)
	}
	return value, stored != nil, s.chargeRead(len(stored))
}

// ListVariables returns the sorted names of the variables, and adds all variables to the read set.
func (s *Session) ListVariables() (names []string, err error) {
	if s.err != nil {
		return nil, s.err
	}
	err = s.call.Snapshot.Scan(variablestore.Span, false, 0, func(key, _ []byte) bool {
		names = append(names, variablestore.GetName(key))
		return true
	})
	if err != nil {
		return nil, s.Abort(err)
	}
	return names, s.chargeRead(0)
}
