package integration

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/server/variable"
	"github.com/readset/readset/internal/tools/sandbox"
)

func TestPhotosExampleStoresPhotosInS3(t *testing.T) {
	t.Parallel()
	const accessKey, secretKey = "photos-access-key", "photos/secret+key"
	address := startSeaweedFS(t, accessKey, secretKey)
	s3, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), MaxRetries: 1})
	require.NoError(t, err)
	waitUntil(t, "the bucket exists", func() bool { return s3.MakeBucket(t.Context(), "photos", minio.MakeBucketOptions{}) == nil })
	running, err := sandbox.Start(t.Context(), sandbox.Options{AppDirectory: "../../../examples/photos/app", Logger: slog.New(slog.NewTextHandler(t.Output(), nil))})
	require.NoError(t, err)
	defer func() { require.NoError(t, running.Stop()) }()
	for name, value := range map[string]string{"S3_BUCKET_URL": "http://" + address + "/photos", "S3_REGION": "us-east-1", "S3_ACCESS_KEY": accessKey, "S3_SECRET_KEY": secretKey} {
		status, reply := sendRequest(t, http.MethodPut, running.URL+variable.Path+"?name="+name, value, "Authorization", "Bearer "+running.AdminToken)
		require.Equal(t, http.StatusOK, status, reply)
	}
	runAction := func(subject, name string, arguments map[string]any, result any) error {
		connection, err := client.New(client.Options{URLs: []string{running.URL}, GetToken: func(context.Context) (string, error) {
			return jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"sub": subject, "exp": time.Now().Add(time.Hour).Unix()}).SignedString([]byte(running.JWTSecret))
		}})
		require.NoError(t, err)
		defer connection.Close()
		value, err := connection.RunAction(t.Context(), name, arguments)
		if err != nil {
			return err
		}
		return json.Unmarshal(value, &result)
	}

	photo := strings.Repeat("\xff\xd8 pixels", 400_000)
	var upload struct{ Key, URL string }
	require.NoError(t, runAction("auth|ada", "photos:startUpload", map[string]any{"byteCount": len(photo)}, &upload))
	confirmation := map[string]any{"load": "L1", "key": upload.Key}
	status, _ := sendRequest(t, http.MethodPut, upload.URL, "another size", "Content-Type", "image/jpeg")
	require.Equal(t, http.StatusForbidden, status)
	require.ErrorContains(t, runAction("auth|ada", "photos:confirmUpload", confirmation, nil), "has not been uploaded")
	waitUntil(t, "the service has a volume for the photo", func() bool {
		status, _ := sendRequest(t, http.MethodPut, upload.URL, photo, "Content-Type", "image/jpeg")
		return status == http.StatusOK
	})
	require.ErrorContains(t, runAction("ben", "photos:confirmUpload", confirmation, nil), "has not been uploaded")
	for range 2 {
		require.NoError(t, runAction("auth|ada", "photos:confirmUpload", confirmation, nil))
	}
	var urls []string
	require.NoError(t, runAction("ben", "photos:getUrls", map[string]any{"load": "L1"}, &urls))
	require.Len(t, urls, 1)
	_, downloaded := sendRequest(t, http.MethodGet, urls[0], "")
	require.Equal(t, photo, downloaded)
}
