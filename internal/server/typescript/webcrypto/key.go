package webcrypto

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rsa"
	"crypto/x509"
	"errors"
	"fmt"

	"github.com/MicahParks/jwkset"
)

// maxKeyBytes bounds an asymmetric key, and so the time of an operation, during which a run cannot be stopped.
const maxKeyBytes, maxModulusBits = 16 << 10, 8192

var curves = map[string]elliptic.Curve{"P-256": elliptic.P256(), "P-384": elliptic.P384(), "P-521": elliptic.P521()}

// KeyDescription is the type of a CryptoKey, and the fields of its algorithm that depend on its content.
type KeyDescription struct {
	Type        string `json:"type"`
	BitCount    int    `json:"length,omitempty"`
	ModulusBits int    `json:"modulusLength,omitempty"`
	Curve       string `json:"namedCurve,omitempty"`
}

// parseKey returns a key that fits r.Algorithm.
func (r *Request) parseKey() (any, KeyDescription, error) {
	if r.Algorithm == "ECDSA" && curves[r.Curve] == nil {
		return nil, KeyDescription{}, fmt.Errorf("the curve %.50q is not supported; use P-256, P-384 or P-521", r.Curve)
	}
	key, err := r.decodeKey()
	if err != nil {
		return nil, KeyDescription{}, &Error{"DataError", fmt.Sprintf("the key is not valid in the format %.20q: %v", r.Format, err)}
	}
	description, fits := KeyDescription{Type: "public"}, false
	publicPart := key
	switch private := key.(type) {
	case *rsa.PrivateKey:
		publicPart, description.Type = &private.PublicKey, "private"
	case *ecdsa.PrivateKey:
		publicPart, description.Type = &private.PublicKey, "private"
	case ed25519.PrivateKey:
		publicPart, description.Type = private.Public(), "private"
	}
	switch part := publicPart.(type) {
	case []byte:
		description = KeyDescription{Type: "secret", BitCount: 8 * len(part)}
		fits = r.Algorithm == "HMAC" && len(part) > 0 || r.Algorithm == "AES-GCM" && (len(part) == 16 || len(part) == 24 || len(part) == 32)
	case *rsa.PublicKey:
		description.ModulusBits = part.N.BitLen()
		fits = r.Algorithm == "RSASSA-PKCS1-v1_5" && description.ModulusBits <= maxModulusBits
	case *ecdsa.PublicKey:
		description.Curve, fits = r.Curve, r.Algorithm == "ECDSA" && part.Curve == curves[r.Curve]
	case ed25519.PublicKey:
		fits = r.Algorithm == "Ed25519" && len(part) == ed25519.PublicKeySize
	}
	if !fits {
		return nil, KeyDescription{}, &Error{"DataError", "the type or the length of the key does not fit " + r.Algorithm}
	}
	return key, description, nil
}

func (r *Request) decodeKey() (any, error) {
	switch {
	case r.Format == "raw" && r.Algorithm == "ECDSA":
		return ecdsa.ParseUncompressedPublicKey(curves[r.Curve], r.Key)
	case r.Format == "raw" && r.Algorithm == "Ed25519":
		return ed25519.PublicKey(r.Key), nil
	case r.Format == "raw":
		return r.Key, nil
	case len(r.Key) > maxKeyBytes:
		return nil, fmt.Errorf("it has more than %d bytes", maxKeyBytes)
	case r.Format == "spki":
		return x509.ParsePKIXPublicKey(r.Key)
	case r.Format == "pkcs8":
		return x509.ParsePKCS8PrivateKey(r.Key)
	case r.Format == "jwk":
		parsed, err := jwkset.NewJWKFromRawJSON(r.Key, jwkset.JWKMarshalOptions{Private: true}, jwkset.JWKValidateOptions{SkipAll: true})
		return parsed.Key(), err
	}
	return nil, errors.New(`the formats are "raw", "spki", "pkcs8" and "jwk"`)
}
