package hls_test

import (
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/media/mediatest"
)

func TestRenderLossAndRecovery(t *testing.T) {
	log := mediatest.NewLog(0xab, 100)
	log.AppendParts(2)
	log.AppendGap()
	log.AppendParts(1).Cues = []media.Cue{{
		ID: "deal-1", StartDate: mediatest.StartDate.Add(1400 * time.Millisecond),
		Attributes: []media.CueAttribute{{Name: "TITLE", Value: "\"50%\"\n{$off}"}},
	}}
	assert.Equal(t, `#EXTM3U
#EXT-X-VERSION:6
#EXT-X-TARGETDURATION:1
#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=1.5,CAN-SKIP-UNTIL=6
#EXT-X-PART-INF:PART-TARGET=0.2
#EXT-X-MEDIA-SEQUENCE:100
#EXT-X-DISCONTINUITY-SEQUENCE:0
#EXT-X-MAP:URI="00000000000000ab/240p/init-0000000000000001.mp4"
#EXT-X-PROGRAM-DATE-TIME:2027-01-07T12:00:00.000Z
#EXT-X-PART:DURATION=0.2,URI="00000000000000ab/240p/100.0.m4s",INDEPENDENT=YES
#EXT-X-PART:DURATION=0.2,URI="00000000000000ab/240p/100.1.m4s"
#EXTINF:0.4,
00000000000000ab/240p/100.m4s
#EXT-X-PROGRAM-DATE-TIME:2027-01-07T12:00:00.400Z
#EXT-X-PART:DURATION=0.2,URI="00000000000000ab/240p/gap-101.0.m4s",GAP=YES
#EXT-X-PART:DURATION=0.2,URI="00000000000000ab/240p/gap-101.1.m4s",GAP=YES
#EXT-X-PART:DURATION=0.2,URI="00000000000000ab/240p/gap-101.2.m4s",GAP=YES
#EXT-X-PART:DURATION=0.2,URI="00000000000000ab/240p/gap-101.3.m4s",GAP=YES
#EXT-X-PART:DURATION=0.2,URI="00000000000000ab/240p/gap-101.4.m4s",GAP=YES
#EXT-X-GAP
#EXTINF:1,
00000000000000ab/240p/gap-101.m4s
#EXT-X-DISCONTINUITY
#EXT-X-PROGRAM-DATE-TIME:2027-01-07T12:00:01.400Z
#EXT-X-PART:DURATION=0.2,URI="00000000000000ab/240p/102.0.m4s",INDEPENDENT=YES
#EXT-X-DATERANGE:ID="deal-1",START-DATE="2027-01-07T12:00:01.400Z",X-TITLE="%2250%25%22%0A%7B$off}",PLANNED-DURATION=20
#EXT-X-PRELOAD-HINT:TYPE=PART,URI="00000000000000ab/240p/102.1.m4s"
#EXT-X-RENDITION-REPORT:URI="480p.m3u8",LAST-MSN=102,LAST-PART=0
`, string(hls.BuildMediaPlaylist(log.Records, "240p").Render()))
}

func TestCompactPlaylistListsTwelveSegmentsAndPartsOfTheLastThree(t *testing.T) {
	log := mediatest.NewLog(1, 100)
	log.AppendParts(82)
	var partCounts []int
	built := hls.BuildCompactMediaPlaylist(log.Records, "480p")
	for _, segment := range built.Segments {
		partCounts = append(partCounts, len(segment.Parts))
	}
	assert.Equal(t, []int{0, 0, 0, 0, 0, 0, 0, 0, 0, 5, 5, 5, 2}, partCounts)
	assert.Equal(t, &built.Segments[0], built.FindSegment(104))
	assert.Nil(t, built.FindSegment(103))
	assert.Nil(t, built.FindSegment(117))
	assert.Nil(t, hls.BuildMediaPlaylist(log.Records, "720p"))
}

