package storeaudit

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/check/history"
)

func readSampleDescriptor(t testing.TB, version string) []byte {
	header, err := os.ReadFile("../../../media/testdata/header-version-" + version)
	require.NoError(t, err)
	return append([]byte("\x04shop\x01\x02"), header...)
}

func TestDescriptorsOfBothEncodingsAreRead(t *testing.T) {
	for _, version := range []string{"2", "3"} {
		parsed, isValid := parseDescriptor(readSampleDescriptor(t, version))
		require.True(t, isValid)
		require.Equal(t, descriptor{
			Copy:      history.Copy{Channel: "shop", Timeline: "8000000000000000", Sequence: 3, Part: 4},
			rungNames: []string{"240p", ""}, parts: []rungPart{{size: 11, checksum: 1 << 31}, {}},
		}, parsed)
	}
}

func FuzzParseDescriptor(f *testing.F) {
	f.Add(readSampleDescriptor(f, "2"))
	f.Add(readSampleDescriptor(f, "3"))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, _ := parseDescriptor(data)
		require.LessOrEqual(t, len(parsed.parts)+len(parsed.rungNames), len(data)+2)
	})
}

func TestFieldIsFoundOnlyAfterTheWholeMessageIsRead(t *testing.T) {
	var fields fieldReader
	require.EqualValues(t, 7, fields.findField([]byte("\x08\x05\x08\x07"), 1).value)
	require.False(t, fields.hasFailed)
	fields.findField([]byte("\x08\x05\x12\x09truncate"), 1)
	require.True(t, fields.hasFailed)
}
