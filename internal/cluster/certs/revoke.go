package certs

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"
)

// Revoke adds every node certificate that was issued to name so far to the revocation list of the
// authority in directory, and of the machines in its subdirectories. It returns their number.
func Revoke(directory, name string) (count int, err error) {
	authority, err := loadKeyPair(directory, AuthorityCertificateFile, AuthorityKeyFile)
	if err != nil {
		return 0, err
	}
	revoked, err := loadRevocationList(directory)
	if err != nil {
		return 0, err
	}
	issuedPath := filepath.Join(directory, IssuedFile)
	issued, err := os.ReadFile(issuedPath)
	if err != nil {
		return 0, err
	}
	names := map[string]bool{}
	for block, rest := pem.Decode(issued); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return 0, fmt.Errorf("%s: %w", issuedPath, err)
		}
		if names[certificate.Subject.CommonName] = true; certificate.Subject.CommonName != name {
			continue
		}
		if count++; checkNotRevoked(certificate, revoked) == nil {
			revoked = append(revoked, x509.RevocationListEntry{SerialNumber: certificate.SerialNumber, RevocationTime: time.Now()})
		}
	}
	if count == 0 {
		return 0, fmt.Errorf("%s has no certificate of %q", issuedPath, name)
	}
	if err := writeRevocationList(directory, &authority, revoked); err != nil {
		return 0, err
	}
	for machine := range names {
		if err := copyFile(directory, filepath.Join(directory, machine), RevocationFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
	}
	return count, nil
}

func recordIssued(directory string, certificatePEM []byte) error {
	file, err := os.OpenFile(filepath.Join(directory, IssuedFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(certificatePEM)
	return errors.Join(err, file.Sync(), file.Close())
}

func writeRevocationList(directory string, authority *tls.Certificate, revoked []x509.RevocationListEntry) error {
	template := &x509.RevocationList{
		RevokedCertificateEntries: revoked, Number: big.NewInt(int64(len(revoked))), // the list only grows
		ThisUpdate: time.Now(), NextUpdate: authority.Leaf.NotAfter,
	}
	listDER, err := x509.CreateRevocationList(rand.Reader, template, authority.Leaf, authority.PrivateKey.(crypto.Signer))
	if err != nil {
		return fmt.Errorf("create %s: %w", RevocationFile, err)
	}
	return renameio.WriteFile(filepath.Join(directory, RevocationFile), pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: listDER}), 0o644)
}

// loadRevocationList requires the file, so that a machine that lacks it does not accept revoked peers.
// Its signature is not checked: it is as trusted as the authority's certificate beside it.
func loadRevocationList(directory string) ([]x509.RevocationListEntry, error) {
	path := filepath.Join(directory, RevocationFile)
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(contents)
	if block == nil {
		return nil, fmt.Errorf("%s holds no PEM revocation list", path)
	}
	list, err := x509.ParseRevocationList(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return list.RevokedCertificateEntries, nil
}

func checkNotRevoked(certificate *x509.Certificate, revoked []x509.RevocationListEntry) error {
	if slices.ContainsFunc(revoked, func(entry x509.RevocationListEntry) bool {
		return entry.SerialNumber.Cmp(certificate.SerialNumber) == 0
	}) {
		// The prefix is that of package tls, by which callers recognize a refused handshake.
		return fmt.Errorf("tls: the node certificate of %s is revoked", certificate.Subject.CommonName)
	}
	return nil
}
