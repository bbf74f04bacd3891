package backup

import (
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDirectoryKeepsTheFirstManifest(t *testing.T) {
	location := directory(filepath.Join(t.TempDir(), "new"))
	require.NoError(t, location.createFile(t.Context(), manifestName, []byte("first")))
	require.ErrorIs(t, location.createFile(t.Context(), manifestName, []byte("second")), fs.ErrExist)
	contents, err := readFile(t.Context(), location, manifestName, maxManifestBytes)
	require.NoError(t, err)
	require.Equal(t, "first", string(contents))
}

func newMockBucket(t *testing.T, timeout time.Duration, handle http.HandlerFunc) Location {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		handle(writer, request)
	}))
	t.Cleanup(server.Close)
	location, err := ParseLocation("s3://backups/daily", S3Options{Endpoint: server.URL, Region: "test", Timeout: timeout})
	require.NoError(t, err)
	return location
}

func TestBucketKeepsTheFirstManifest(t *testing.T) {
	location := newMockBucket(t, time.Minute, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			fmt.Fprint(writer, "first")
		} else if request.Header.Get("If-None-Match") == "*" {
			writer.WriteHeader(http.StatusPreconditionFailed)
		}
	})
	require.ErrorIs(t, location.createFile(t.Context(), manifestName, []byte("other")), fs.ErrExist)
	require.NoError(t, location.createFile(t.Context(), manifestName, []byte("first")), "a repeat after a lost response")
}

func TestReadOfAStalledBucketTimesOut(t *testing.T) {
	location := newMockBucket(t, 500*time.Millisecond, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Length", "100")
		writer.(http.Flusher).Flush()
		<-request.Context().Done()
	})
	_, err := readManifest(t.Context(), location)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}
