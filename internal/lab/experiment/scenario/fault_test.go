package scenario

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInvalidFaultNamesItsField(t *testing.T) {
	for fault, expectedError := range map[string]string{
		"{action: explode}":                                `line 4: faults[0].action is "explode"`,
		"{action: kill}":                                   "faults[0].targets is missing",
		"{action: kill, targets: [master]}":                `faults[0].targets[0] is "master"`,
		"{action: pause, targets: [writer], disk: empty}":  "faults[0].disk is set, expected only with action [kill]",
		"{action: restart_encoder, frame_rate: 120}":       "faults[0].frame_rate is 120, expected 15 to 60",
		"{action: stall_uplink, channel: 2, duration: 1s}": "faults[0].channel is 2, expected 0 to 1",
	} {
		_, err := Parse([]byte("duration: 1m\naudiences: [{viewers: 1}]\nfaults:\n  - " + fault))
		require.ErrorContains(t, err, expectedError)
	}
}

func TestFaultSuiteIsValid(t *testing.T) {
	paths, err := filepath.Glob("../../../../scenarios/faults/*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		loaded, err := Load(path)
		require.NoError(t, err)
		require.NotEmpty(t, loaded.Faults, path)
	}
}
