package cdn

import (
	"crypto/subtle"
	"errors"
	"fmt"
	"strings"

	"vaselka/internal/cluster/topology"
)

// SecretHeader is the header field with which a CDN authenticates itself to an edge.
const SecretHeader = "Vaselka-CDN-Secret"

// MinSecretSize is the least number of bytes in a secret.
const MinSecretSize = 32

// Secrets holds the secrets of the CDNs that an edge serves. A CDN has several during a rotation.
type Secrets []namedSecret

type namedSecret struct{ name, value string }

// ParseSecrets reads one NAME=SECRET per line. It ignores empty lines, and white space around either part. Its errors
// contain no secret.
func ParseSecrets(text string) (secrets Secrets, err error) {
	for line := range strings.FieldsFuncSeq(text, func(character rune) bool { return character == '\n' || character == '\r' }) {
		if strings.TrimSpace(line) == "" {
			continue
		}
		name, value, hasSeparator := strings.Cut(line, "=")
		name, value, number := strings.TrimSpace(name), strings.TrimSpace(value), len(secrets)+1
		switch {
		case !hasSeparator || value == "" || !topology.IsValidLabel(name):
			return nil, fmt.Errorf("CDN secret %d is malformed, expected NAME=SECRET with the name of a router's --cdn", number)
		case len(value) < MinSecretSize:
			return nil, fmt.Errorf("CDN secret %d has %d bytes, expected at least %d", number, len(value), MinSecretSize)
		case strings.ContainsFunc(value, func(character rune) bool { return character <= ' ' || character > '~' }):
			return nil, fmt.Errorf("CDN secret %d has a space or a character outside ASCII, expected the value of a header field", number)
		}
		if otherName, isRepeated := secrets.FindName(value); isRepeated {
			return nil, fmt.Errorf("CDN secret %d equals an earlier one of %q, expected distinct secrets", number, otherName)
		}
		secrets = append(secrets, namedSecret{name, value})
	}
	if len(secrets) == 0 {
		return nil, errors.New("the list of CDN secrets is empty")
	}
	return secrets, nil
}

// FindName returns the name of the CDN that has the secret.
func (s Secrets) FindName(secret string) (name string, isFound bool) {
	for _, candidate := range s {
		if subtle.ConstantTimeCompare([]byte(candidate.value), []byte(secret)) == 1 {
			return candidate.name, true
		}
	}
	return "", false
}

// ListNames returns the name of each secret's CDN.
func (s Secrets) ListNames() (names []string) {
	for _, secret := range s {
		names = append(names, secret.name)
	}
	return names
}
