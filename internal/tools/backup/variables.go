package backup

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/variablestore"
)

const (
	minVariablesKeyBytes = 16
	// keyIterationCount slows the guessing of a key that is a passphrase. It is part of the format.
	keyIterationCount = 600_000
)

// Variables are the variables of a backup. Their values are secrets, so no chunk has them.
type Variables struct {
	Names []string `json:"names"`
	// Ciphertext is the stored pairs as JSON, in AES-256-GCM under a key that is derived from Options.VariablesKey and Salt.
	// Both are nil in a backup that was made without a key.
	Salt       []byte `json:"salt,omitempty"`
	Ciphertext []byte `json:"ciphertext,omitempty"`
}

// ListOmittedVariables returns the names of the variables that a restore with variablesKey leaves unset.
func (m *Manifest) ListOmittedVariables(variablesKey string) []string {
	if m.Variables == nil || m.Variables.Ciphertext != nil && variablesKey != "" {
		return nil
	}
	return m.Variables.Names
}

func checkVariablesKey(variablesKey string) error {
	if variablesKey != "" && len(variablesKey) < minVariablesKeyBytes {
		return fmt.Errorf("the key for variables has %d bytes; the minimum is %d", len(variablesKey), minVariablesKeyBytes)
	}
	return nil
}

func (v *Variables) newCipher(variablesKey string) (cipher.AEAD, error) {
	derived, err := pbkdf2.Key(sha256.New, variablesKey, v.Salt, keyIterationCount, 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(derived)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// addVariables sets manifest.Variables.
func (c *creation) addVariables(ctx context.Context, manifest *Manifest) error {
	var pairs []kv.Pair
	for span := variablestore.Span; span.Start != nil; {
		var results []kv.ReadResult
		if err := c.retryRequest(ctx, func(timeout time.Duration) (err error) {
			results, err = c.client.Read(c.stamp, []kv.ReadRange{{Span: span}}, timeout)
			return err
		}); err != nil {
			return fmt.Errorf("read the variables: %w", err)
		}
		pairs, span.Start = append(pairs, results[0].Pairs...), results[0].ResumeKey
	}
	if len(pairs) == 0 {
		return nil
	}
	variables := &Variables{}
	for _, pair := range pairs {
		variables.Names = append(variables.Names, variablestore.GetName(pair.Key))
	}
	manifest.Variables, manifest.MinClusterVersion = variables, max(manifest.MinClusterVersion, clusterversion.Actions)
	if c.VariablesKey == "" {
		return nil
	}
	variables.Salt = []byte(rand.Text())
	mode, err := variables.newCipher(c.VariablesKey)
	if err != nil {
		return err
	}
	plaintext, err := json.Marshal(pairs)
	variables.Ciphertext = mode.Seal(nil, nil, plaintext, nil)
	return err
}

// decrypt returns no pairs if v is nil or has no values, or if variablesKey is empty.
func (v *Variables) decrypt(variablesKey string) (pairs []kv.Pair, _ error) {
	if v == nil || v.Ciphertext == nil || variablesKey == "" {
		return nil, nil
	}
	mode, err := v.newCipher(variablesKey)
	if err != nil {
		return nil, err
	}
	plaintext, err := mode.Open(nil, nil, v.Ciphertext, nil)
	if err != nil {
		return nil, errors.New("the key for variables is not the key of this backup; pass the right key, or no key to restore everything but the variables")
	}
	return pairs, json.Unmarshal(plaintext, &pairs)
}
