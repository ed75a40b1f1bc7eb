package restream

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	"vaselka/internal/media/fmp4"
)

// stallConversion feeds a converter with parts of 200 ms, each with one picture and one audio frame that end with the part's index.
type stallConversion struct {
	t         *testing.T
	converter converter
	next      media.Header
	// elapsed is the time at which the last record has arrived, and sendTime the time of the last record that had a packet.
	elapsed, sendTime, maxSilence time.Duration
	// sentIndex is that of the last picture of the host that the target has received.
	sentIndex, grayCount, sentCount int
	endTime                         int64
}

func newStallConversion(t *testing.T) *stallConversion {
	return &stallConversion{t: t, next: media.Header{Timeline: 1, MediaTime: 1_000_000, Ladder: testLadder}}
}

// addRecord fails if the target cannot decode a picture, or gets it at another time than its audio.
func (c *stallConversion) addRecord(record *media.Record) {
	section, err := fmp4.BuildInitSection(&avc.BuildPlaceholderFormat(testLadder).Video[0], []byte(defaultAudioConfig))
	require.NoError(c.t, err)
	record.InitSections = [][]byte{section}
	c.next.Index, c.next.MediaTime = record.Index+1, record.MediaTime+record.Duration
	c.elapsed += media.TicksToDuration(record.Duration) - record.RepeatedDuration
	packets, err := c.converter.convertRecord(step{record: record})
	require.NoError(c.t, err)
	if len(packets) > 0 {
		c.maxSilence, c.sendTime = max(c.maxSilence, c.elapsed-c.sendTime), c.elapsed
	}
	label := formatPartLabel(record.Index)
	for _, next := range packets {
		if next.Track == media.AudioTrack {
			continue
		}
		require.GreaterOrEqual(c.t, next.DecodeTime, c.endTime)
		if c.endTime = next.DecodeTime + int64(next.Duration); !slices.Equal(next.Data[len(next.Data)-len(label):], label) {
			c.grayCount++
			continue
		}
		require.True(c.t, next.IsKeyframe || int(record.Index) == c.sentIndex+1, "picture %d follows picture %d", record.Index, c.sentIndex)
		require.True(c.t, slices.ContainsFunc(packets, func(audio packet) bool { return slices.Equal(audio.Data, label) && audio.DecodeTime == next.DecodeTime }))
		c.sentIndex, c.sentCount = int(record.Index), c.sentCount+1
	}
}

func formatPartLabel(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte("part"), index)
}

func (c *stallConversion) addStall(seconds int) {
	for range seconds {
		record := &media.Record{Header: c.next}
		record.Kind, record.Duration = media.KindGap, media.Timescale
		c.addRecord(record)
	}
	c.next.DiscontinuityCount++
}

// addGroup adds a group of pictures whose parts arrive at speed times real time, until they have caught up by backlog. It returns the rest of backlog.
func (c *stallConversion) addGroup(partCount int, speed float64, backlog time.Duration) time.Duration {
	for index := range partCount {
		record, label := &media.Record{Header: c.next}, formatPartLabel(c.next.Index)
		record.Duration, record.RepeatedDuration = partTicks, min(time.Duration((1-1/speed)*float64(media.PartTarget)), backlog)
		backlog -= record.RepeatedDuration
		picture := media.Frame{DecodeTime: record.MediaTime, Duration: partTicks, IsKeyframe: index == 0}
		picture.Data = avc.AppendUnits(nil, append([]byte{map[bool]byte{true: 0x65, false: 0x41}[picture.IsKeyframe]}, label...))
		chunks, size := (&fmp4.Fragment{Video: []media.Frame{picture}, Audio: []media.Frame{{DecodeTime: record.MediaTime, Duration: partTicks, Data: label}}}).AppendSlices(nil)
		record.Payload, record.Parts = slices.Concat(chunks...), []media.RungPart{{Size: size, IsIndependent: picture.IsKeyframe}}
		c.addRecord(record)
	}
	return backlog
}

// An output cannot know when the next keyframe comes, so one dropped picture can cost the target an unbounded number of later ones.
func TestOutputSendsEveryPictureAfterAStallWithoutDelay(t *testing.T) {
	for name, test := range map[string]struct{ stallSeconds, earlierPartCount, laterPartCount int }{
		"late keyframe":          {2, 10, 42},
		"long keyframe interval": {16, 42, 42},
	} {
		t.Run(name, func(t *testing.T) {
			c := newStallConversion(t)
			c.addGroup(test.earlierPartCount, 1, 0)
			c.addGroup(test.earlierPartCount, 1, 0)
			c.addStall(test.stallSeconds)
			for backlog := time.Duration(test.stallSeconds) * time.Second; backlog > 0; {
				backlog = c.addGroup(test.laterPartCount, 3, backlog)
			}
			c.addGroup(test.laterPartCount, 1, 0)
			require.EqualValues(t, int(c.next.Index)-test.stallSeconds, c.sentCount)
			require.Equal(t, test.stallSeconds*10, c.grayCount)
			require.LessOrEqual(t, c.maxSilence, time.Second)
		})
	}
}
