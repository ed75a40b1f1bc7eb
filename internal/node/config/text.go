package config

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadText returns the content of a UTF-8 or UTF-16 file without its byte order mark.
func ReadText(path string) (string, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	text, _, err := transform.String(unicode.BOMOverride(transform.Nop), string(data))
	return text, err
}

// ReadSecret returns the content of a file without surrounding white space, and checks its length.
func ReadSecret(path string) (string, error) {
	const minLength = 16
	text, err := ReadText(path)
	if err != nil {
		return "", err
	}
	secret := strings.TrimSpace(text)
	if strings.Contains(secret, "\n#") || strings.HasPrefix(secret, "#") && strings.ContainsAny(secret, " \t\n") {
		return "", fmt.Errorf("%s has a line that looks like a comment, expected only the secret", path)
	}
	if strings.ContainsAny(secret, "\r\n") {
		return "", fmt.Errorf("%s has several lines, expected only the secret", path)
	}
	if len(secret) < minLength {
		return "", fmt.Errorf("the secret in %s has %d characters, expected at least %d", path, len(secret), minLength)
	}
	return secret, nil
}
