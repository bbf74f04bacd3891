package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/readset/readset/internal/base/idletimeout"
	"github.com/readset/readset/internal/base/retry"
)

// S3Options says where the bucket of an s3:// location is. Credentials come from AWS_ACCESS_KEY_ID,
// AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN, or from the shared AWS credentials file.
type S3Options struct {
	Endpoint string // a URL, such as https://s3.eu-west-1.amazonaws.com
	Region   string // default: asked of the endpoint
	// Timeout ends a request that has neither sent nor received anything for so long, and the retries of a
	// request that first failed so long ago. The default is DefaultTimeout.
	Timeout time.Duration
	// OnRetry, unless nil, receives each failure that is retried. Calls may be concurrent.
	OnRetry func(error)
}

// bucket is a Location in an S3-compatible service.
type bucket struct {
	client           *minio.Client
	name, prefix     string
	credentialSource string
	retries          retry.Policy
}

func newBucket(name, prefix string, options S3Options) (Location, error) {
	endpoint, err := url.Parse(options.Endpoint)
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("an s3:// location needs --s3-endpoint as https://HOST[:PORT] or http://HOST[:PORT]")
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	timeout := cmp.Or(options.Timeout, DefaultTimeout)
	idletimeout.Apply(transport, timeout)
	keys, source, err := findCredentials()
	if err != nil {
		return nil, err
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Transport: transport, Creds: keys, Secure: endpoint.Scheme == "https", Region: options.Region,
		MaxRetries: 2, // the library needs a second attempt to correct the region
	})
	if err != nil {
		return nil, fmt.Errorf("--s3-endpoint: %w", err)
	}
	return &bucket{
		client: client, name: name, prefix: strings.TrimPrefix(path.Clean("/"+prefix), "/"), credentialSource: source,
		retries: retry.Policy{Timeout: timeout, IsTransient: isTransientS3Error, OnRetry: options.OnRetry},
	}, nil
}

// findCredentials also describes their source. The library's chain of providers would hide their errors, and
// continue anonymously.
func findCredentials() (keys *credentials.Credentials, source string, _ error) {
	keys, source = credentials.NewEnvAWS(), "the credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
	value, err := keys.GetWithContext(nil)
	if value.AccessKeyID == "" && value.SecretAccessKey == "" {
		profile := os.Getenv("AWS_PROFILE")
		keys, source = credentials.NewFileAWSCredentials("", profile), fmt.Sprintf("the credentials of AWS_PROFILE %q", cmp.Or(profile, "default"))
		value, err = keys.GetWithContext(nil)
		if profile == "" && value.AccessKeyID == "" { // the bucket may be public
			cause := cmp.Or(err, errors.New("it has no keys"))
			return credentials.NewStaticV4("", "", ""), fmt.Sprintf("no credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE (default profile: %v)", cause), nil
		}
	}
	if err == nil && (value.AccessKeyID == "" || value.SecretAccessKey == "") {
		err = errors.New("the access key id or the secret key is missing")
	}
	if err != nil {
		return nil, "", fmt.Errorf("read %s: %w", source, err)
	}
	return keys, source, nil
}

func (b *bucket) String() string { return "s3://" + path.Join(b.name, b.prefix) }

// errUploadInDoubt marks a failed upload that the service has not refused, so its file may appear later.
var errUploadInDoubt = errors.New("the upload may still take effect")

func (b *bucket) createFile(ctx context.Context, name string, contents []byte) error {
	options := minio.PutObjectOptions{SendContentMd5: true, DisableMultipart: true}
	options.SetMatchETagExcept("*")
	err := b.retries.Run(ctx, func() error {
		_, err := b.client.PutObject(ctx, b.name, path.Join(b.prefix, name), bytes.NewReader(contents), int64(len(contents)), options)
		return err
	})
	switch response := getS3Response(err); {
	case err != nil && response.StatusCode == 0, response.StatusCode >= http.StatusInternalServerError && response.StatusCode != http.StatusInsufficientStorage:
		return fmt.Errorf("%w; %w", err, errUploadInDoubt)
	case response.Code != minio.PreconditionFailed:
		return b.explainDenial(err, "s3:PutObject")
	}
	// The repetition of a request whose response was lost meets its own object.
	existing, err := b.readFile(ctx, name, maxManifestBytes)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !bytes.Equal(existing, contents) {
		return fs.ErrExist
	}
	return err
}

func (b *bucket) readFile(ctx context.Context, name string, maxBytes int64) (contents []byte, err error) {
	err = b.retries.Run(ctx, func() error {
		object, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, path.Join(b.prefix, name), minio.GetObjectOptions{})
		if err == nil {
			contents, err = readAndClose(object, name, maxBytes)
		}
		return err
	})
	if getS3Response(err).Code == minio.NoSuchKey {
		return nil, fs.ErrNotExist
	}
	return contents, b.explainDenial(err, "s3:GetObject, and s3:ListBucket to learn that a file does not exist")
}

func (b *bucket) listFiles(ctx context.Context) (names []string, err error) {
	prefix := strings.TrimPrefix(b.prefix+"/", "/")
	err = b.retries.Run(ctx, func() error {
		names = nil
		for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix}) {
			if object.Err != nil {
				return object.Err
			}
			if object.Size > 0 {
				names = append(names, strings.TrimPrefix(object.Key, prefix))
			}
		}
		return ctx.Err() // the iterator ends silently with ctx
	})
	return names, b.explainDenial(err, "s3:ListBucket")
}

func (b *bucket) removeFile(ctx context.Context, name string) error {
	return b.explainDenial(b.retries.Run(ctx, func() error {
		return b.client.RemoveObject(ctx, b.name, path.Join(b.prefix, name), minio.RemoveObjectOptions{})
	}), "s3:DeleteObject")
}

// removeEmptyFile has nothing to do, since an upload is atomic.
func (b *bucket) removeEmptyFile(string) error { return nil }

// explainDenial adds to a refusal which credentials and permissions it concerns.
func (b *bucket) explainDenial(err error, permissions string) error {
	response := getS3Response(err)
	switch {
	case response.Code == minio.AccessDenied:
		return fmt.Errorf("%w (the request needs %s; it had %s)", err, permissions, b.credentialSource)
	case response.StatusCode == http.StatusForbidden || strings.HasSuffix(response.Code, "Token"):
		return fmt.Errorf("%s: %w (the request had %s)", response.Code, err, b.credentialSource)
	default:
		return err
	}
}

// getS3Response returns the zero value unless err is an answer of the service.
func getS3Response(err error) minio.ErrorResponse {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response
}

func isTransientS3Error(err error) bool {
	response := getS3Response(err)
	switch response.StatusCode {
	case 0:
		_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
		lookup, isLookup := errors.AsType[*net.DNSError](err)
		isWrongEndpoint := isUntrusted || isLookup && lookup.IsNotFound || errors.Is(err, http.ErrSchemeMismatch)
		return !isWrongEndpoint && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrDamaged) && !errors.Is(err, os.ErrDeadlineExceeded)
	case http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests:
		return true
	case http.StatusNotImplemented:
		return false
	default:
		return response.StatusCode >= http.StatusInternalServerError ||
			response.Code == "RequestTimeout" || response.Code == minio.IncompleteBody || response.Code == minio.BadDigest
	}
}
