package action

import (
	"bytes"
	"slices"
	"sync"

	"github.com/readset/readset/internal/server/function"
)

// thrownErrors holds what the runs of one mutation request have thrown. If the reply of a commit is lost, the retry gets the
// error from the request record, which is redacted, while the action must catch the original. It is safe for concurrent use.
type thrownErrors struct {
	mutex     sync.Mutex
	originals []*function.Error
}

// addError does nothing if thrown is nil.
func (t *thrownErrors) addError(thrown *function.Error) {
	if thrown == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.originals = append(t.originals, thrown)
}

// findOriginal returns the first error whose redacted form is replied, or else replied, which may be nil.
func (t *thrownErrors) findOriginal(replied *function.Error) *function.Error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if replied == nil || slices.Contains(t.originals, replied) {
		return replied
	}
	stored := replied.Redact() // the process may have read further variables since the commit
	for _, original := range t.originals {
		redacted := original.Redact()
		if redacted.Code == stored.Code && redacted.Message == stored.Message && bytes.Equal(redacted.Data, stored.Data) {
			return original
		}
	}
	return replied
}
