package transfer

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"golang.org/x/text/encoding/unicode"

	"github.com/readset/readset/internal/server/bulk"
	"github.com/readset/readset/internal/server/table"
)

// requestRecorder accepts every batch, and keeps its lines by its position in the file.
type requestRecorder struct {
	mutex   sync.Mutex
	batches map[[2]int]string
}

func (r *requestRecorder) send(_ context.Context, _, _ string, body io.Reader) (io.ReadCloser, error) {
	contents, _ := io.ReadAll(body)
	firstLine, lines, _ := bytes.Cut(contents, []byte("\n"))
	var request bulk.ImportRequest
	err := json.Unmarshal(firstLine, &request)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.batches[[2]int{request.Part.FirstLine, request.Part.LastLine}] += string(lines)
	return io.NopCloser(strings.NewReader(fmt.Sprintf(`{"insertedCount":%d}`, bytes.Count(lines, []byte("\n"))))), err
}

// runPass returns a finished pass over content, and its batches.
func runPass(t *testing.T, source *Source, content string, checked *importPass) (*importPass, map[[2]int]string, error) {
	recorder := &requestRecorder{batches: map[[2]int]string{}}
	source.Content = io.NewSectionReader(strings.NewReader(content), 0, int64(len(content)))
	pass := &importPass{Importer: &Importer{Send: recorder.send, Report: func(Progress) {}}, source: source, keys: &keyLog{runKeyCount: defaultRunKeyCount}, checked: checked}
	return pass, recorder.batches, pass.run(t.Context())
}

// newNoteSource has a table with generated keys.
func newNoteSource(t *testing.T) *Source {
	definition := defineTable(t, `,{"name":"note","validator":{"type":"string"}}`)
	definition.PrimaryKey = nil
	return &Source{table: compileTable(definition)}
}

// formatSections returns enough rows for two sections.
func formatSections(header string, formats ...string) string {
	text := []byte(header)
	for index := range minSectionBatchCount*batchRowCount + 10 {
		text = fmt.Appendf(text, formats[index%len(formats)], index)
	}
	return string(text)
}

func TestSectionsAreWrittenAsTheyWereChecked(t *testing.T) {
	mixed := formatSections("A title\r\n\r\nid;note\r\n", "%d;é\r\n", "%d;\"two\r\nlines\"\n\n", "%d;\"a\rb\"\r", "id;note\n%d;x\r\n;\r\n")
	utf16, err := unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String(mixed)
	require.NoError(t, err)
	for name, content := range map[string]string{
		"CSV": "\ufeff" + mixed, "UTF-16": utf16, "JSON Lines": formatSections("\ufeff", `{"id":"%d","note":"é"}`+"\r\n", ` {"id":"%d","note":""}`+"\n\n"),
	} {
		t.Run(name, func(t *testing.T) {
			source := newNoteSource(t)
			check, checkedBatches, err := runPass(t, source, content, nil)
			require.NoError(t, err)
			require.Empty(t, check.listProblems())
			require.Len(t, check.survey.sections, 2)
			require.Equal(t, minSectionBatchCount*batchRowCount+10, check.summary.InsertedCount)
			_, writtenBatches, err := runPass(t, source, content, check)
			require.NoError(t, err)
			require.True(t, assert.ObjectsAreEqual(checkedBatches, writtenBatches))
		})
	}
}

func TestSectionThatHasMovedIsNotWritten(t *testing.T) {
	source, content := newNoteSource(t), formatSections("id,note\n", "truck-%d,x\n")
	check, _, err := runPass(t, source, content, nil)
	require.NoError(t, err)
	write, batches, err := runPass(t, source, strings.Replace(content, "truck-5000,", "5000,", 1), check)
	require.ErrorIs(t, err, errProblem)
	assert.Equal(t, []string{": line 16002: the rows from here on are not those that were checked"}, write.listProblems())
	assert.NotContains(t, batches, [2]int{16002, 16011})
}

func TestSectionsStayEvenInAnyFile(t *testing.T) {
	var found survey
	for index := range 5000 {
		found.addBatch(&recordBatch{start: textPosition{lineCount: index}}, table.IDSequence{})
	}
	require.Equal(t, 256, found.sectionBatchCount)
	require.Len(t, found.sections, 20)
	for index, current := range found.sections {
		assert.Equal(t, 256*index, current.start.lineCount)
	}
}

func TestDuplicatesAreFoundAcrossSortedRuns(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	keys, firstLines := keyLog{runKeyCount: 64}, map[uint64]uint64{}
	defer keys.close()
	var uses []keyUse
	var expected, actual [][2]uint64
	for line := uint64(1); line <= 1000; line++ {
		key := rand.Uint64N(2000)
		uses = append(uses, keyUse{hash: xxh3.Uint128{Hi: key % 7, Lo: key}, lineNumber: line, sourceIndex: 3, indexNumber: 2})
		if firstLines[key] == 0 {
			firstLines[key] = line
		} else {
			expected = append(expected, [2]uint64{firstLines[key], line})
		}
	}
	rand.Shuffle(len(uses), func(i, j int) { uses[i], uses[j] = uses[j], uses[i] })
	for group := range slices.Chunk(uses, 10) {
		require.NoError(t, keys.add(group))
		require.Less(t, len(keys.pending), keys.runKeyCount)
	}
	require.NoError(t, keys.findDuplicates(func(first, later keyUse) {
		require.Equal(t, [2]uint32{3, 2}, [2]uint32{later.sourceIndex, later.indexNumber})
		actual = append(actual, [2]uint64{first.lineNumber, later.lineNumber})
	}))
	assert.ElementsMatch(t, expected, actual)

	t.Setenv("TMPDIR", t.TempDir()+"/missing")
	assert.ErrorContains(t, (&keyLog{runKeyCount: 1}).add(uses), "set TMPDIR")
}

func TestLinesOfOneCauseJoinIntoRanges(t *testing.T) {
	var group cause
	for _, index := range rand.Perm(50) {
		if index != 20 && index != 22 {
			group.addOther(index + 1)
			group.addOther(index + 1)
		}
	}
	assert.Equal(t, "1-20, 22, 24-50", group.formatRanges())
}
