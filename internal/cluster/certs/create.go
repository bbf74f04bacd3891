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
	"regexp"
	"time"

	"github.com/google/renameio/v2"
)

const (
	authorityLifetime = 20 * 365 * 24 * time.Hour
	// maxClockSkew is how far before its creation a certificate is valid.
	maxClockSkew = 24 * time.Hour
)

// operatorName identifies the certificates in the authority's own directory.
const operatorName = "operator"

var hostPattern = regexp.MustCompile(`^(\*\.)?\w[\w.-]*$`)

// Create writes the operator's node and HTTPS certificates to directory, valid for lifetime. It signs
// them with the directory's authority, which it first creates if there is none, so a second call renews
// them. The HTTPS certificate names hosts and loopback.
func Create(directory string, hosts []string, lifetime time.Duration) error {
	return issueCertificates(directory, directory, operatorName, hosts, lifetime)
}

// CreateForMachine is Create for one machine, whose HTTPS certificate also names its host name. It writes
// all that the machine needs, with keys of its own, to the subdirectory of that name.
func CreateForMachine(directory, name string, hosts []string, lifetime time.Duration) error {
	if name == operatorName {
		return fmt.Errorf("the machine name %q is reserved", name)
	}
	output := filepath.Join(directory, name)
	if err := issueCertificates(directory, output, name, append([]string{name}, hosts...), lifetime); err != nil {
		return err
	}
	return errors.Join(copyFile(directory, output, AuthorityCertificateFile), copyFile(directory, output, RevocationFile))
}

func issueCertificates(directory, output, name string, hosts []string, lifetime time.Duration) error {
	if lifetime <= 0 {
		return fmt.Errorf("lifetime must be positive, got %v", lifetime)
	}
	node, https := newTemplate(name, lifetime), newTemplate(name, lifetime)
	node.DNSNames = []string{nodeName}
	node.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	https.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	for _, host := range append([]string{"localhost", "127.0.0.1", "::1"}, hosts...) {
		if ip := net.ParseIP(host); ip != nil {
			https.IPAddresses = append(https.IPAddresses, ip)
		} else if !hostPattern.MatchString(host) {
			return fmt.Errorf("host %q must be a DNS name or an IP address, without a scheme or port", host)
		} else {
			https.DNSNames = append(https.DNSNames, host)
		}
	}
	if err := os.MkdirAll(output, 0o700); err != nil {
		return err
	}
	authority, err := loadOrCreateAuthority(directory)
	if err != nil {
		return err
	}
	nodePair, err := newKeyPair(node, &authority)
	if err != nil {
		return err
	}
	httpsPair, err := newKeyPair(https, &authority)
	if err != nil {
		return err
	}
	// A certificate is recorded before it exists, so that Revoke knows every one.
	if err := recordIssued(directory, nodePair.certificatePEM); err != nil {
		return err
	}
	return errors.Join(nodePair.write(output, NodeCertificateFile, NodeKeyFile), httpsPair.write(output, HTTPSCertificateFile, HTTPSKeyFile))
}

func copyFile(fromDirectory, toDirectory, name string) error {
	contents, err := os.ReadFile(filepath.Join(fromDirectory, name))
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(toDirectory, name), contents, 0o644)
}

// loadOrCreateAuthority never replaces an authority, even one whose key is kept elsewhere.
func loadOrCreateAuthority(directory string) (tls.Certificate, error) {
	if _, err := os.Stat(filepath.Join(directory, AuthorityCertificateFile)); !errors.Is(err, fs.ErrNotExist) {
		return loadKeyPair(directory, AuthorityCertificateFile, AuthorityKeyFile)
	}
	template := newTemplate("readset cluster authority "+rand.Text()[:8], authorityLifetime)
	template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign|x509.KeyUsageCRLSign
	pair, err := newKeyPair(template, nil)
	if err != nil {
		return tls.Certificate{}, err
	}
	authority, err := tls.X509KeyPair(pair.certificatePEM, pair.keyPEM)
	if err == nil {
		err = writeRevocationList(directory, &authority, nil)
	}
	if err == nil {
		err = pair.write(directory, AuthorityCertificateFile, AuthorityKeyFile)
	}
	return authority, err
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

type keyPair struct {
	certificatePEM, keyPEM []byte
}

// newKeyPair creates a self-signed certificate if issuer is nil.
func newKeyPair(template *x509.Certificate, issuer *tls.Certificate) (keyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return keyPair{}, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return keyPair{}, fmt.Errorf("create the certificate of %s: %w", template.Subject.CommonName, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	return keyPair{
		certificatePEM: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		keyPEM:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, err
}

func (p keyPair) write(directory, certificateFile, keyFile string) error {
	if err := renameio.WriteFile(filepath.Join(directory, keyFile), p.keyPEM, 0o600); err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(directory, certificateFile), p.certificatePEM, 0o644)
}
