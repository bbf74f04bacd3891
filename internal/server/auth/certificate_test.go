package auth

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/certs"
)

func TestCertificateFollowsRenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		keyFile := filepath.Join(directory, certs.HTTPSKeyFile)
		require.NoError(t, certs.Create(directory, []string{"old.example.com"}, time.Hour))
		certificate, err := LoadCertificate(filepath.Join(directory, certs.HTTPSCertificateFile), keyFile, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		requireHost := func(host string) {
			time.Sleep(certificateReloadInterval)
			current, err := certificate.GetCurrent(nil)
			require.NoError(t, err)
			require.NoError(t, current.Leaf.VerifyHostname(host))
		}
		require.NoError(t, os.Remove(keyFile))
		requireHost("old.example.com")
		require.NoError(t, certs.Create(directory, []string{"new.example.com"}, time.Hour))
		requireHost("new.example.com")
	})
}
