package function

import (
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
)

// CheckNotRestoring returns an *Error if the data at the stamp is that of an unfinished restore.
func CheckNotRestoring(at kv.Stamp) error {
	if at.CatalogVersion&kv.RestoringFlag != 0 {
		return NewError(errorcode.Unavailable, "the cluster holds an unfinished restore")
	}
	return nil
}
