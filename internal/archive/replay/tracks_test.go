package replay

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/archive/archivetest"
	"vaselka/internal/media/fmp4"
)

// fetchVariant returns the name of the first media playlist that a router lists for userAgent, and the multivariant playlist.
func (f *fixture) fetchVariant(userAgent string) (name, multivariant string) {
	multivariant = string(f.route("latest/index.m3u8", "", userAgent).Body()[0])
	return regexp.MustCompile(`72p\.m3u8.*`).FindString(multivariant), multivariant
}

// listMediaNames returns the URIs of a playlist's init sections and segments, in order.
func listMediaNames(playlist string) []string {
	return regexp.MustCompile(`72p/[^"\n]+`).FindAllString(playlist, -1)
}

func TestPlaylistKeepsItsAudioTrack(t *testing.T) {
	for _, hasAudio := range [][]bool{{false, true, false}, {true, false, true}} {
		log := newIntermittentAudioLog(t, hasAudio...)
		log.appendEnd()
		f := startFixture(t, "", log)
		for _, userAgent := range []string{"Mozilla/5.0", "Lavf/59.27.100"} {
			name, multivariant := f.fetchVariant(userAgent)
			assert.Contains(t, multivariant, `CODECS="avc1.42c033,mp4a.40.2"`)
			assert.NotContains(t, multivariant, `CODECS="avc1.42c033"`)
			file := ""
			for _, mediaName := range listMediaNames(f.fetchBody(name)) {
				body := f.fetchBody(mediaName)
				if file += body; strings.Contains(mediaName, "init-") {
					format, err := fmp4.ReadFormat([]byte(body))
					require.NoError(t, err)
					assert.Equal(t, []byte{0x11, 0x88}, format.AudioConfig, mediaName)
				}
			}
			assertContinuousAudio(t, file, 3)
			assert.Len(t, describePictures(t, file, nil), 6)
		}
	}
}

func TestOnlyAGrowingPlaylistWithoutAudioGetsSilence(t *testing.T) {
	log := newIntermittentAudioLog(t, false, false)
	f := startFixture(t, "", log)
	name, multivariant := f.fetchVariant("")
	assert.Contains(t, multivariant, "mp4a.40.2")
	assert.Equal(t, []string{"72p/silence-1190-init-0.mp4", "72p/silence-1190-0.m4s", "72p/silence-1190-1.m4s"}, listMediaNames(f.fetchBody(name)))
	log.appendEnd()
	f.writeLog(log)
	f.service.states.expireEntry(testID, 0)
	name, multivariant = f.fetchVariant("")
	assert.NotContains(t, multivariant, "mp4a")
	assert.NotContains(t, f.fetchBody(name), "silence")

	assert.Contains(t, f.fetchRange("72p.m3u8?silence=zz", "").body, `silence is "zz"`)
	for _, name := range []string{"72p/silence--0.m4s", "72p/silence-11B0-0.m4s", "72p/silence-ffff-0.m4s"} {
		assert.Equal(t, http.StatusNotFound, f.fetchRange(name, "").status, name)
	}
}

func TestPlaylistGrowsWhileTheHostIsAway(t *testing.T) {
	log := newTestLog(t)
	log.appendSegments(2, true)
	log.appendGap()
	f := startFixture(t, "", log)
	name, _ := f.fetchVariant("")
	assert.True(t, strings.HasSuffix(f.fetchBody(name), "#EXT-X-GAP\n#EXTINF:1,\n72p/gap-2.m4s\n"))
	browserName, _ := f.fetchVariant("Mozilla/5.0")
	growing := f.fetchBody(browserName)
	assert.True(t, strings.HasSuffix(growing, "72p/1.m4s\n#EXTINF:1,\n72p/gap-2.m4s\n"), growing)

	log.appendEnd()
	f.writeLog(log)
	f.service.states.expireEntry(testID, 0)
	assert.Equal(t, listMediaNames(growing), listMediaNames(f.fetchBody(browserName)), "no listed segment is removed")
	laterName, _ := f.fetchVariant("Mozilla/5.0")
	assert.True(t, strings.HasSuffix(f.fetchBody(laterName), "72p/1.m4s\n#EXT-X-ENDLIST\n"))
}

func TestFilledGapAndLengthenedSegmentKeepTheirURIs(t *testing.T) {
	log := newTestLog(t)
	log.startCaption("Linen", time.Second)
	log.appendSegments(4, true)
	all := archivetest.SplitIntoSegments(log.records)
	shortened := slices.Clone(all[:2])
	shortened[1].Records = shortened[1].Records[:1]
	before, after := startFixtureWithBatches(t, shortened, all[3:]), startFixtureWithBatches(t, shortened, all[3:], all[1:3])
	names := listMediaNames(before.fetchBody("72p.m3u8?play_gaps=1"))
	require.Equal(t, []string{"72p/init-0.mp4", "72p/0.m4s", "72p/current-1.m4s", "72p/current-2.m4s", "72p/3.m4s"}, names)
	require.Equal(t, names, listMediaNames(after.fetchBody("72p.m3u8?play_gaps=1")))
	require.NotContains(t, after.fetchBody("72p.m3u8?play_gaps=1"), "#EXT-X-GAP")
	require.Equal(t, before.fetchBody("72p/1-45000.m4s"), before.fetchBody(names[2]))
	require.Equal(t, before.fetchBody(listMediaNames(before.fetchBody("72p.m3u8"))[3]), before.fetchBody(names[3]))
	require.Equal(t, after.fetchBody("72p/1.m4s"), after.fetchBody(names[2]))
	require.Equal(t, after.fetchBody("72p/2.m4s"), after.fetchBody(names[3]))
	for _, f := range []*fixture{before, after} {
		require.Contains(t, f.fetchBody("captions.m3u8?play_gaps=1"), "captions/current-1.vtt")
		require.Contains(t, f.fetchBody("captions/current-1.vtt"), "Linen")
	}
	for _, name := range []string{"72p/current-1-45000.m4s", "72p/current-1.vtt", "captions/current-1.m4s", "999p/current-1.m4s"} {
		require.Equal(t, http.StatusNotFound, after.fetchRange(name, "").status, name)
	}
}

