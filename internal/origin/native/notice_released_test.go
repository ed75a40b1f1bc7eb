package native

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/transport/wire"
)

// A released encoder fails on an unknown message, and takes an unknown reason as final.
func TestReleasedEncoderGetsNoNoticeAndRetriesASuspension(t *testing.T) {
	originSocket, encoderSocket := net.Pipe()
	origin, encoder := &EncoderConn{conn: wire.NewConn(originSocket, originOptions)}, wire.NewConn(encoderSocket, wire.Options{})
	defer origin.conn.Close()
	defer encoder.Close()
	origin.AnnounceQueueDelay(time.Second)
	origin.Postpone(time.Second)
	origin.Refuse(NewRefusal(ReasonSuspended, "no CPU time"))
	message, err := encoder.Receive()
	require.NoError(t, err)
	require.Equal(t, typeRefusal, message.Type)
	require.Equal(t, NewRefusal(ReasonPending, "no CPU time"), unmarshalRefusal(message.Body))
}

func FuzzNotice(f *testing.F) {
	f.Add(notice{silenceTimeout: time.Hour, isPostponed: true}.marshal())
	f.Fuzz(func(t *testing.T, body []byte) {
		if decoded, err := unmarshalNotice(body); err == nil {
			require.LessOrEqual(t, decoded.silenceTimeout, maxSilenceTimeout)
		}
	})
}
