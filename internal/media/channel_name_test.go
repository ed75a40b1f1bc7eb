package media_test

import (
	"strings"
	"testing"

	"vaselka/internal/media"

	"github.com/stretchr/testify/assert"
)

func TestValidateChannelName(t *testing.T) {
	for _, name := range []string{"a", "demo-1", "9_lives", strings.Repeat("a", 64)} {
		assert.NoError(t, media.ValidateChannelName(name))
	}
	for _, name := range []string{"", "-a", "..", "a/b", "a b", "Demo", "a\n", strings.Repeat("a", 65)} {
		assert.Error(t, media.ValidateChannelName(name), "name %q", name)
	}
}