func TestAbsentRungIsAGapOnlyInItsOwnPlaylist(t *testing.T) {
	log := mediatest.NewLog(1, 100)
	log.AppendParts(5)
	for _, record := range log.Records {
		record.Parts[1] = media.RungPart{}
	}
	assert.False(t, hls.BuildMediaPlaylist(log.Records, "240p").Segments[0].IsGap)
	absent := hls.BuildMediaPlaylist(log.Records, "480p").Segments[0]
	assert.True(t, absent.IsGap)
	assert.True(t, absent.Parts[4].IsGap)
}

func TestPlaylistCarriesTheSourceDelayOfTheNewestPart(t *testing.T) {
	log := mediatest.NewLog(1, 100)
	newest := log.AppendParts(7)
	newest.SourceDelay, newest.IsSourceDelayMeasured = 812345*time.Microsecond, true
	log.AppendGap()
	text := hls.BuildMediaPlaylist(log.Records, "240p").Render()
	assert.Contains(t, string(text), "\n#EXT-X-VASELKA-SOURCE-DELAY:DURATION=0.812,MEASURED=YES\n")
	require.NoError(t, new(playlist.Media).Unmarshal(text))
	parsed, err := hls.ParseMediaPlaylist(text)
	require.NoError(t, err)
	assert.Equal(t, 812*time.Millisecond, parsed.SourceDelay)
	assert.True(t, parsed.IsSourceDelayMeasured)
}

func TestPlaylistListsOnlyTheNewestTimeline(t *testing.T) {
	previous, current := mediatest.NewLog(1, 100), mediatest.NewLog(2, 4000)
	previous.AppendParts(20)
	current.AppendParts(3)
	built := hls.BuildMediaPlaylist(append(previous.Records, current.Records...), "240p")
	require.Len(t, built.Segments, 1)
	assert.EqualValues(t, 4000, built.Segments[0].Sequence)
}

// TestSuccessivePlaylists checks, after each record of a random log, that the playlist survives a round trip, that an
// independent parser accepts it, and that it differs from its predecessor only by edits that HLS allows.
func TestSuccessivePlaylists(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log := mediatest.NewLog(1, 100)
		log.AppendParts(5)
		previous := hls.BuildMediaPlaylist(log.Records, "240p")
		isGapList := rapid.SliceOfN(rapid.SampledFrom([]bool{false, false, false, false, true}), 0, 120).Draw(t, "is_gap")
		for index := range len(isGapList) + 1 {
			switch {
			case index == len(isGapList):
				log.AppendEnd()
			case isGapList[index]:
				log.AppendGap()
			default:
				log.AppendParts(1)
			}
			built := hls.BuildMediaPlaylist(log.Records, "240p")
			parsed, err := hls.ParseMediaPlaylist(built.Render())
			require.NoError(t, err)
			require.Equal(t, built, parsed)
			require.NoError(t, new(playlist.Media).Unmarshal(built.Render()))
			requireLegalEdit(t, previous, built)
			requireConsistentDelta(t, built)
			if lastPart, _ := built.FindLastPart(); !built.IsEnded {
				require.Equal(t, hls.GetLastListedPart(&log.Records[len(log.Records)-1].Header), lastPart)
			}
			previous = built
		}
		require.True(t, previous.IsEnded)
		require.Empty(t, previous.PreloadHint)
	})
}

func requireLegalEdit(t *rapid.T, previous, current *hls.MediaPlaylist) {
	require.GreaterOrEqual(t, current.Segments[0].Sequence, previous.Segments[0].Sequence)
	for _, before := range previous.Segments {
		after := current.FindSegment(before.Sequence)
		if after == nil {
			continue
		}
		require.Equal(t, before.DiscontinuityCount, after.DiscontinuityCount)
		require.Equal(t, before.Date, after.Date)
		if len(after.Parts) > 0 {
			require.Equal(t, before.Parts, after.Parts[:len(before.Parts)])
		}
		if before.IsComplete() {
			require.Equal(t, before.URI, after.URI)
			require.Equal(t, before.Duration, after.Duration)
		}
	}
}

func TestCueTextSurvivesARoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log := mediatest.NewLog(1, 100)
		cue := media.Cue{
			ID: rapid.String().Draw(t, "id"), StartDate: mediatest.StartDate,
			Revision: rapid.IntRange(1, 3).Draw(t, "revision"), Duration: time.Minute,
			EndDate: mediatest.StartDate.Add(time.Second), EndReason: media.CueSoldOut,
			Attributes: []media.CueAttribute{{Name: "TITLE", Value: rapid.String().Draw(t, "title")}},
		}
		log.AppendParts(1).Cues = []media.Cue{cue}
		log.AppendParts(1).Cues = []media.Cue{cue}
		parsed, err := hls.ParseMediaPlaylist(hls.BuildMediaPlaylist(log.Records, "240p").Render())
		require.NoError(t, err)
		require.Equal(t, []media.Cue{cue}, parsed.Cues)
	})
}

func TestMultivariantPlaylistSurvivesARoundTrip(t *testing.T) {
	built := hls.BuildMultivariantPlaylist(mediatest.Ladder, "https://a.example/live/x/", "https://b.example/live/x/")
	require.NoError(t, new(playlist.Multivariant).Unmarshal(built.Render()))
	parsed, err := hls.ParseMultivariantPlaylist([]byte(strings.ReplaceAll(string(built.Render()), "\n", "\r\n")))
	require.NoError(t, err)
	assert.Equal(t, built, parsed)
	assert.Equal(t, "https://b.example/live/x/240p.m3u8", parsed.Variants[2].URI)
}

func TestCaptionsOfAnyRungAreDeclaredForAllVariants(t *testing.T) {
	built := hls.BuildMultivariantPlaylist(mediatest.Ladder, "https://a.example/live/x/")
	require.NotContains(t, string(built.Render()), "CLOSED-CAPTIONS")
	built.Variants[1].Rung.HasCaptions = true
	var parsed playlist.Multivariant
	require.NoError(t, parsed.Unmarshal(built.Render()))
	require.Len(t, parsed.Renditions, 1)
	require.Equal(t, new("CC1"), parsed.Renditions[0].InStreamID)
	for _, variant := range parsed.Variants {
		require.Equal(t, parsed.Renditions[0].GroupID, variant.ClosedCaptions)
	}
}

func TestParseErrorsNameTheLineAndValue(t *testing.T) {
	for text, expected := range map[string]string{
		"<html>":                              `playlist line 1: expected #EXTM3U, found "<html>"`,
		"#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:-1\n": `playlist line 2: expected an unsigned integer, found "-1"`,
		"#EXTM3U\n\n#EXTINF:NaN,\n":           `playlist line 3: expected a duration of 0 to 86400 seconds, found "NaN"`,
		"#EXTM3U\n#EXT-X-PART:URI=\"a\n":      `playlist line 2: malformed attribute list "URI=\"a"`,
		"#EXTM3U\n":                           `playlist line 1: EXT-X-TARGETDURATION is missing or 0`,
	} {
		_, err := hls.ParseMediaPlaylist([]byte(text))
		assert.EqualError(t, err, expected)
	}
}

func FuzzParseMediaPlaylist(f *testing.F) {
	log := mediatest.NewLog(1, 100)
	log.AppendParts(7)
	log.AppendGap()
	f.Add(hls.BuildMediaPlaylist(log.Records, "240p").Render())
	f.Fuzz(func(t *testing.T, text []byte) {
		parsed, err := hls.ParseMediaPlaylist(text)
		require.NotEqual(t, parsed == nil, err == nil)
	})
}

