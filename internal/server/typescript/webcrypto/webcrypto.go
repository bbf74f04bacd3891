// Package webcrypto maps the operations of the Web Cryptography API to the standard library.
package webcrypto

import (
	"crypto"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/rsa"
	_ "crypto/sha1" // registers the hashes
	_ "crypto/sha256"
	_ "crypto/sha512"
	"errors"
	"fmt"
	"math/big"
	"slices"
)

// Request is one call of crypto.subtle.
type Request struct {
	Operation string `json:"operation"` // the name of the method
	Algorithm string `json:"algorithm"`
	Hash      string `json:"hash"`
	Curve     string `json:"curve"`
	Format    string `json:"format"` // of Key

	Key, Data, IV []byte `json:"-"`
	Extra         []byte `json:"-"` // the signature to verify, or the additional data of a cipher
}

// Error is a DOMException that the standard prescribes. Any other error of Apply means that the request is not supported.
type Error struct{ Name, Message string }

func (e *Error) Error() string { return e.Name + ": " + e.Message }

var hashes = map[string]crypto.Hash{"SHA-1": crypto.SHA1, "SHA-256": crypto.SHA256, "SHA-384": crypto.SHA384, "SHA-512": crypto.SHA512}

// Apply returns a []byte, a bool for "verify", or a KeyDescription for "importKey".
func (r *Request) Apply() (any, error) {
	hash := hashes[r.Hash]
	needsHash := r.Algorithm != "Ed25519" && r.Algorithm != "AES-GCM" && (r.Algorithm != "ECDSA" || r.Operation != "importKey")
	if needsHash && hash == 0 {
		return nil, fmt.Errorf("the hash %.50q is not supported; use SHA-1, SHA-256, SHA-384 or SHA-512", r.Hash)
	}
	if r.Operation == "digest" {
		return computeDigest(hash, r.Data), nil
	}
	key, description, err := r.parseKey()
	if err != nil || r.Operation == "importKey" {
		return description, err
	}
	var result any
	switch isCipher := r.Algorithm == "AES-GCM"; {
	case isCipher && (r.Operation == "encrypt" || r.Operation == "decrypt"):
		result, err = r.applyCipher(key.([]byte))
	case !isCipher && r.Operation == "sign" && description.Type != "public":
		result, err = r.sign(key, hash)
	case !isCipher && r.Operation == "verify" && description.Type != "private":
		result, err = r.verify(key, hash)
	default:
		return nil, &Error{"InvalidAccessError", fmt.Sprintf("a %s key of %s cannot %s", description.Type, r.Algorithm, r.Operation)}
	}
	if err != nil {
		return nil, &Error{"OperationError", err.Error()}
	}
	return result, nil
}

func computeDigest(hash crypto.Hash, data []byte) []byte {
	state := hash.New()
	state.Write(data)
	return state.Sum(nil)
}

func (r *Request) applyCipher(key []byte) ([]byte, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	mode, err := cipher.NewGCMWithNonceSize(block, len(r.IV))
	if err != nil {
		return nil, err
	}
	if r.Operation == "encrypt" {
		return mode.Seal(nil, r.IV, r.Data, r.Extra), nil
	}
	return mode.Open(nil, r.IV, r.Data, r.Extra)
}

func (r *Request) sign(key any, hash crypto.Hash) ([]byte, error) {
	switch key := key.(type) {
	case *rsa.PrivateKey:
		return rsa.SignPKCS1v15(nil, key, hash, computeDigest(hash, r.Data))
	case ed25519.PrivateKey:
		return ed25519.Sign(key, r.Data), nil
	case *ecdsa.PrivateKey:
		first, second, err := ecdsa.Sign(rand.Reader, key, computeDigest(hash, r.Data))
		if err != nil {
			return nil, err
		}
		size := getScalarBytes(&key.PublicKey)
		return slices.Concat(first.FillBytes(make([]byte, size)), second.FillBytes(make([]byte, size))), nil
	}
	state := hmac.New(hash.New, key.([]byte))
	state.Write(r.Data)
	return state.Sum(nil), nil
}

func getScalarBytes(key *ecdsa.PublicKey) int { return (key.Params().BitSize + 7) / 8 }

func (r *Request) verify(key any, hash crypto.Hash) (bool, error) {
	signature := r.Extra
	switch key := key.(type) {
	case *rsa.PublicKey:
		err := rsa.VerifyPKCS1v15(key, hash, computeDigest(hash, r.Data), signature)
		if errors.Is(err, rsa.ErrVerification) {
			return false, nil
		}
		return true, err
	case ed25519.PublicKey:
		return ed25519.Verify(key, r.Data, signature), nil
	case *ecdsa.PublicKey:
		size := getScalarBytes(key)
		return len(signature) == 2*size &&
			ecdsa.Verify(key, computeDigest(hash, r.Data), new(big.Int).SetBytes(signature[:size]), new(big.Int).SetBytes(signature[size:])), nil
	}
	expected, err := r.sign(key, hash)
	return hmac.Equal(expected, signature), err
}
