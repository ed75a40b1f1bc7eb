package edge

import (
	"hash/maphash"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"
)

// playerReportPeriod is the length of the periods that a channel's recent reports are counted in.
const playerReportPeriod = 5 * time.Second

// notReported marks a number that a report lacks.
const notReported = -1

var viewerIDSeed = maphash.MakeSeed()

// playerReport holds the Common Media Client Data (CTA-5004) keys that the edge uses. No ID becomes a metric
// label, since its cardinality is unbounded.
type playerReport struct {
	viewerID           viewerID
	bufferMilliseconds int
	bitrateKbps        int
	throughputKbps     int
	hasStalled         bool
	isStarting         bool
}

// parsePlayerReport reads the joined CMCD header fields, or else the percent-encoded query parameter. It skips what
// is malformed, because telemetry must never fail a request.
func parsePlayerReport(text, escapedText string) playerReport {
	if text == "" {
		text, _ = url.QueryUnescape(escapedText)
	}
	report := playerReport{bufferMilliseconds: notReported, bitrateKbps: notReported, throughputKbps: notReported}
	for text != "" {
		var member string
		member, text = cutMember(text)
		key, value, _ := strings.Cut(strings.TrimSpace(member), "=")
		switch key {
		case "sid":
			report.viewerID = viewerID(maphash.String(viewerIDSeed, value))
		case "bl":
			report.bufferMilliseconds = parseReportedNumber(value)
		case "br":
			report.bitrateKbps = parseReportedNumber(value)
		case "mtp":
			report.throughputKbps = parseReportedNumber(value)
		case "bs":
			report.hasStalled = value == ""
		case "su":
			report.isStarting = value == ""
		}
	}
	return report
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
		return notReported
	}
	return int(number)
}

// playerReportCounter counts a channel's reports in the current and the previous period.
type playerReportCounter struct {
	mutex        sync.Mutex
	periodStart  time.Time
	reportCounts [2]int
	stallCounts  [2]int
}

func (c *playerReportCounter) add(report playerReport, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.rotate(now)
	c.reportCounts[0]++
	if report.hasStalled {
		c.stallCounts[0]++
	}
}

func (c *playerReportCounter) counts(now time.Time) (reportCount, stallCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.rotate(now)
	return c.reportCounts[0] + c.reportCounts[1], c.stallCounts[0] + c.stallCounts[1]
}

func (c *playerReportCounter) rotate(now time.Time) {
	switch age := now.Sub(c.periodStart); {
	case age >= 2*playerReportPeriod:
		c.periodStart, c.reportCounts, c.stallCounts = now, [2]int{}, [2]int{}
	case age >= playerReportPeriod:
		c.periodStart, c.reportCounts, c.stallCounts = now, [2]int{1: c.reportCounts[0]}, [2]int{1: c.stallCounts[0]}
	}
}
