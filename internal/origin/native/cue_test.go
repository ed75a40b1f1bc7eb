package native

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/origin/packager"
)

func TestEncodersCueThatIsNotUTF8IsDroppedAlone(t *testing.T) {
	format, batch := getTestFormat(), buildTestBatch()
	batch.Marks[0].Cue.Attributes = []media.CueAttribute{{Name: "TITLE", Value: "Caf\xe9"}}
	require.ErrorIs(t, batch.validate(&format), media.ErrCueEncoding)
	received, err := unmarshalBatch(slices.Concat(batch.marshal()...), &format)
	require.NoError(t, err)

	receiver, err := packager.New(packager.Config{}, time.Now())
	require.NoError(t, err)
	require.NoError(t, receiver.StartSession(1, format, time.Now()))
	require.ErrorIs(t, receiver.AddMark(0, received.Marks[0].Cue, 0, packager.MarkAdmission{}), media.ErrCueEncoding)
}
