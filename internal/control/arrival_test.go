package control

import (
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRequestThatHasWaitedInItsSocketHasItsTrueArrival(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the time of a socket's newest data")
	}
	t.Parallel()
	latestTimes := make(chan time.Time, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, latestTime := new(API).boundArrival(request)
		latestTimes <- latestTime
	}))
	defer server.Close()
	server.Config.ConnContext = AttachSocket
	socket, err := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	time.Sleep(100 * time.Millisecond)
	sendTime := time.Now()
	_, err = socket.Write([]byte("GET / HTTP/1.1\r\nHost: control\r\n\r\n"))
	require.NoError(t, err)
	time.Sleep(time.Second)
	resumeTime := time.Now()
	server.Start()
	assert.WithinRange(t, <-latestTimes, sendTime.Add(-maxKernelTick), resumeTime)
}

func TestStallWidensTheArrivalOfTheRequestsThatItMayHaveHeldBack(t *testing.T) {
	startTime := time.Unix(1_800_000_000, 0)
	convertTime := func(milliseconds int) time.Time { return startTime.Add(time.Duration(milliseconds) * time.Millisecond) }
	for name, test := range map[string]struct {
		stallEnd, seen, now int
		isKernelTime        bool
		expected            int
	}{
		"the handler precedes the detector":    {0, 2000, 2000, false, 0},
		"the handler follows the detector":     {2000, 2050, 2050, false, 0},
		"a short stall":                        {100, 105, 105, false, 0},
		"long after the stall":                 {2000, 2500, 2500, false, 2500},
		"the kernel has run":                   {2000, 700, 2005, true, 700},
		"the kernel may have stalled":          {2000, 2005, 2005, true, 0},
		"a short stall with the kernel's time": {100, 105, 105, true, 105},
	} {
		var history stallHistory
		history.addCheck(startTime)
		for checkTime := test.stallEnd; checkTime > 0 && checkTime <= test.now; checkTime += 10 {
			history.addCheck(convertTime(checkTime))
		}
		assert.Equal(t, convertTime(test.expected), history.findStart(convertTime(test.seen), convertTime(test.now), test.isKernelTime), name)
	}
}