func TestListedURIKeepsItsBytesAfterARepair(t *testing.T) {
	log := newTestLog(t)
	log.startCaption("Linen", time.Second)
	log.appendSegments(4, true)
	log.records[6].EndsSegment = true
	log.records = log.records[:7]
	log.next.Index, log.next.Position = 7, log.records[6].NextPosition()
	log.startTimeline()
	log.appendSegments(2, true)
	log.appendEnd()
	all := archivetest.SplitIntoSegments(log.records)
	shortened := slices.Clone(all[:2])
	shortened[1].Records = shortened[1].Records[:1]
	before, after := startFixtureWithBatches(t, shortened, all[4:]), startFixtureWithBatches(t, shortened, all[4:], all[1:4])
	for _, playlistName := range []string{"72p.m3u8", "72p.m3u8?in_band=1", "144p.m3u8", "captions.m3u8"} {
		listNames := func(f *fixture) []string {
			return regexp.MustCompile(`(?m)^\w+/.+`).FindAllString(f.fetchBody(playlistName), -1)
		}
		require.NotSubset(t, listNames(after), listNames(before))
		for _, name := range listNames(before) {
			if body := after.fetchBody(name); strings.Contains(name, "gap-") {
				require.Equal(t, strings.Count(before.fetchBody(name), "moof"), strings.Count(body, "moof"), name)
			} else if strings.HasSuffix(name, ".m4s") || name == "captions/1-45000.vtt" {
				require.Equal(t, before.fetchBody(name), body, name)
			}
		}
	}
	for _, name := range []string{"72p/1-44999.m4s", "72p/0-45000.m4s", "72p/gap-0-45000.m4s", "72p/gap-2--1.m4s", "72p/gap-2-180001.m4s"} {
		require.Equal(t, http.StatusNotFound, after.fetchRange(name, "").status, name)
	}
}

func TestGrowingReplayKeepsItsURIsOutsideBrowsers(t *testing.T) {
	log := newTestLog(t)
	log.appendSegments(4, true)
	all := archivetest.SplitIntoSegments(log.records)
	shortened := slices.Clone(all[:1])
	shortened[0].Records = shortened[0].Records[:1]
	before, after := startFixtureWithBatches(t, shortened, all[2:]), startFixtureWithBatches(t, shortened, all[2:], all[:2])
	for playlistName, prefix := range map[string]string{"72p.m3u8": "72p/", "72p.m3u8?keep_numbers=1": "72p/", "72p.m3u8?in_band=1&keep_numbers=1": "72p/in-band-"} {
		names := listMediaNames(before.fetchBody(playlistName))
		require.Equal(t, names, listMediaNames(after.fetchBody(playlistName)))
		require.Equal(t, before.fetchBody(prefix+"0-45000.m4s"), before.fetchBody(names[1]))
		require.Equal(t, after.fetchBody(prefix+"0.m4s"), after.fetchBody(names[1]))
		require.Equal(t, after.fetchBody(prefix+"1.m4s"), after.fetchBody(names[2]))
		require.Equal(t, before.fetchBody(prefix+"gap-1.m4s"), before.fetchBody(names[2]))
	}
	require.Equal(t, http.StatusNotFound, after.fetchRange("72p/in-band-current-0-45000.m4s", "").status)
}

// listDependentNames returns the URIs of the playlist's segments that start without a keyframe.
func (f *fixture) listDependentNames(playlistName string) (dependent []string) {
	names := listMediaNames(f.fetchBody(playlistName))
	for _, name := range names[1:] {
		fragments, err := fmp4.ReadFragments([]byte(f.fetchBody(names[0])), []byte(f.fetchBody(name)))
		require.NoError(f, err)
		if !fragments[0].Video[0].IsKeyframe {
			dependent = append(dependent, name)
		}
	}
	return dependent
}

func TestKnownIssueReplaySegmentStartsWithoutAKeyframe(t *testing.T) {
	log := newTestLog(t)
	log.appendSegments(1, true)
	log.appendSegments(7, false)
	log.appendEnd()
	require.Len(t, startFixture(t, "", log).listDependentNames("72p.m3u8"), 7, "if every listed segment starts with a keyframe, make this test assert that")
	t.Skip("expected failure of MEDIA-604: hls.js and Shaka show no new picture from a seek into these segments until the next keyframe")
}
