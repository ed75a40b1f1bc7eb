package media_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

func TestCueTextIsUTF8AndItsIDIsCountedInCharacters(t *testing.T) {
	cue := media.Cue{ID: "deal", Attributes: []media.CueAttribute{{Name: "TITLE", Value: "Caf\xe9"}}}
	require.ErrorContains(t, cue.Validate(), `TITLE is "Caf\xe9", expected UTF-8`)
	require.NoError(t, (&media.Cue{ID: strings.Repeat("ü", 128)}).Validate())
	require.Error(t, (&media.Cue{ID: strings.Repeat("u", 129)}).Validate())
}
