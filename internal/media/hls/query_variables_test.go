package hls

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryURIRepeatsTheQueryParameters(t *testing.T) {
	require.Equal(t, `#EXTM3U
#EXT-X-VERSION:11
#EXT-X-DEFINE:QUERYPARAM="A"
#EXT-X-DEFINE:QUERYPARAM="B"
#EXT-X-PART-INF:PART-TARGET=0.2
#EXT-X-MAP:URI="init.mp4?A={$A}&B={$B}"
#EXT-X-PART:DURATION=0.2,URI="1.0.m4s?A={$A}&B={$B}",INDEPENDENT=YES
1.m4s?A={$A}&B={$B}
#EXT-X-DATERANGE:ID="deal",X-URI="text"
#EXT-X-PRELOAD-HINT:TYPE=PART,URI="2.0.m4s?A={$A}&B={$B}"
#EXT-X-RENDITION-REPORT:URI="240p.m3u8?stream=1&A={$A}&B={$B}",LAST-MSN=1
`, string(PassOnQueryParameters(`#EXTM3U
#EXT-X-VERSION:6
#EXT-X-PART-INF:PART-TARGET=0.2
#EXT-X-MAP:URI="init.mp4"
#EXT-X-PART:DURATION=0.2,URI="1.0.m4s",INDEPENDENT=YES
1.m4s
#EXT-X-DATERANGE:ID="deal",X-URI="text"
#EXT-X-PRELOAD-HINT:TYPE=PART,URI="2.0.m4s"
#EXT-X-RENDITION-REPORT:URI="240p.m3u8?stream=1",LAST-MSN=1
`, []string{"A", "B"})))
}
