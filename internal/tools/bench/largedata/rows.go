package largedata

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strconv"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

const (
	rowsPerTruck = 1000
	rowsPerZone  = 500 // on average
	maxLineBytes = 280 // of nearly every row
	firstMillis  = 1_800_000_000_000
	// A truck reports once in reportMillis, at its own phase.
	reportMillis = 30_000
)

var noteWords = []string{"arrived", "loading", "unloading", "delayed", "weighed", "fueled", "inspected", "rerouted", "at", "near", "depot", "dock", "gate", "customs", "north", "south"}

// dataset generates each checkpoint from its index in key order.
type dataset struct {
	rowCount int // a multiple of rowsPerTruck
	seed     uint64
}

type checkpoint struct {
	truck, at, zone     int
	latitude, longitude int // in 1e-5 degrees, with a last digit other than 0
	hash                xxh3.Uint128
}

func (d dataset) getZoneCount() int { return d.rowCount / rowsPerZone }

func (d dataset) getRow(index int) checkpoint {
	var encoded [8]byte
	binary.LittleEndian.PutUint64(encoded[:], uint64(index))
	hash, truck := xxh3.Hash128Seed(encoded[:], d.seed), index/rowsPerTruck
	return checkpoint{
		truck: truck, at: firstMillis + index%rowsPerTruck*reportMillis + truck*7919%reportMillis, zone: int(hash.Hi % uint64(d.getZoneCount())),
		latitude: int(3_000_000+hash.Lo%1_500_000) | 1, longitude: int(8_000_000+hash.Lo>>32%4_000_000) | 1, hash: hash,
	}
}

func (c *checkpoint) getTruckName() string { return "T" + strconv.Itoa(10_000_000 + c.truck)[1:] }

// The text before each field of a row, and after the last.
var (
	csvSeparators  = [8]string{"", ",", ",", ",", ",-", ",", ",", "\n"}
	jsonSeparators = [8]string{`{"truck":"`, `","at":`, `,"zone":`, `,"latitude":`, `,"longitude":-`, `,"isMoving":`, `,"note":"`, "\"}\n"}
)

const csvHeader = "truck,at,zone,latitude,longitude,isMoving,note\n"

func (c *checkpoint) appendLine(line []byte, separators *[8]string) []byte {
	line = append(append(line, separators[0]...), c.getTruckName()...)
	line = strconv.AppendInt(append(line, separators[1]...), int64(c.at), 10)
	line = strconv.AppendInt(append(line, separators[2]...), int64(c.zone), 10)
	line = strconv.AppendFloat(append(line, separators[3]...), float64(c.latitude)/1e5, 'f', 5, 64)
	line = strconv.AppendFloat(append(line, separators[4]...), float64(c.longitude)/1e5, 'f', 5, 64)
	line = strconv.AppendBool(append(line, separators[5]...), c.hash.Hi>>63 == 1)
	line = append(line, separators[6]...)
	for shift := 0; shift < 48; shift += 4 {
		line = append(append(line, noteWords[c.hash.Hi>>shift&15]...), ' ')
	}
	return append(strconv.AppendUint(strconv.AppendUint(line, c.hash.Lo, 16), c.hash.Hi, 16), separators[7]...)
}

// visitBlocks calls visit in order with the lines of each rowsPerTruck rows, which it formats in parallel. The row at a position has the index getIndex(position).
func (d dataset) visitBlocks(separators *[8]string, getIndex func(position int) int, visit func(firstPosition int, lines []byte) error) (err error) {
	blocks, isStopped := make(chan chan []byte, 2*runtime.GOMAXPROCS(0)), atomic.Bool{}
	go func() {
		defer close(blocks)
		for start := 0; start < d.rowCount && !isStopped.Load(); start += rowsPerTruck {
			block := make(chan []byte, 1)
			blocks <- block
			go func() {
				lines := make([]byte, 0, maxLineBytes*rowsPerTruck)
				for position := start; position < start+rowsPerTruck; position++ {
					row := d.getRow(getIndex(position))
					lines = row.appendLine(lines, separators)
				}
				block <- lines
			}()
		}
	}()
	position := 0
	for block := range blocks {
		if err == nil {
			err, position = visit(position, <-block), position+rowsPerTruck
			isStopped.Store(err != nil)
		}
	}
	return err
}

// writeCSV writes the rows in key order, or else each round of reports after the previous one. It syncs them, so that the kernel
// does not write them during a measurement.
func (d dataset) writeCSV(path string, isInKeyOrder bool) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	truckCount := d.rowCount / rowsPerTruck
	getIndex := func(position int) int {
		if isInKeyOrder {
			return position
		}
		return position%truckCount*rowsPerTruck + position/truckCount
	}
	_, err = file.WriteString(csvHeader)
	return errors.Join(err, d.visitBlocks(&csvSeparators, getIndex, func(_ int, lines []byte) error {
		_, err := file.Write(lines)
		return err
	}), file.Sync(), file.Close())
}

// checkExport returns an error unless export has exactly the rows, as JSON Lines.
func (d dataset) checkExport(export io.Reader) error {
	input := bufio.NewReaderSize(export, 1<<20)
	checkLine := func(index int, expected []byte) error {
		if actual, _ := input.ReadSlice('\n'); !bytes.Equal(actual, expected) {
			return fmt.Errorf("line %d of the export is %q, expected %q", index+1, actual, expected)
		}
		return nil
	}
	if err := d.visitBlocks(&jsonSeparators, func(position int) int { return position }, func(index int, lines []byte) error {
		for expected := range bytes.Lines(lines) {
			if err := checkLine(index, expected); err != nil {
				return err
			}
			index++
		}
		return nil
	}); err != nil {
		return err
	}
	return checkLine(d.rowCount, nil)
}

// sumLatitudes returns the row count and the sum of latitudes for each of values, among the rows for which getField returns it.
func (d dataset) sumLatitudes(values []int, getField func(*checkpoint) int) map[int][2]int {
	sums := map[int][2]int{}
	for _, value := range values {
		sums[value] = [2]int{}
	}
	var row checkpoint
	for index := range d.rowCount {
		row = d.getRow(index)
		if sum, isSelected := sums[getField(&row)]; isSelected {
			sums[getField(&row)] = [2]int{sum[0] + 1, sum[1] + row.latitude}
		}
	}
	return sums
}
