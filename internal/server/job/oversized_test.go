package job

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
)

func TestOversizedRunIsAFailureOfItsJob(t *testing.T) {
	refusal := function.NewError(errorcode.Overloaded, "no memory is free")
	require.Nil(t, findFailure(refusal))
	refusal.BackgroundFailure = function.NewLimitError("the heap is too large")
	require.Same(t, refusal.BackgroundFailure, findFailure(fmt.Errorf("run: %w", refusal)))
}
