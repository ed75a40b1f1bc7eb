package packager_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/media/bitstream"
	"vaselka/internal/origin/packager"
)

func TestRungNamesLastForTheBroadcast(t *testing.T) {
	p, err := packager.New(packager.Config{InheritedLadder: encoder.GetLadder()[3:4]}, epoch)
	require.NoError(t, err)
	session := encoder.NewSession("test", 1, epoch)
	for index, step := range []struct {
		firstRung, endRung int
		// expected lists each name and the height of its picture.
		expected string
	}{
		{4, 5, "720p:1080 "},
		{1, 2, "720p:360 "},
		{0, 3, "240p:240 720p:360 480p:480 "},
		{0, 5, "240p:240 360p:360 480p:480 720p:720 1080p:1080 "},
		{1, 3, "360p:360 240p:360 480p:480 720p:480 1080p:480 "},
	} {
		format := session.Format()
		format.Video = format.Video[step.firstRung:step.endRung]
		require.NoError(t, p.StartSession(uint64(index+1), format, epoch))
		var record *media.Record
		for entry := range 12 * len(format.Video) {
			frame := session.BuildFrame(step.firstRung+entry%len(format.Video), entry/len(format.Video))
			frame.Track -= step.firstRung
			require.NoError(t, p.AddFrame(uint64(entry), &frame, 0, epoch))
			for _, output := range p.TakeOutputs() {
				record = output.Record
				p, err = packager.New(packager.Config{Last: &record.Header}, epoch)
				require.NoError(t, err)
			}
		}
		var actual string
		for rungIndex, rung := range record.Ladder {
			actual += fmt.Sprintf("%s:%d ", rung.Name, rung.Height)
			require.Positive(t, record.Parts[rungIndex].Size)
		}
		require.Equal(t, step.expected, actual)
		require.Equal(t, 1, record.Part)
	}
}

func TestCaptionsAreDeclaredFromTheFirstCharacterForTheRestOfTheBroadcast(t *testing.T) {
	p, err := packager.New(packager.Config{}, epoch)
	require.NoError(t, err)
	session := encoder.NewSession("test", 1, epoch)
	format := session.Format()
	format.Video = format.Video[:1]
	for index, step := range []struct {
		triplets   string
		isDeclared bool
	}{{"", false}, {"\xfc\x80\x80\xfd\x94\x20", false}, {"\xfc\x94\x20", true}, {"", true}} {
		require.NoError(t, p.StartSession(uint64(index+1), format, epoch))
		for entry := range 12 {
			frame := session.BuildFrame(0, entry)
			if entry == 3 && step.triplets != "" {
				frame.Data = bitstream.InsertCaptions(frame.Data, []byte(step.triplets))
			}
			require.NoError(t, p.AddFrame(uint64(entry), &frame, 0, epoch))
		}
		outputs := p.TakeOutputs()
		require.Equal(t, step.isDeclared, outputs[len(outputs)-1].Record.Ladder[0].HasCaptions, "session %d", index)
	}
}

func TestAdvertisedBitrateFollowsTheMedia(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.runFor(2 * time.Second)
	declared := s.lastRecord().Ladder
	const bitrate = 4_800_000
	s.paddingSize = bitrate / 8 / 30
	s.runFor(700 * time.Millisecond)
	s.takeOver()
	s.runFor(700 * time.Millisecond)
	for _, rung := range s.lastRecord().Ladder {
		require.InEpsilon(t, bitrate, rung.Bitrate, 0.25)
	}
	s.paddingSize = 0
	s.runFor(33 * time.Second)
	require.Equal(t, declared, s.lastRecord().Ladder)
}

func TestOrdinaryVariationLeavesTheLadderAsDeclared(t *testing.T) {
	p, err := packager.New(packager.Config{}, epoch)
	require.NoError(t, err)
	session := encoder.NewSession("test", 1, epoch)
	format := session.Format()
	format.Video = format.Video[:1]
	require.NoError(t, p.StartSession(1, format, epoch))
	for index := range 30 * 1800 {
		frame := session.BuildFrame(0, index)
		require.NoError(t, p.AddFrame(uint64(index), &frame, 0, session.CaptureTime(index)))
		for _, output := range p.TakeOutputs() {
			require.EqualValues(t, 30, output.Record.Ladder[0].FrameRate)
			require.Equal(t, format.Video[0].Rung.Bitrate, output.Record.Ladder[0].Bitrate)
		}
	}
}
