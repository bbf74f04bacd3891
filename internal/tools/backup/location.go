package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/readset/readset/internal/base/durable"
	"github.com/readset/readset/internal/base/idletimeout"
)

// Location holds the files of one backup. It is safe for concurrent use.
type Location interface {
	fmt.Stringer
	// createFile returns once the whole file is durable. It fails with fs.ErrExist instead of replacing another.
	createFile(ctx context.Context, name string, contents []byte) error
	// openFile returns fs.ErrNotExist for a missing file.
	openFile(ctx context.Context, name string) (io.ReadCloser, error)
}

// S3Options says where the bucket of an s3:// location is. Credentials come from AWS_ACCESS_KEY_ID,
// AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN, or from the shared AWS credentials file.
type S3Options struct {
	Endpoint string // a URL, such as https://s3.eu-west-1.amazonaws.com
	Region   string // default: asked of the endpoint
	// Timeout ends a request that has neither sent nor received anything for so long. The default is DefaultTimeout.
	Timeout time.Duration
}

// ParseLocation accepts a directory, or s3://BUCKET/PREFIX.
func ParseLocation(text string, options S3Options) (Location, error) {
	scheme, rest, hasScheme := strings.Cut(text, "://")
	if !hasScheme && text != "" {
		return directory(text), nil
	}
	bucketName, prefix, _ := strings.Cut(rest, "/")
	if scheme != "s3" || bucketName == "" {
		return nil, fmt.Errorf("location %q must be a directory or s3://BUCKET/PREFIX", text)
	}
	endpoint, err := url.Parse(options.Endpoint)
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("an s3:// location needs --s3-endpoint as https://HOST[:PORT] or http://HOST[:PORT]")
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	idletimeout.Apply(transport, cmp.Or(options.Timeout, DefaultTimeout))
	client, err := minio.New(endpoint.Host, &minio.Options{
		Transport: transport,
		Creds:     credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
		Secure:    endpoint.Scheme == "https",
		Region:    options.Region,
	})
	if err != nil {
		return nil, fmt.Errorf("--s3-endpoint: %w", err)
	}
	return &bucket{client: client, name: bucketName, prefix: strings.Trim(prefix, "/")}, nil
}

// readFile fails for a file of more than maxBytes.
func readFile(ctx context.Context, location Location, name string, maxBytes int64) ([]byte, error) {
	file, err := location.openFile(ctx, name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	contents, err := io.ReadAll(io.LimitReader(file, maxBytes+1))
	if int64(len(contents)) > maxBytes {
		return nil, fmt.Errorf("%w: %s has more than %d bytes", ErrDamaged, name, maxBytes)
	}
	return contents, err
}

type directory string

func (d directory) String() string { return string(d) }

func (d directory) createFile(_ context.Context, name string, contents []byte) error {
	if err := durable.CreateDirectories(vfs.Default, string(d), 0o700); err != nil {
		return err
	}
	// An empty file reserves the name. Not every file system has hard links, or a rename that replaces nothing.
	filePath := filepath.Join(string(d), name)
	reservation, err := os.OpenFile(filePath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(reservation.Close(), renameio.WriteFile(filePath, contents, 0o600)); err != nil {
		return errors.Join(err, os.Remove(filePath))
	}
	return durable.SyncDirectory(vfs.Default, string(d))
}

func (d directory) openFile(_ context.Context, name string) (io.ReadCloser, error) {
	return os.OpenInRoot(string(d), name)
}

type bucket struct {
	client       *minio.Client
	name, prefix string
}

func (b *bucket) String() string { return "s3://" + path.Join(b.name, b.prefix) }

func (b *bucket) createFile(ctx context.Context, name string, contents []byte) error {
	options := minio.PutObjectOptions{SendContentMd5: true, DisableMultipart: true}
	options.SetMatchETagExcept("*")
	_, err := b.client.PutObject(ctx, b.name, path.Join(b.prefix, name), bytes.NewReader(contents), int64(len(contents)), options)
	if minio.ToErrorResponse(err).Code != minio.PreconditionFailed {
		return err
	}
	// The client repeats a request whose response was lost, and then meets its own object.
	existing, err := readFile(ctx, b, name, maxManifestBytes)
	if err == nil && !bytes.Equal(existing, contents) {
		return fs.ErrExist
	}
	return err
}

func (b *bucket) openFile(ctx context.Context, name string) (io.ReadCloser, error) {
	object, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, path.Join(b.prefix, name), minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, fs.ErrNotExist
	}
	return object, err
}
