package native_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
	"vaselka/internal/origin/native"
	"vaselka/internal/transport/memnet"
)

// buildStream returns the 480p rung as a fragmented MP4 stream.
func buildStream(t *testing.T, fragmentCount, framesPerFragment int) []byte {
	const rungIndex = 2
	stream, err := fmp4.BuildInitSection(&session.Format().Video[rungIndex], nil)
	require.NoError(t, err)
	for number := range fragmentCount {
		var fragment fmp4.Fragment
		for index := range framesPerFragment {
			fragment.Video = append(fragment.Video, session.BuildFrame(rungIndex, number*framesPerFragment+index))
		}
		pieces, _ := fragment.AppendSlices([][]byte{stream})
		stream = slices.Concat(pieces...)
	}
	return stream
}

// sendRequest returns the status code and the body of the response, or the error.
func sendRequest(method, url string, body []byte) string {
	request, err := http.NewRequest(method, url, bytes.NewReader(body))
	if err != nil {
		return err.Error()
	}
	client := new(http.Client)
	memnet.AttachHTTPClient(client)
	defer client.CloseIdleConnections()
	response, err := client.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return strings.TrimSpace(fmt.Sprintf("%d %s", response.StatusCode, text))
}

func TestHTTPAdapterProbesAndPublishes(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		origin, stream := startOrigin(t), buildStream(t, 8, 6)
		responses := make(chan string)
		go func() {
			responses <- sendRequest(http.MethodPut, "http://"+origin.address+"/live/shop/"+streamKey, stream)
		}()

		conn := origin.accept(native.Acceptance{})
		require.Equal(t, "shop", conn.Hello.Channel)
		require.Equal(t, time.Second, conn.Hello.Format.KeyframeInterval)
		rung, expected := conn.Hello.Format.Video[0].Rung, session.Format().Video[2].Rung
		require.InEpsilon(t, expected.Bitrate, rung.Bitrate, 0.2)
		rung.Bitrate = expected.Bitrate
		require.Equal(t, expected, rung)

		var frames []media.Frame
		for input := receiveInput(t, conn); !input.IsFinish; input = receiveInput(t, conn) {
			frames = append(frames, input.Frames...)
		}
		require.Len(t, frames, 48)
		require.Equal(t, session.BuildFrame(2, 47).Data, frames[47].Data)
		conn.ConfirmFinish()
		require.Equal(t, "204", receive(t, responses))
	})
}

func TestHTTPAdapterRefusals(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		url := "http://" + startOrigin(t).address + "/shop/"
		stream := buildStream(t, 1, 6)
		for _, test := range []struct {
			method, key string
			body        []byte
			expected    string
		}{
			{http.MethodGet, streamKey, nil, `400 invalid_input: method is "GET"`},
			{http.MethodPut, "wrong", stream, "403 unauthorized: wrong stream key"},
			{http.MethodPut, "", stream, "403 unauthorized: wrong stream key"},
			{http.MethodPut, streamKey, bytes.ReplaceAll(stream, []byte("avc1"), []byte("av01")), `400 invalid_input: codec "AV1"`},
			{http.MethodPut, streamKey, buildStream(t, 1, 60), "fragment lasts 2s"},
			{http.MethodPut, streamKey, stream, "ended before"},
			{http.MethodPut, streamKey, []byte("FLV\x01\x05\x00\x00\x00\x09"), "fragmented MP4"},
		} {
			require.Contains(t, sendRequest(test.method, url+test.key, test.body), test.expected)
		}
	})
}
