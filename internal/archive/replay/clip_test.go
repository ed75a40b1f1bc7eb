package replay

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	"vaselka/internal/media/fmp4"
	"vaselka/internal/transport/httpserver"
)

var serverKinds = []string{httpserver.DefaultKind(), httpserver.KindStandard}

// describePictures returns "{milliseconds} {data}" for each picture of a file. Parameter sets are replaced by the names in formats.
func describePictures(t *testing.T, file string, formats map[string]media.Format) (pictures []string) {
	fragments, err := fmp4.ReadFragments(nil, []byte(file))
	require.NoError(t, err)
	for _, fragment := range fragments {
		for _, frame := range fragment.Video {
			text := string(frame.Data)
			for name, format := range formats {
				text = strings.Replace(text, string(fmp4.ReadParameterSets(format)), name+" ", 1)
			}
			if index := strings.IndexByte(text, 0); index >= 0 {
				text = text[:index] + "gray"
			}
			pictures = append(pictures, fmt.Sprint(frame.DecodeTime*1000/media.Timescale, " ", text))
		}
	}
	return pictures
}

func TestClipHasEachPictureOnceOnOneTimeLine(t *testing.T) {
	f := startFixture(t, "", newVariedLog(t))
	formats := map[string]media.Format{"first": avc.BuildPlaceholderFormat(firstLadder[1:]), "second": avc.BuildPlaceholderFormat(secondLadder)}
	assert.Equal(t, []string{"0 72p/100.0", "500 72p/100.1"}, describePictures(t, f.fetchBody("clip.mp4?rung=72p&end_date="+formatOffsetDate(1)), formats))

	received := f.fetchRange("clip.mp4?start_date="+formatOffsetDate(2.2)+"&end_date="+formatOffsetDate(6.1), "")
	assert.Equal(t, "2027-01-07T12:00:02Z", received.header.Get("Vaselka-Start-Date"))
	assert.Equal(t, []string{
		"0 first 144p/102.0", "500 144p/102.1",
		"1000 first gray", "1100 gray", "1200 gray", "1300 gray", "1400 gray", "1500 gray", "1600 gray", "1700 gray", "1800 gray", "1900 gray",
		"2000 first 144p/104.0", "2500 144p/104.1", "3000 first 144p/105.0", "3500 144p/105.1", "4000 second 96p/1106.0", "4500 96p/1106.1",
	}, describePictures(t, received.body, formats))
}

func TestClipRefusesFormatsThatOneFileCannotHold(t *testing.T) {
	log := newVariedLog(t)
	format := avc.BuildPlaceholderFormat(secondLadder)
	format.AudioConfig = []byte{0x12, 0x10}
	log.setFormat(format)
	log.appendSegments(1, true)
	log.appendEnd()
	f := startFixture(t, "", log)
	received := f.fetchRange("clip.mp4", "")
	assert.Equal(t, http.StatusConflict, received.status)
	assert.Contains(t, received.body, "changes at 2027-01-07T12:00:09Z")
	f.fetchBody("clip.mp4?end_date=2027-01-07T12:00:09Z")
	f.fetchBody("clip.mp4?start_date=2027-01-07T12:00:09Z")
	assert.Contains(t, f.fetchRange("clip.mp4?start_date="+formatOffsetDate(3)+"&end_date="+formatOffsetDate(4), "").body, "only a gap")
}

func TestClipRangesAreSlicesOfTheFile(t *testing.T) {
	for _, serverKind := range serverKinds {
		log := newVariedLog(t)
		log.appendSegments(3, false)
		log.appendSegments(20, true)
		log.appendEnd()
		f := startFixture(t, serverKind, log)
		whole, random := f.fetchBody("clip.mp4"), rand.New(rand.NewPCG(1, 2))
		for range 40 {
			start := random.IntN(len(whole))
			end := start + random.IntN(min(len(whole)-start, 2000))
			received := f.fetchRange("clip.mp4", fmt.Sprintf("bytes=%d-%d", start, end))
			require.Equal(t, fmt.Sprintf("bytes %d-%d/%d", start, end, len(whole)), received.header.Get("Content-Range"))
			require.Equal(t, whole[start:end+1], received.body)
		}
		assert.Equal(t, whole[:2], f.fetchRange("clip.mp4", "bytes=0-1").body)
		assert.Equal(t, whole[len(whole)-9:], f.fetchRange("clip.mp4", "bytes=-9").body)
		assert.Equal(t, http.StatusRequestedRangeNotSatisfiable, f.fetchRange("clip.mp4", fmt.Sprintf("bytes=%d-", len(whole))).status)
		response := f.sendRequest(http.MethodHead, "clip.mp4", "")
		require.NoError(t, response.Body.Close())
		assert.EqualValues(t, len(whole), response.ContentLength)
	}
}

