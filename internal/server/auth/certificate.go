package auth

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

// certificateReloadInterval bounds how often handshakes read the certificate's files.
const certificateReloadInterval = 10 * time.Second

// Certificate is a server's TLS certificate, which follows its files as they are renewed.
type Certificate struct {
	certificateFile, keyFile string
	logger                   *slog.Logger

	mutex    sync.Mutex
	current  *tls.Certificate
	loadTime time.Time
}

// LoadCertificate reads a PEM certificate chain and its private key.
func LoadCertificate(certificateFile, keyFile string, logger *slog.Logger) (*Certificate, error) {
	c := &Certificate{certificateFile: certificateFile, keyFile: keyFile, logger: logger}
	return c, c.reload()
}

func (c *Certificate) reload() error {
	c.loadTime = time.Now()
	loaded, err := tls.LoadX509KeyPair(c.certificateFile, c.keyFile)
	if err != nil {
		return fmt.Errorf("load the TLS certificate %s and its key %s: %w", c.certificateFile, c.keyFile, err)
	}
	c.current = &loaded
	return nil
}

// GetCurrent is a tls.Config.GetCertificate. While the files are invalid, as when only one has been
// replaced, it returns the last valid certificate.
func (c *Certificate) GetCurrent(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.loadTime) >= certificateReloadInterval {
		if err := c.reload(); err != nil {
			c.logger.Warn("keeping the last TLS certificate", "error", err)
		}
	}
	return c.current, nil
}
