// Package certs creates and loads the certificates of a cluster.
//
// All members of a cluster present the node certificate to each other, and trust only the cluster's
// own authority. The HTTPS certificate identifies hosts to clients, and is not accepted as a node.
package certs

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
)

// The files of a certificate directory. Only Create reads AuthorityKeyFile.
const (
	AuthorityCertificateFile = "ca.crt"
	AuthorityKeyFile         = "ca.key"
	NodeCertificateFile      = "node.crt"
	NodeKeyFile              = "node.key"
	HTTPSCertificateFile     = "https.crt"
	HTTPSKeyFile             = "https.key"
)

// nodeName is the only name in the node certificate, so nodes can change address without a new one.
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
	// An expired or foreign certificate is reported here, and not by every peer.
	if _, err := certificate.Leaf.Verify(x509.VerifyOptions{DNSName: nodeName, Roots: authorities}); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(directory, NodeCertificateFile), err)
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{certificate},
		ServerName:   nodeName,
		RootCAs:      authorities,
		ClientCAs:    authorities,
		ClientAuth:   tls.RequireAndVerifyClientCert,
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