func TestLongClipHasABoundedIndex(t *testing.T) {
	log := newTestLog(t)
	log.appendSegments(maxCheckpointCount+10, true)
	log.appendEnd()
	f := startFixture(t, "", log)
	head := f.fetchRange("clip.mp4", "bytes=0-200000").body
	assert.InDelta(t, 12*(maxCheckpointCount+10)/2, strings.Index(head, "moof")-strings.Index(head, "sidx"), 40)
	assert.Contains(t, f.fetchRange("clip.mp4", "bytes=-100").body, fmt.Sprintf("144p/%d.1", 100+maxCheckpointCount+9))
}

func newLargeLog(t *testing.T) *testLog {
	log := newTestLog(t)
	log.paddingSize = 128 << 10
	log.appendSegments(120, true)
	log.appendEnd()
	return log
}

func TestClipIsReadAtItsClientsPaceAndEndsWithItsAccess(t *testing.T) {
	for _, serverKind := range serverKinds {
		f := startFixture(t, serverKind, newLargeLog(t))
		response := f.sendRequest(http.MethodGet, "clip.mp4", "")
		time.Sleep(time.Second)
		assert.Less(t, f.store.mediaReadCount.Load(), int64(40), "segments read for a client that reads nothing")
		f.refusal.Store(frontend.NewError(http.StatusForbidden, "private"))
		size, err := io.Copy(io.Discard, response.Body)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		assert.Less(t, size, response.ContentLength/3)
		require.NoError(t, response.Body.Close())
		assert.Equal(t, http.StatusForbidden, f.fetchRange("72p/0.m4s", "").status, "the access is checked again after the load")
	}
}

func TestFailedStoreGivesRetryLaterOrAnAbortedFile(t *testing.T) {
	f := startFixture(t, "", newLargeLog(t))
	f.service.storeOutageTimeout = 0
	response := f.sendRequest(http.MethodGet, "clip.mp4", "")
	defer response.Body.Close()
	f.store.isFailing.Store(true)
	_, err := io.Copy(io.Discard, response.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	for _, name := range []string{"72p/9.m4s", "clip.mp4?rung=72p"} {
		received := f.fetchRange(name, "")
		assert.Equal(t, http.StatusServiceUnavailable, received.status)
		assert.NotContains(t, received.body, "secret-bucket")
	}
	f.store.isFailing.Store(false)
	assert.Contains(t, f.fetchBody("72p/9.m4s")[:400], "72p/109.0", "an error is not cached")
}

func TestClipWaitsForTheRecordingToReachItsEnd(t *testing.T) {
	log := newTestLog(t)
	log.appendSegments(2, true)
	f := startFixture(t, "", log)
	f.fetchBody("72p.m3u8")
	log.appendSegments(2, true)
	f.writeLog(log)
	assert.Len(t, describePictures(t, f.fetchBody("clip.mp4?end_date="+formatOffsetDate(4)), nil), 8)
}

func TestOnlySmallClipsEnterTheCache(t *testing.T) {
	log := newTestLog(t)
	log.paddingSize = 128 << 10
	log.appendSegments(40, true)
	log.appendEnd()
	f := startFixture(t, "", log)
	smallClipName := "clip.mp4?end_date=" + formatOffsetDate(2)
	smallClip := f.fetchBody(smallClipName)
	require.Greater(t, len(f.fetchBody("clip.mp4")), f.service.responses.maxSize)
	readCount := f.store.mediaReadCount.Load()
	assert.Len(t, f.fetchBody(smallClipName), len(smallClip))
	assert.Equal(t, readCount, f.store.mediaReadCount.Load(), "the large clip has evicted the small one's segments")
}
