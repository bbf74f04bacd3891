package backup

import (
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDirectoryKeepsTheFirstManifest(t *testing.T) {
	location := directory(filepath.Join(t.TempDir(), "new"))
	require.NoError(t, location.createFile(t.Context(), manifestName, []byte("first")))
	require.ErrorIs(t, location.createFile(t.Context(), manifestName, []byte("second")), fs.ErrExist)
	contents, err := location.readFile(t.Context(), manifestName, maxManifestBytes)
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

func writeS3Error(status int, code string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(status)
		fmt.Fprintf(writer, "<Error><Code>%s</Code><Message>refused</Message></Error>", code)
	}
}

func TestBucketOutlastsTransientFailures(t *testing.T) {
	for name, fail := range map[string]http.HandlerFunc{
		"throttling": writeS3Error(http.StatusServiceUnavailable, "SlowDown"),
		"conflict":   writeS3Error(http.StatusConflict, "ConditionalRequestConflict"),
		"cut transfer": func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodGet {
				writer.Header().Set("Content-Length", "8")
				fmt.Fprint(writer, "cont")
				writer.(http.Flusher).Flush()
			}
			panic(http.ErrAbortHandler)
		},
	} {
		var retryCount atomic.Int32 // the library's own retries do not end the failure
		location := newMockBucket(t, time.Minute, func(writer http.ResponseWriter, request *http.Request) {
			if retryCount.Load() < 2 {
				fail(writer, request)
			} else if request.Method == http.MethodGet {
				fmt.Fprint(writer, "contents")
			}
		})
		location.(*bucket).retries.OnRetry = func(error) { retryCount.Add(1) }
		require.NoError(t, location.createFile(t.Context(), "a.chunk", []byte("contents")), name)
		require.EqualValues(t, 2, retryCount.Swap(0), name)
		contents, err := location.readFile(t.Context(), "a.chunk", maxChunkBytes)
		require.NoError(t, err, name)
		require.Equal(t, "contents", string(contents), name)
	}
}

func TestDenialNamesThePermissionAndTheCredentials(t *testing.T) {
	location := newMockBucket(t, time.Hour, writeS3Error(http.StatusForbidden, "AccessDenied"))
	_, err := readManifest(t.Context(), location)
	require.Regexp(t, "s3:GetObject, and s3:ListBucket .* AWS_ACCESS_KEY_ID", err)
	require.ErrorContains(t, location.createFile(t.Context(), "a.chunk", nil), "s3:PutObject")
}

func TestUnusableCredentialsAreNamedBeforeAnyRequest(t *testing.T) {
	credentialsFile := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(credentialsFile, []byte("[backup]\naws_access_key_id=test\naws_secret_access_key=test\n"), 0o600))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", credentialsFile)
	t.Setenv("AWS_CONFIG_FILE", credentialsFile+".missing")
	for _, variable := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY", "AWS_SECRET_KEY"} {
		t.Setenv(variable, "")
	}
	parseWith := func(variable, value string) error {
		t.Setenv(variable, value)
		_, err := ParseLocation("s3://backups/daily", S3Options{Endpoint: "https://s3.invalid"})
		return err
	}
	require.NoError(t, parseWith("AWS_PROFILE", ""), "the bucket may be public")
	require.NoError(t, parseWith("AWS_PROFILE", "backup"))
	require.ErrorContains(t, parseWith("AWS_PROFILE", "bakcup"), `AWS_PROFILE "bakcup"`)
	require.ErrorContains(t, parseWith("AWS_ACCESS_KEY_ID", "test"), "AWS_SECRET_ACCESS_KEY")
}