// FuzzParseResource checks that each resource has exactly one name.
func FuzzParseResource(f *testing.F) {
	for _, name := range []string{
		"index.m3u8", "240p.m3u8", "00000000000000ab/240p/100.4.m4s", "00000000000000ab/240p/100.m4s",
		"00000000000000ab/240p/init-0000000000000001.mp4", "00000000000000ab/240p/gap-100.m4s", "00000000000000ab/240p/gap-100.4.m4s",
	} {
		_, isValid := hls.ParseResource(name)
		require.True(f, isValid, name)
		f.Add(name)
		f.Add(strings.NewReplacer("100", "0100", "ab", "AB", "240p", "").Replace(name))
	}
	f.Fuzz(func(t *testing.T, name string) {
		if resource, isValid := hls.ParseResource(name); isValid {
			require.Equal(t, name, resource.String())
		}
	})
}

func TestAddedRungNamesOnlyInitSectionsThatExist(t *testing.T) {
	log := mediatest.NewLog(1, 100)
	log.AppendParts(12)
	for _, record := range log.Records[:10] {
		record.Ladder, record.InitID = record.Ladder[:1], 2
	}
	segments := hls.BuildMediaPlaylist(log.Records, "480p").Segments
	require.True(t, segments[0].IsGap)
	assert.Equal(t, segments[2].MapURI, segments[0].MapURI)
	assert.Equal(t, segments[2].MapURI, segments[1].MapURI)
	parsed, err := hls.ParseMediaPlaylist(hls.BuildMediaPlaylist(log.Records, "480p").Render())
	require.NoError(t, err)
	for index, expectedID := range []uint64{2, 2, 0} {
		assert.Equal(t, expectedID, parsed.Segments[index].OtherInitID)
	}
}

// requireConsistentDelta checks that a delta update alone yields a suffix of the playlist that covers the skip boundary.
func requireConsistentDelta(t *rapid.T, full *hls.MediaPlaylist) {
	require.NoError(t, new(playlist.Media).Unmarshal(full.RenderDelta()))
	delta, err := hls.ParseMediaPlaylist(full.RenderDelta())
	require.NoError(t, err)
	expected := *full
	expected.Segments, expected.SkippedCount = full.Segments[delta.SkippedCount:], delta.SkippedCount
	require.Equal(t, &expected, delta)
	if last := full.Segments[len(full.Segments)-1]; delta.SkippedCount > 0 {
		require.GreaterOrEqual(t, last.Date.Add(last.Duration).Sub(delta.Segments[0].Date), 6*time.Second)
	}
}

func TestDeltaUpdateSkipsHalfOfTheWindowUntilTheEnd(t *testing.T) {
	log := mediatest.NewLog(1, 100)
	log.AppendParts(82)
	assert.Contains(t, string(hls.BuildMediaPlaylist(log.Records, "240p").RenderDelta()), "#EXT-X-SKIP:SKIPPED-SEGMENTS=6\n#EXT-X-MAP:")
	log.AppendEnd()
	ended := hls.BuildMediaPlaylist(log.Records, "240p")
	assert.Equal(t, ended.Render(), ended.RenderDelta())
}

func TestSegmentsAreDeclaredIndependentOnlyIfAllAre(t *testing.T) {
	log := mediatest.NewLog(1, 100)
	log.AppendParts(6).Parts[0].IsIndependent = false
	assert.False(t, hls.BuildCompactMediaPlaylist(log.Records, "240p").HasIndependentSegments)
	assert.True(t, hls.BuildCompactMediaPlaylist(log.Records, "480p").HasIndependentSegments)
	assert.False(t, hls.BuildMediaPlaylist(log.Records, "480p").HasIndependentSegments, "a stock player's playlist could not keep the tag")
}

func TestCueIsListedWhileItOverlapsTheWindow(t *testing.T) {
	cues := []media.Cue{
		{ID: "long", Revision: 1, StartDate: mediatest.StartDate, Duration: time.Minute},
		{ID: "just ended", Revision: 1, StartDate: mediatest.StartDate, Duration: 19 * time.Second},
		{ID: "short", Revision: 1, StartDate: mediatest.StartDate, Duration: 17 * time.Second},
	}
	log := mediatest.NewLog(1, 100)
	log.AppendParts(150).Cues = cues
	assert.Equal(t, cues[:2], hls.BuildMediaPlaylist(log.Records, "240p").Cues)
}
