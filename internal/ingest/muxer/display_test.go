package muxer_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
	"vaselka/internal/origin/packager"
)

func TestInitSectionsKeepTheDisplayAcrossATakeover(t *testing.T) {
	const quarterTurnSEI = "\x06\x2f\x03\x08\x00\x09\x80"
	for _, test := range []struct {
		sei                string
		declared, expected media.Display
	}{
		{seiUnit, media.Display{PixelAspectRatio: 1}, media.Display{}},
		{seiUnit, media.Display{QuarterTurnCount: 1}, media.Display{QuarterTurnCount: 1}},
		{seiUnit, media.Display{QuarterTurnCount: 2, PixelAspectRatio: 1e9}, media.Display{QuarterTurnCount: 2, PixelAspectRatio: media.MaxPixelAspectRatio}},
		{seiUnit, media.Display{QuarterTurnCount: 3, PixelAspectRatio: 40. / 33}, media.Display{QuarterTurnCount: 3, PixelAspectRatio: 40. / 33}},
		{quarterTurnSEI, media.Display{}, media.Display{QuarterTurnCount: 1}},
	} {
		format := buildFormat(0, 1)
		format.Video[0].Display = test.declared
		p, err := runPipeline(t, editMessages(buildMessages(1, 3*second), setFormat(format), applyToVideo(prependUnits([]byte(test.sei)))))
		require.NoError(t, err)
		require.Len(t, p.formats, 1)
		successor, err := packager.New(packager.Config{Last: &p.lastRecord().Header}, p.now)
		require.NoError(t, err)
		successor.Tick(successor.Deadline())
		for _, record := range []*media.Record{p.records[0], successor.TakeOutputs()[0].Record} {
			reader, err := fmp4.NewReader(bytes.NewReader(record.InitSections[0]))
			require.NoError(t, err)
			require.Equal(t, test.expected, reader.Format().Video[0].Display)
			require.Equal(t, test.expected.QuarterTurnCount%2 == 1, record.Ladder[0].Width < record.Ladder[0].Height)
		}
		require.True(t, successor.HasFormat(&p.formats[0]))
		p.formats[0].Video[0].Display = media.Display{}
		require.True(t, successor.HasFormat(&p.formats[0]), "a forwarder of an earlier release drops the display")
	}
}
