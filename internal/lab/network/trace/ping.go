package trace

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"time"
)

// Probe is the RTT of one ping, or 0 if it was lost.
type Probe time.Duration

const (
	// probeInterval is the time that one probe stands for.
	probeInterval = 200 * time.Millisecond
	// The first probes include the radio's wake-up, and the last may still be in flight when ping exits.
	trimmedProbeCount = 5
	maxSequenceNumber = 1<<16 - 1
)

var (
	replyPattern   = regexp.MustCompile(`(?i)icmp_seq=(\d+) .*time=(\S+) ms`)
	summaryPattern = regexp.MustCompile(`(?i)(\d+) packets transmitted`)
)

// ReadPingLog parses the output of one run of Linux's `ping -i 0.2`. A missing sequence number is a lost probe.
func ReadPingLog(reader io.Reader) ([]Probe, error) {
	text, err := readText(reader)
	if err != nil {
		return nil, err
	}
	var probes []Probe
	lineNumber, hasSummary := 0, false
	for line := range strings.Lines(text) {
		lineNumber++
		match := replyPattern.FindStringSubmatch(line)
		if match == nil {
			if match = summaryPattern.FindStringSubmatch(line); match == nil {
				continue
			}
		}
		if hasSummary {
			return nil, fmt.Errorf("line %d: a second run of ping begins, expected one per file", lineNumber)
		}
		if probes, err = addProbe(probes, lineNumber, match[1:]); err != nil {
			return nil, err
		}
		hasSummary = len(match) == 2
	}
	if len(probes) <= 2*trimmedProbeCount {
		return nil, errors.New("the file has fewer than 11 probes, expected the output of Linux's ping")
	}
	return probes[trimmedProbeCount : len(probes)-trimmedProbeCount], nil
}

// addProbe extends probes to the sequence number in fields, and records the RTT that may follow it.
func addProbe(probes []Probe, lineNumber int, fields []string) ([]Probe, error) {
	sequence, err := parseNumber(lineNumber, "icmp_seq", fields[0], 1, maxSequenceNumber)
	if err != nil {
		return nil, err
	}
	probes = append(probes, make([]Probe, max(0, int(sequence)-len(probes)))...)
	if isDuplicate := probes[int(sequence)-1] != 0; len(fields) == 1 || isDuplicate {
		return probes, nil
	}
	milliseconds, err := parseNumber(lineNumber, "time", fields[1], 0, maxRTTMilliseconds)
	probes[int(sequence)-1] = Probe(max(1, convertMilliseconds(milliseconds)))
	return probes, err
}

// applyProbes gives each row the share of its time that lost probes cover, and the mean RTT of its replies. A row
// without a reply keeps the previous RTT.
func applyProbes(rows []Row, probes []Probe, firstProbe uint64) {
	var now, rtt time.Duration
	firstIndex := int(firstProbe % uint64(len(probes)))
	for rowIndex := range rows {
		row := &rows[rowIndex]
		var lostTime, rttSum, replyCount time.Duration
		for endTime := now + row.Duration; now < endTime; {
			probe := probes[(firstIndex+int(now/probeInterval))%len(probes)]
			step := min(endTime, now.Truncate(probeInterval)+probeInterval) - now
			if now += step; probe == 0 {
				lostTime += step
			} else {
				rttSum, replyCount = rttSum+time.Duration(probe), replyCount+1
			}
		}
		if replyCount > 0 {
			rtt = rttSum / replyCount
		}
		row.RTT, row.LossRate = rtt, float64(lostTime)/float64(row.Duration)
	}
}
