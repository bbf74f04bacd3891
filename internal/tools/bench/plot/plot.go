// Package plot draws line charts as SVG.
package plot

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"os"
	"strconv"
)

// The layout of one chart, in pixels.
const (
	width                    = 720
	left, right, top, bottom = 70, 690, 45, 345
	legendTop, lineHeight    = 410, 20
)

var colors = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9"}

// Point is a measurement. One whose Y is infinite is drawn as a hollow circle at the top of the chart.
type Point struct{ X, Y float64 }

// Series is a line through points that ascend in X.
type Series struct {
	Name   string
	Points []Point
	// IsReference draws a dashed line without markers.
	IsReference bool
}

// Chart has a linear X axis from 0.
type Chart struct {
	Title, XLabel, YLabel string
	IsLogarithmic         bool // in Y, from 1
	Series                []Series
}

// WriteSVG writes charts, one below the other, to the file at path.
func WriteSVG(path string, charts ...Chart) error {
	var body bytes.Buffer
	height := 0
	for _, chart := range charts {
		fmt.Fprintf(&body, `<g transform="translate(0 %d)">`+"\n", height)
		chart.draw(&body)
		body.WriteString("</g>\n")
		height += legendTop + lineHeight*len(chart.Series)
	}
	const format = `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="13">
<rect width="100%%" height="100%%" fill="white"/>
%s</svg>
`
	return os.WriteFile(path, fmt.Appendf(nil, format, width, height, body.Bytes()), 0o644)
}

// listTicks returns round values, evenly spaced on the axis, of which the last is at least maximum.
func listTicks(maximum float64, isLogarithmic bool) []float64 {
	if isLogarithmic {
		ticks := []float64{1, 10}
		for ticks[len(ticks)-1] < maximum {
			ticks = append(ticks, 10*ticks[len(ticks)-1])
		}
		return ticks
	}
	const maxStepCount = 8
	step := math.Pow(10, math.Floor(math.Log10(maximum))-1)
	for _, factor := range []float64{2, 2.5, 2, 2} {
		if maximum/step > maxStepCount {
			step *= factor
		}
	}
	ticks := make([]float64, 1+int(math.Ceil(maximum/step)))
	for index := range ticks {
		ticks[index] = float64(index) * step
	}
	return ticks
}

func (c Chart) draw(svg *bytes.Buffer) {
	maxX, maxY := 1.0, 1.0
	for _, series := range c.Series {
		for _, point := range series.Points {
			if maxX = max(maxX, point.X); !math.IsInf(point.Y, 1) {
				maxY = max(maxY, point.Y)
			}
		}
	}
	xTicks, yTicks := listTicks(maxX, false), listTicks(maxY, c.IsLogarithmic)
	maxX, maxY = xTicks[len(xTicks)-1], yTicks[len(yTicks)-1]
	toX := func(x float64) float64 { return left + (right-left)*x/maxX }
	toY := func(y float64) float64 {
		fraction := y / maxY
		if c.IsLogarithmic {
			fraction = math.Log(max(y, 1)) / math.Log(maxY)
		}
		return bottom - (bottom-top)*min(fraction, 1)
	}
	drawText := func(x, y float64, attributes, text string) {
		fmt.Fprintf(svg, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", x, y, attributes, html.EscapeString(text))
	}
	drawText(left, top-20, `font-size="15" font-weight="bold"`, c.Title)
	drawText((left+right)/2, bottom+40, `text-anchor="middle"`, c.XLabel)
	drawText(-(top+bottom)/2, 18, `text-anchor="middle" transform="rotate(-90)"`, c.YLabel)
	for _, tick := range xTicks {
		fmt.Fprintf(svg, `<path d="M%.1f %dV%d" stroke="#ddd"/>`, toX(tick), top, bottom)
		drawText(toX(tick), bottom+18, `text-anchor="middle"`, strconv.FormatFloat(tick, 'f', -1, 32))
	}
	for _, tick := range yTicks {
		fmt.Fprintf(svg, `<path d="M%d %.1fH%d" stroke="#ddd"/>`, left, toY(tick), right)
		drawText(left-6, toY(tick)+4, `text-anchor="end"`, strconv.FormatFloat(tick, 'f', -1, 32))
	}
	for index, series := range c.Series {
		color, dashes, coordinates := colors[index%len(colors)], "none", ""
		if series.IsReference {
			color, dashes = "#666", "5 4"
		}
		for _, point := range series.Points {
			coordinates += fmt.Sprintf("%.1f,%.1f ", toX(point.X), toY(point.Y))
		}
		legendY := float64(legendTop + lineHeight*index)
		fmt.Fprintf(svg, `<g fill="none" stroke="%s" stroke-width="2" stroke-dasharray="%s"><polyline points="%s"/><path d="M%d %.1fh20"/></g>`,
			color, dashes, coordinates, left, legendY)
		drawText(left+27, legendY+4, "", series.Name)
		for _, point := range series.Points {
			fill := color
			if math.IsInf(point.Y, 1) {
				fill = "white"
			}
			if !series.IsReference {
				fmt.Fprintf(svg, `<circle cx="%.1f" cy="%.1f" r="3.5" fill="%s" stroke="%s"/>`+"\n", toX(point.X), toY(point.Y), fill, color)
			}
		}
	}
}
