package fmp4

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

func buildSegment(firstPicture, laterKeyframe string, silentFrame media.Frame) []byte {
	chunks := [][]byte{AppendCaption(nil, &media.Caption{Text: "hello"})}
	for index, picture := range []string{firstPicture, "next", laterKeyframe} {
		time := int64(9000 + 6000*index)
		fragment := Fragment{
			SequenceNumber: 70 + uint32(index), Audio: ListSilentFrames(silentFrame, time, time+6000),
			Video: []media.Frame{{DecodeTime: time, IsKeyframe: index == 2, Data: []byte(picture)}, {DecodeTime: time + 3000, Duration: 3000, Data: []byte("delta")}},
		}
		chunks, _ = fragment.AppendSlices(chunks)
	}
	return slices.Concat(chunks...)
}

func buildSpliceInitSection(t testing.TB) []byte {
	format := avc.BuildPlaceholderFormat(media.Ladder{{Name: "72p", Width: 128, Height: 72, Codecs: "avc1.42c033,mp4a.40.2"}})
	section, err := BuildInitSection(&format.Video[0], format.AudioConfig)
	require.NoError(t, err)
	return section
}

var testSilentFrame = media.Frame{Duration: 1920, Data: []byte("silence")}

func TestSplicedSegmentEqualsOneThatWasWrittenSo(t *testing.T) {
	original := buildSegment("first", "key", media.Frame{})
	for _, splice := range []Splice{{}, {ParameterSets: []byte("sets ")}, {SilentFrame: testSilentFrame}} {
		spliced, err := splice.RewriteSegment(buildSpliceInitSection(t), original)
		require.NoError(t, err)
		require.Equal(t, buildSegment(string(splice.ParameterSets)+"first", string(splice.ParameterSets)+"key", splice.SilentFrame), spliced)
	}
	require.Equal(t, buildSegment("first", "key", media.Frame{}), original, "a cache shares the original")
}

func TestJoinedFragmentHasTheFramesOfItsPartsAndTheGivenSize(t *testing.T) {
	initSection, segment := buildSpliceInitSection(t), buildSegment("first", "key", testSilentFrame)
	fragments, err := ReadFragments(initSection, segment)
	require.NoError(t, err)
	var joiner Joiner
	var expected Fragment
	var pictures []byte
	for _, fragment := range fragments {
		for _, frame := range fragment.Video {
			joiner.AddVideo(frame)
			expected.Video, pictures = append(expected.Video, frame), append(pictures, frame.Data...)
		}
		for _, frame := range fragment.Audio {
			joiner.AddAudio(frame)
			joiner.AddAudio(frame) // An overlap is dropped.
			expected.Audio = append(expected.Audio, frame)
		}
	}
	head, err := joiner.BuildHead(1, len(segment))
	require.NoError(t, err)
	require.Len(t, head, len(segment)-len(pictures))
	joined, err := ReadFragments(initSection, append(head, pictures...))
	require.NoError(t, err)
	require.Equal(t, []Fragment{expected}, joined)
	_, err = joiner.BuildHead(1, 100)
	require.ErrorContains(t, err, "expected at most 100")
}

func TestAddedAudioTrackKeepsTheVideoTrack(t *testing.T) {
	video := avc.BuildPlaceholderFormat(media.Ladder{{Name: "72p", Width: 128, Height: 72}}).Video[0]
	video.Display = media.Display{QuarterTurnCount: 1, PixelAspectRatio: 1.5}
	audioConfig := []byte{0x11, 0x90}
	original, err := BuildInitSection(&video, nil)
	require.NoError(t, err)
	expected, err := BuildInitSection(&video, audioConfig)
	require.NoError(t, err)
	extended, err := AddAudioTrack(original, audioConfig)
	require.NoError(t, err)
	require.Equal(t, expected, extended)
	_, err = AddAudioTrack(extended, audioConfig)
	require.ErrorContains(t, err, "expected no audio")
}

func FuzzRewriteSegment(f *testing.F) {
	initSection := buildSpliceInitSection(f)
	f.Add(buildSegment("first", "key", testSilentFrame), []byte("sets"))
	f.Fuzz(func(t *testing.T, segment, parameterSets []byte) {
		spliced, err := Splice{parameterSets, testSilentFrame}.RewriteSegment(initSection, segment)
		if err != nil {
			return
		}
		listPictures := func(segment, prefix []byte) (pictures []string) {
			fragments, err := ReadFragments(initSection, segment)
			require.NoError(t, err)
			for _, fragment := range fragments {
				for _, frame := range fragment.Video {
					if frame.IsKeyframe || pictures == nil {
						frame.Data = slices.Concat(prefix, frame.Data)
					}
					pictures = append(pictures, string(frame.Data))
				}
			}
			return pictures
		}
		require.Equal(t, listPictures(segment, parameterSets), listPictures(spliced, nil))
	})
}
