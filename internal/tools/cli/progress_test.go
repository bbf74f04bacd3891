package cli

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestProgressEstimatesTheTimeLeftOfEachPhase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		printer := newProgressPrinter(&output)
		printer.printProgress("checking", "1 row", 0.1)
		time.Sleep(2 * time.Second)
		printer.printProgress("checking", "3 rows", 0.3)
		printer.printProgress("writing", "5 rows", 0.5)
		time.Sleep(time.Minute)
		printer.printProgress("writing", "6 rows", 0.625)
		time.Sleep(time.Second)
		printer.printProgress("exporting", "7 rows", 0)
		assert.Equal(t, "checking: 3 rows so far, 30%, about 7s left.\nwriting: 6 rows so far, 62%, about 3m0s left.\nexporting: 7 rows so far.\n", output.String())
	})
}
