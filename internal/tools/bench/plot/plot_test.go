package plot

import (
	"encoding/xml"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTicksAreRoundAndCoverTheMaximum(t *testing.T) {
	assert.Equal(t, []float64{0, 500, 1000, 1500, 2000, 2500}, listTicks(2400, false))
	assert.Equal(t, []float64{0, 2000, 4000, 6000, 8000, 10000}, listTicks(9000, false))
	assert.Equal(t, []float64{1, 10, 100, 1000}, listTicks(101, true))
}

func TestPointsLieOnTheirAxesAndNamesStayText(t *testing.T) {
	path := filepath.Join(t.TempDir(), "chart.svg")
	series := Series{Name: "a <b> & c", Points: []Point{{0, 1}, {5, 10}, {8, 100}, {10, math.Inf(1)}}}
	require.NoError(t, WriteSVG(path, Chart{IsLogarithmic: true, Series: []Series{series}}))
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	type circle struct {
		X float64 `xml:"cx,attr"`
		Y float64 `xml:"cy,attr"`
	}
	var svg struct {
		Texts   []string `xml:"g>text"`
		Circles []circle `xml:"g>circle"`
	}
	require.NoError(t, xml.Unmarshal(contents, &svg))
	assert.Contains(t, svg.Texts, series.Name)
	assert.Equal(t, []circle{{left, bottom}, {(left + right) / 2, (top + bottom) / 2}, {left + 0.8*(right-left), top}, {right, top}}, svg.Circles)
}
