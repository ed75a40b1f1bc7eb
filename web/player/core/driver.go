//go:build wasip1

package main

import "vaselka/player"

// driver passes the player's actions to JavaScript.
type driver struct{}

func (driver) Connect(connection player.ConnectionID, _ string) { openConnection(connection) }

func (driver) Close(connection player.ConnectionID) { closeConnection(connection) }

func (driver) Send(request player.Request) {
	sendRequest(request.ID, request.Connection, string(request.AppendPath([]byte(request.Source.Server))))
}

func (driver) Cancel(request player.RequestID) { cancelRequest(request) }

func (driver) Decode(media player.Media) {
	rung, part := &viewer.Multivariant().Rungs[media.Rung], &media.Part
	if media.Kind == player.RequestInit {
		decodeInitSection(media.Request, rung.Sources[0].Name, int32(rung.Bitrate), rung.Codecs)
		return
	}
	decodePart(media.Request, rung.Sources[0].Name, float64(part.Position.Sequence), int32(part.Position.Part), convertDuration(part.Date))
}

// ReportInterval and ReportCue do nothing, because the media element decides what is displayed when.
func (driver) ReportInterval(player.Interval) {}

func (driver) ReportCue(player.Cue) {}

//go:wasmimport driver openConnection
func openConnection(connection player.ConnectionID)

//go:wasmimport driver closeConnection
func closeConnection(connection player.ConnectionID)

//go:wasmimport driver sendRequest
func sendRequest(request player.RequestID, connection player.ConnectionID, url string)

//go:wasmimport driver cancelRequest
func cancelRequest(request player.RequestID)

//go:wasmimport driver decodeInitSection
func decodeInitSection(request player.RequestID, rungName string, bitrate int32, codecs string)

//go:wasmimport driver decodePart
func decodePart(request player.RequestID, rungName string, sequence float64, partIndex int32, date float64)

//go:wasmimport driver reportStatus
func reportStatus(state string, sequence float64, partIndex int32, offset, rate, liveDate float64,
	isSourceDelayMeasured, isHostAway bool, throughput float64, server string)

//go:wasmimport driver reportCue
func reportCue(id string, firstStartDate, startDate, plannedEndDate, endDate float64, endReason string)

//go:wasmimport driver reportCueAttribute
func reportCueAttribute(name, value string)

//go:wasmimport driver throwError
func throwError(message string)
