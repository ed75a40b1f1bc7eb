package httpserver

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLoopServerRequestsShortTimeSlices(t *testing.T) {
	before, err := unix.SchedGetAttr(0, 0)
	if err != nil || before.Runtime == 0 || before.Policy != unix.SCHED_NORMAL {
		t.Skip("the kernel reports no time slice for this thread")
	}
	var after *unix.SchedAttr
	startServer(t, true, Options{}).run(func() { after, err = unix.SchedGetAttr(0, 0) })
	require.NoError(t, err)
	require.EqualValues(t, timeSlice, after.Runtime)
	require.Equal(t, before.Nice, after.Nice)
}
