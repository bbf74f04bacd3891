// Package certs creates and loads the certificates of a cluster.
//
// The members of a cluster present node certificates to each other, and accept those that the cluster's
// own authority has signed and not revoked. An HTTPS certificate identifies hosts to clients, and is not
// accepted as a node.
package certs

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// The files of a certificate directory. Only the authority's own has AuthorityKeyFile and IssuedFile.
const (
	AuthorityCertificateFile = "ca.crt"
	AuthorityKeyFile         = "ca.key"
	IssuedFile               = "issued.crt"
	RevocationFile           = "ca.crl"
	NodeCertificateFile      = "node.crt"
	NodeKeyFile              = "node.key"
	HTTPSCertificateFile     = "https.crt"
	HTTPSKeyFile             = "https.key"
)

// nodeName is the only DNS name in every node certificate, so nodes can change address without a new one.
const nodeName = "node.readset.invalid"

// LoadNodeConfig returns the mutual TLS configuration of both ends of a node connection.
func LoadNodeConfig(directory string) (*tls.Config, error) {
	certificate, err := loadKeyPair(directory, NodeCertificateFile, NodeKeyFile)
	if err != nil {
		return nil, err
	}
	authorityPath := filepath.Join(directory, AuthorityCertificateFile)
	authorityPEM, err := os.ReadFile(authorityPath)
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(authorityPEM) {
		return nil, fmt.Errorf("%s holds no PEM certificate", authorityPath)
	}
	revoked, err := loadRevocationList(directory)
	if err != nil {
		return nil, err
	}
	// An expired, foreign or revoked certificate is reported here, and not by every peer.
	_, err = certificate.Leaf.Verify(x509.VerifyOptions{DNSName: nodeName, Roots: authorities})
	if err = errors.Join(err, checkNotRevoked(certificate.Leaf, revoked)); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(directory, NodeCertificateFile), err)
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{certificate},
		ServerName:   nodeName,
		RootCAs:      authorities,
		ClientCAs:    authorities,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		// Unlike VerifyPeerCertificate, this also runs for a resumed session.
		VerifyConnection: func(state tls.ConnectionState) error { return checkNotRevoked(state.PeerCertificates[0], revoked) },
		// Peers read whole frames, so small first records would only add system calls.
		DynamicRecordSizingDisabled: true,
	}, nil
}

// LoadHTTPSConfig returns the configuration of a listener for clients.
func LoadHTTPSConfig(directory string) (*tls.Config, error) {
	certificate, err := loadKeyPair(directory, HTTPSCertificateFile, HTTPSKeyFile)
	if err != nil {
		return nil, err
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}}, nil
}

func loadKeyPair(directory, certificateFile, keyFile string) (tls.Certificate, error) {
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, certificateFile), filepath.Join(directory, keyFile))
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("load %s and %s from %s: %w", certificateFile, keyFile, directory, err)
	}
	return certificate, nil
}
