package packager_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/origin/packager"
)

// FuzzResumeState starts from a state of each version.
func FuzzResumeState(f *testing.F) {
	var header media.Header
	for _, path := range []string{"testdata/record-version-1", "testdata/record-version-2"} {
		encoded, err := os.ReadFile(path)
		require.NoError(f, err)
		released, err := media.UnmarshalRecord(encoded)
		require.NoError(f, err)
		header = released.Header
		f.Add(header.ResumeState)
	}
	s := newSimulator(f, getDefaultSettings())
	s.runFor(1500 * time.Millisecond)
	f.Add(s.lastRecord().ResumeState)
	f.Fuzz(func(_ *testing.T, state []byte) {
		last := header
		last.ResumeState = state
		_, _ = packager.New(packager.Config{Last: &last}, epoch) // An error is the expected result for most inputs.
	})
}
