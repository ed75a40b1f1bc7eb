//go:build wasip1

// Command core is package player as a WebAssembly library, with one player per instance. core.ts declares the other
// side of its exports and imports. Times are in milliseconds, of the page's monotonic clock or since the Unix epoch.
package main

import (
	"time"
	"unsafe"

	"vaselka/player"
)

var (
	viewer *player.Player
	// input receives the strings of one call. It is never reused, because the player may keep them.
	input []byte
)

func main() {}

func convertMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}

func convertDuration(duration time.Duration) float64 { return 1000 * duration.Seconds() }

func convertDate(date time.Time) float64 { return float64(date.UnixMilli()) }

func throwIfError(err error) {
	if err != nil {
		throwError(err.Error())
	}
}

//go:wasmexport reserveInput
func reserveInput(size int32) unsafe.Pointer {
	input = make([]byte, size)
	return unsafe.Pointer(unsafe.SliceData(input))
}

//go:wasmexport start
func start(now float64, url string, seed uint32, displayDelay, resumeBuffer float64) {
	if viewer != nil {
		throwIfError(viewer.ChangeChannel(convertMilliseconds(now), url))
		return
	}
	var err error
	viewer, err = player.New(player.Config{
		URL: url, Seed: uint64(seed), DisplayDelay: convertMilliseconds(displayDelay), ResumeBuffer: convertMilliseconds(resumeBuffer),
	}, driver{})
	throwIfError(err)
	viewer.Start(convertMilliseconds(now))
}

//go:wasmexport stop
func stop(now float64) { viewer.Stop(convertMilliseconds(now)) }

//go:wasmexport prefetch
func prefetch(now float64, url string) { throwIfError(viewer.Prefetch(convertMilliseconds(now), url)) }

//go:wasmexport setMaxBitrate
func setMaxBitrate(_ float64, bitrate uint32) { viewer.SetMaxBitrate(int(bitrate)) }

//go:wasmexport getWakeDelay
func getWakeDelay(now float64) float64 { return convertDuration(viewer.NextWakeTime()) - now }

//go:wasmexport handleTimer
func handleTimer(now float64) { viewer.HandleTimer(convertMilliseconds(now)) }

//go:wasmexport handleConnected
func handleConnected(now float64, connection player.ConnectionID) {
	viewer.HandleConnected(convertMilliseconds(now), connection)
}

//go:wasmexport handleDisconnected
func handleDisconnected(now float64, connection player.ConnectionID) {
	viewer.HandleDisconnected(convertMilliseconds(now), connection)
}

//go:wasmexport handleHeaders
func handleHeaders(now float64, request player.RequestID, status int32) {
	viewer.HandleHeaders(convertMilliseconds(now), request, int(status))
}

//go:wasmexport handleRefusal
func handleRefusal(now float64, request player.RequestID, status int32, reason string) {
	viewer.HandleRefusal(convertMilliseconds(now), request, int(status), reason)
}

//go:wasmexport handleProgress
func handleProgress(now float64, request player.RequestID, byteCount int32) {
	viewer.HandleProgress(convertMilliseconds(now), request, int(byteCount))
}

//go:wasmexport handleComplete
func handleComplete(now float64, request player.RequestID, byteCount int32) {
	viewer.HandleComplete(convertMilliseconds(now), request, int(byteCount))
}

//go:wasmexport handleMultivariant
func handleMultivariant(now float64, request player.RequestID, body, url string) {
	if multivariant, err := player.ParseMultivariant([]byte(body), url); err != nil {
		viewer.HandleFailure(convertMilliseconds(now), request)
	} else {
		viewer.HandleMultivariant(convertMilliseconds(now), request, multivariant)
	}
}

//go:wasmexport handlePlaylist
func handlePlaylist(now float64, request player.RequestID, body, serverTiming, serverData string) {
	playlist, err := player.ParsePlaylist([]byte(body))
	if err != nil {
		viewer.HandleFailure(convertMilliseconds(now), request)
		return
	}
	// An ended broadcast stays listed for a while, and must not be replayed as if it were live.
	if playlist.HasEnded && viewer.GetStatus(convertMilliseconds(now)).State == player.StateStarting {
		stop(now)
		return
	}
	viewer.HandleSendTime(request, player.ParseSendTime(serverTiming))
	viewer.HandleBitrateCeiling(request, player.ParseBitrateCeiling(serverData))
	viewer.HandlePlaylist(convertMilliseconds(now), request, playlist)
}

//go:wasmexport readStatus
func readStatus(now float64) {
	status := viewer.GetStatus(convertMilliseconds(now))
	reportStatus(status.State.String(), float64(status.Position.Sequence), int32(status.Position.Part),
		convertDuration(status.Offset), status.Rate, convertDate(status.CaptureDate.Add(status.Latency)),
		status.IsSourceDelayMeasured, status.IsHostAway, status.Throughput, status.Server)
	for _, cue := range status.Cues {
		reportCue(cue.ID, convertDate(cue.FirstStartDate()), convertDate(cue.StartDate), convertDate(cue.PlannedEndDate()),
			convertDate(cue.EffectiveEndDate()), cue.EndReason)
		for _, attribute := range cue.Attributes {
			reportCueAttribute(attribute.Name, attribute.Value)
		}
	}
}
