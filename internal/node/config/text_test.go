package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCommentIsNoSecret(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	for text, isValid := range map[string]bool{
		"# put the token here\n": false, "#token\r\n0123456789abcdef": false, "0123456789abcdef\n# since May": false, "#0123456789abcdef\n": true,
		"Webhook secret\r\n0123456789abcdef\r\n": false,
	} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		_, err := ReadSecret(path)
		assert.Equal(t, isValid, err == nil, text)
	}
}
