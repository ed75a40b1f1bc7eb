package rtmp

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/stretchr/testify/require"
)

func encodeAnswers(t testing.TB, answers ...message.Message) []byte {
	var buffer bytes.Buffer
	counter := bytecounter.NewWriter(&buffer)
	writer := message.NewWriter(counter, counter, false)
	for _, answer := range answers {
		require.NoError(t, writer.Write(answer))
	}
	return buffer.Bytes()
}

// publishToAnswers returns what a publisher sends to a server whose handshake is followed by answers.
func publishToAnswers(answers []byte) (publisher *Publisher, sent *bytes.Buffer, err error) {
	const version, handshakeSize = 3, 2 * 1536
	sent = new(bytes.Buffer)
	publisher, err = Publish(struct {
		io.Reader
		io.Writer
	}{bytes.NewReader(slices.Concat([]byte{version}, make([]byte, handshakeSize), answers)), sent}, "rtmp://a/app", "app", "SECRET")
	return publisher, sent, err
}

func encodeAcceptance(t testing.TB, further ...message.Message) []byte {
	return encodeAnswers(t, append([]message.Message{
		buildCommand("_result", 1, nil, amf0.Object{}), buildCommand("_error", 2, nil, buildStatus("error", "NetConnection.Call.Failed", "")), buildCommand("_result", 4, nil, 3.0),
		buildCommand("onStatus", 0, nil, buildStatus("status", "NetStream.Publish.Start", "")),
	}, further...)...)
}

func TestPublisherUsesTheServersStreamAndAnswersPings(t *testing.T) {
	publisher, sent, err := publishToAnswers(encodeAcceptance(t,
		&message.UserControlPingRequest{ServerTime: 0x01020304}, buildCommand("onStatus", 0, nil, buildStatus("error", "NetStream.SECRET-1", "SECRET"))))
	require.NoError(t, err)
	require.Contains(t, sent.String(), "\x14\x03\x00\x00\x00\x02\x00\x07publish")
	require.EqualError(t, publisher.ReadUntilFailure(), "the RTMP server answered with an error")
	require.True(t, bytes.HasSuffix(sent.Bytes(), []byte{0, 7, 1, 2, 3, 4}))
}

func FuzzPublish(f *testing.F) {
	f.Add(encodeAcceptance(f, &message.UserControlPingRequest{}))
	f.Fuzz(func(t *testing.T, answers []byte) {
		if publisher, _, err := publishToAnswers(answers); err == nil {
			require.Error(t, publisher.ReadUntilFailure())
		}
	})
}
