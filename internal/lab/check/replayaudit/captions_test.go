package replayaudit

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/check/m3u8"
)

func TestOnlyFinalGapsBelowACaptionAreNotAudited(t *testing.T) {
	segments := []m3u8.Segment{
		{URI: "72p/0.m4s"}, {URI: "72p/gap-1.m4s"}, {URI: "72p/2.m4s"}, {URI: "72p/gap-3.m4s", IsGap: true},
		{URI: "72p/gap-4.m4s"}, {URI: "72p/gap-5.m4s"}, {URI: "72p/gap-6.m4s"}, {URI: "72p/gap-7.m4s"},
	}
	for index := range segments {
		segments[index].Sequence, segments[index].Duration = uint64(index), time.Second
	}
	for name, test := range map[string]struct {
		caption       *finalCaption
		expectedCount int
	}{
		"a caption in the last gaps":         {&finalCaption{5, 7, 0, 2 * time.Second}, 4},
		"a caption from a marked gap":        {&finalCaption{3, 7, 0, 4 * time.Second}, 4},
		"no caption":                         {nil, 8},
		"gaps after the last WebVTT segment": {&finalCaption{4, 5, 0, 4 * time.Second}, 8},
		"gaps after the caption's end":       {&finalCaption{4, 7, 0, time.Second}, 8},
		"a caption that starts in media":     {&finalCaption{2, 7, 0, 6 * time.Second}, 8},
	} {
		assert.Equal(t, segments[:test.expectedCount], trimCaptionBackground(segments, test.caption), name)
	}
	assert.Equal(t, segments[:3], trimCaptionBackground(segments[:3], &finalCaption{2, 2, 0, time.Second}))
}

func TestFinalCaptionIsTheLastOneToStart(t *testing.T) {
	const earlier, later = "00:59:58.000 --> 01:00:03.000\nLinen\n\n", "00:59:59.080 --> 01:00:00.090\nGoodbye\n\n"
	files := map[string]string{
		"/index.m3u8":    "#EXTM3U\n#EXT-X-MEDIA:TYPE=SUBTITLES,URI=\"captions.m3u8\"\n#EXT-X-STREAM-INF:BANDWIDTH=1\n72p.m3u8\n",
		"/captions.m3u8": "#EXTM3U\n#EXTINF:1,\n0.vtt\n#EXTINF:1,\n1.vtt\n#EXTINF:1,\n2.vtt\n#EXT-X-ENDLIST\n",
		"/0.vtt":         earlier, "/1.vtt": later + earlier, "/2.vtt": later + earlier,
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = fmt.Fprint(writer, files[request.URL.Path])
	}))
	defer server.Close()
	texts, final, err := fetchCaptions(t.Context(), server.URL+"/")
	require.NoError(t, err)
	assert.Equal(t, []string{"Linen", "Goodbye"}, texts)
	assert.Equal(t, &finalCaption{1, 2, time.Hour - 920*time.Millisecond, time.Hour + 90*time.Millisecond}, final)
}
