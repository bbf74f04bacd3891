package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
)

const (
	authorityLifetime = 20 * 365 * 24 * time.Hour
	// maxClockSkew is how far before its creation a certificate is valid.
	maxClockSkew = 24 * time.Hour
)

// Create writes node and HTTPS certificates to directory, valid for lifetime. It signs them with the
// directory's authority, which it first creates if there is none, so a second call renews them.
// The HTTPS certificate names hosts and loopback.
func Create(directory string, hosts []string, lifetime time.Duration) error {
	if lifetime <= 0 {
		return fmt.Errorf("lifetime must be positive, got %v", lifetime)
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	authority, err := loadOrCreateAuthority(directory)
	if err != nil {
		return err
	}
	node := newTemplate("readset node", lifetime)
	node.DNSNames = []string{nodeName}
	node.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	https := newTemplate("readset server", lifetime)
	https.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	for _, host := range append([]string{"localhost", "127.0.0.1", "::1"}, hosts...) {
		if ip := net.ParseIP(host); ip != nil {
			https.IPAddresses = append(https.IPAddresses, ip)
		} else if _, _, err := net.SplitHostPort(host); err == nil || host == "" {
			return fmt.Errorf("host %q must be a DNS name or an IP address, without a scheme or port", host)
		} else {
			https.DNSNames = append(https.DNSNames, host)
		}
	}
	if err := writeKeyPair(directory, NodeCertificateFile, NodeKeyFile, node, &authority); err != nil {
		return err
	}
	return writeKeyPair(directory, HTTPSCertificateFile, HTTPSKeyFile, https, &authority)
}

// loadOrCreateAuthority never replaces an authority, even one whose key is kept elsewhere.
func loadOrCreateAuthority(directory string) (tls.Certificate, error) {
	if _, err := os.Stat(filepath.Join(directory, AuthorityCertificateFile)); errors.Is(err, fs.ErrNotExist) {
		template := newTemplate("readset cluster authority "+rand.Text()[:8], authorityLifetime)
		template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
		if err := writeKeyPair(directory, AuthorityCertificateFile, AuthorityKeyFile, template, nil); err != nil {
			return tls.Certificate{}, err
		}
	}
	return loadKeyPair(directory, AuthorityCertificateFile, AuthorityKeyFile)
}

func newTemplate(commonName string, lifetime time.Duration) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: commonName},
		NotBefore:             time.Now().Add(-maxClockSkew),
		NotAfter:              time.Now().Add(lifetime),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		BasicConstraintsValid: true,
	}
}

// writeKeyPair creates a self-signed certificate if issuer is nil.
func writeKeyPair(directory, certificateFile, keyFile string, template *x509.Certificate, issuer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return fmt.Errorf("create %s: %w", certificateFile, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	keyPEM := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})
	if err := renameio.WriteFile(filepath.Join(directory, keyFile), keyPEM, 0o600); err != nil {
		return err
	}
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})
	return renameio.WriteFile(filepath.Join(directory, certificateFile), certificatePEM, 0o644)
}
