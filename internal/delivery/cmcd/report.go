// Package cmcd reads and sums up the Common Media Client Data (CTA-5004) that players add to their requests.
package cmcd

import (
	"hash/maphash"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// maxReportedTime bounds the weight of one report. It exceeds the interval at which a failing player asks a router.
const maxReportedTime = time.Minute

// NotReported marks a number that a report lacks.
const NotReported = -1

var sessionHashSeed = maphash.MakeSeed()

// Report holds the keys that the cluster uses. No ID becomes a metric label, since its cardinality is unbounded.
type Report struct {
	// SessionHash is 0 without a session ID.
	SessionHash uint64
	// HasMeasurements is false if the session ID is the only key.
	HasMeasurements    bool
	BufferMilliseconds int
	BitrateKbps        int
	ThroughputKbps     int
	HasStalled         bool
	// Source identifies the client of a report that HasStalled or HasMissedTime. The caller of Parse sets it.
	Source     [16]byte
	IsStarting bool
	// WatchedTime is the viewing time since the player's last report. OnTime is the part of it with a picture within
	// the deadline of a deal, and UnstartedTime the part before the first picture.
	WatchedTime, OnTime, UnstartedTime time.Duration
	hasWatchedTime                     bool
}

// Parse reads the joined CMCD header fields, or else the percent-encoded query parameter. It skips what
// is malformed, because telemetry must never fail a request.
func Parse(text, escapedText string) Report {
	if text == "" {
		text, _ = url.QueryUnescape(escapedText)
	}
	report := Report{BufferMilliseconds: NotReported, BitrateKbps: NotReported, ThroughputKbps: NotReported}
	for text != "" {
		var member string
		member, text = cutMember(text)
		key, value, _ := strings.Cut(strings.TrimSpace(member), "=")
		report.HasMeasurements = report.HasMeasurements || key != "sid"
		switch key {
		case "sid":
			report.SessionHash = maphash.String(sessionHashSeed, value)
		case "bl":
			report.BufferMilliseconds = parseReportedNumber(value)
		case "br":
			report.BitrateKbps = parseReportedNumber(value)
		case "mtp":
			report.ThroughputKbps = parseReportedNumber(value)
		case "bs":
			report.HasStalled = value == ""
		case "su":
			report.IsStarting = value == ""
		case "com.vaselka-wt":
			report.WatchedTime, report.hasWatchedTime = parseMilliseconds(value), true
		case "com.vaselka-ot":
			report.OnTime = parseMilliseconds(value)
		}
	}
	if report.OnTime = min(report.OnTime, report.WatchedTime); report.IsStarting {
		report.UnstartedTime = report.WatchedTime - report.OnTime
	}
	return report
}

func parseMilliseconds(text string) time.Duration {
	return min(time.Duration(max(parseReportedNumber(text), 0))*time.Millisecond, maxReportedTime)
}

// cutMember splits text at the first comma outside a quoted string.
func cutMember(text string) (member, remainder string) {
	isQuoted := false
	for index := 0; index < len(text); index++ {
		switch character := text[index]; {
		case character == '\\' && isQuoted:
			index++
		case character == '"':
			isQuoted = !isQuoted
		case character == ',' && !isQuoted:
			return text[:index], text[index+1:]
		}
	}
	return text, ""
}

// parseReportedNumber accepts 24 bits, so that one client cannot distort a histogram's sum without limit.
func parseReportedNumber(text string) int {
	number, err := strconv.ParseUint(text, 10, 24)
	if err != nil {
		return NotReported
	}
	return int(number)
}

// HasMissedTime reports that the viewer was late, or had no picture, for some of the report's time.
func (r *Report) HasMissedTime() bool { return r.OnTime < r.WatchedTime || r.UnstartedTime > 0 }
