package control

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

// A request can wait in its socket while the process is paused or lacks CPU time, so its handler's start is only an upper bound on
// its arrival. See journal/order-of-updates.md.

const (
	// maxKernelTick is the resolution of the kernel's time of a socket's newest data.
	maxKernelTick = 10 * time.Millisecond
	// A stall is an interval of over minStallDuration in which a timer of stallCheckInterval has not run.
	stallCheckInterval = 10 * time.Millisecond
	minStallDuration   = 3 * stallCheckInterval
	// minMachineStallDuration is the shortest stall that is suspected of having included the kernel.
	minMachineStallDuration = 250 * time.Millisecond
	// maxDrainDuration bounds the time after a stall in which the handlers of its requests start.
	maxDrainDuration = 250 * time.Millisecond
)

type socketKey struct{}

// AttachSocket is an http.Server's ConnContext. It lets the API ask the kernel when a request has arrived.
func AttachSocket(ctx context.Context, socket net.Conn) context.Context {
	for {
		wrapper, isWrapper := socket.(interface{ NetConn() net.Conn })
		if !isWrapper {
			return context.WithValue(ctx, socketKey{}, socket)
		}
		socket = wrapper.NetConn()
	}
}

// boundArrival returns the earliest and the latest time at which a request whose body has been read can have arrived.
func (a *API) boundArrival(request *http.Request) (earliestTime, latestTime time.Time) {
	socket, _ := request.Context().Value(socketKey{}).(net.Conn)
	age, isMeasured := measureReceiveAge(socket)
	now := time.Now()
	latestTime = now.Add(-max(age-maxKernelTick, 0))
	// With HTTP/2, the socket's newest data may be that of a later request.
	return a.stalls.findStart(latestTime, now, isMeasured && request.ProtoMajor == 1), latestTime
}

// stallHistory holds the process's recent stalls. It is empty without RunStallDetector.
type stallHistory struct {
	mutex     sync.Mutex
	checkTime time.Time
	stalls    []stall
}

type stall struct{ startTime, endTime time.Time }

func (s stall) measureDuration() time.Duration { return s.endTime.Sub(s.startTime) }

// RunStallDetector records the process's stalls until ctx ends.
func (a *API) RunStallDetector(ctx context.Context) {
	for ticks := time.Tick(stallCheckInterval); ; {
		a.stalls.addCheck(time.Now())
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

func (h *stallHistory) addCheck(now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.stalls = slices.DeleteFunc(h.listStalls(now), func(s stall) bool { return now.Sub(s.endTime) > confirmationTimeout })
	h.checkTime = now
}

// listStalls includes a stall that the detector has yet to notice. It requires the mutex.
func (h *stallHistory) listStalls(now time.Time) []stall {
	if current := (stall{h.checkTime, now}); !h.checkTime.IsZero() && current.measureDuration() > minStallDuration {
		return append(slices.Clip(h.stalls), current)
	}
	return h.stalls
}

// measureLongestSince returns the duration of the longest stall that began at startTime or later.
func (h *stallHistory) measureLongestSince(startTime, now time.Time) (duration time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, s := range h.listStalls(now) {
		if !s.startTime.Before(startTime) {
			duration = max(duration, s.measureDuration())
		}
	}
	return duration
}

// findStart returns the start of the oldest stall that may have held back a request which was seen at seenTime, or else seenTime.
// isKernelTime says that the kernel has received it then, so that only a stall of the whole machine can have delayed it.
func (h *stallHistory) findStart(seenTime, now time.Time, isKernelTime bool) time.Time {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	startTime := seenTime
	for _, s := range slices.Backward(h.listStalls(now)) {
		// A stall may interrupt the drain of the previous one.
		isInDrain := !startTime.After(s.endTime.Add(min(s.measureDuration()/2, maxDrainDuration)))
		hasKernelRun := isKernelTime && (s.measureDuration() < minMachineStallDuration || seenTime.Before(s.endTime.Add(-maxKernelTick)))
		if s.startTime.Before(startTime) && isInDrain && !hasKernelRun {
			startTime = s.startTime
		}
	}
	return startTime
}
