package auth

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/MicahParks/jwkset"
)

// minRSABits is the size below which crypto/rsa verifies no signature.
const minRSABits = 1024

var rsaAlgorithms = []string{"RS256", "RS384", "RS512", "PS256", "PS384", "PS512"}

// providerKey is one key of an identity provider.
type providerKey struct {
	id         string
	public     any
	algorithms []string // of the signatures that it verifies
	err        error    // why it verifies none
}

// keyFields are the fields of a JSON Web Key that decide which signatures it verifies. The others,
// such as thumbprints, are not read: they add no trust to a key that came over HTTPS, and providers
// encode them in ways that the standard forbids.
type keyFields struct {
	ID           string     `json:"kid"`
	Type         jwkset.KTY `json:"kty"`
	Use          string     `json:"use"`
	Operations   []string   `json:"key_ops"`
	Algorithm    string     `json:"alg"`
	Curve        jwkset.CRV `json:"crv"`
	X            string     `json:"x"`
	Y            string     `json:"y"`
	Modulus      string     `json:"n"`
	Exponent     string     `json:"e"`
	Certificates any        `json:"x5c"`
}

func parseKey(encoded json.RawMessage) providerKey {
	var fields keyFields
	err := json.Unmarshal(encoded, &fields)
	key := providerKey{id: fields.ID, err: err}
	if key.err == nil {
		key.public, key.err = fields.decodePublicKey()
	}
	if key.err == nil {
		key.algorithms, key.err = fields.listAlgorithms(key.public)
	}
	return key
}

func (f *keyFields) decodePublicKey() (any, error) {
	certificates, _ := f.Certificates.([]any)
	if f.Modulus == "" && f.X == "" && len(certificates) > 0 {
		return decodeCertificateKey(fmt.Sprint(certificates[0]))
	}
	toURLAlphabet := strings.NewReplacer("+", "-", "/", "_").Replace
	key, err := jwkset.NewJWKFromMarshal(jwkset.JWKMarshal{
		KTY: f.Type, CRV: f.Curve, X: toURLAlphabet(f.X), Y: toURLAlphabet(f.Y), N: toURLAlphabet(f.Modulus), E: toURLAlphabet(f.Exponent),
	}, jwkset.JWKMarshalOptions{}, jwkset.JWKValidateOptions{})
	if err != nil {
		return nil, fmt.Errorf("kty %q: %w", f.Type, err)
	}
	return key.Key(), nil
}

func decodeCertificateKey(encoded string) (any, error) {
	contents, decodeErr := base64.StdEncoding.DecodeString(encoded)
	certificate, parseErr := x509.ParseCertificate(contents)
	if err := errors.Join(decodeErr, parseErr); err != nil {
		return nil, fmt.Errorf("x5c: %w", err)
	}
	return certificate.PublicKey, nil
}

func (f *keyFields) listAlgorithms(public any) ([]string, error) {
	isForSignatures := len(f.Operations) == 0 || slices.Contains(f.Operations, "verify") || slices.Contains(f.Operations, "sign")
	if f.Use == "enc" || !isForSignatures {
		return nil, fmt.Errorf("use %q and key_ops %q do not allow signatures", f.Use, f.Operations)
	}
	var algorithms []string
	switch public := public.(type) {
	case *rsa.PublicKey:
		if public.N.BitLen() < minRSABits {
			return nil, fmt.Errorf("the RSA key has %d bits; the minimum is %d", public.N.BitLen(), minRSABits)
		}
		algorithms = rsaAlgorithms
	case *ecdsa.PublicKey:
		algorithms = []string{fmt.Sprint("ES", min(public.Params().BitSize, 512))} // ES512 uses P-521
	case ed25519.PublicKey:
		algorithms = []string{"EdDSA"}
	default:
		return nil, fmt.Errorf("kty %q with crv %q is not an RSA, ECDSA or Ed25519 key", f.Type, f.Curve)
	}
	if f.Algorithm == "" {
		return algorithms, nil
	}
	if !slices.Contains(algorithms, f.Algorithm) {
		return nil, fmt.Errorf("alg %q is not one of %q", f.Algorithm, algorithms)
	}
	return []string{f.Algorithm}, nil
}
