package trace

import (
	"fmt"
	"math"
	"strings"
	"time"
	"unicode"
)

// readLines calls handle with the fields of each line that is not empty, of a file without a header.
func readLines(text string, fieldNames []string, handle func(record) error) error {
	isSeparator := func(character rune) bool { return unicode.IsSpace(character) || strings.ContainsRune(`,;"`, character) }
	current := record{names: fieldNames}
	for line := range strings.Lines(text) {
		current.lineNumber++
		if current.values = strings.FieldsFunc(line, isSeparator); len(current.values) == 0 {
			continue
		}
		if len(current.values) != len(fieldNames) {
			return fmt.Errorf("line %d: %q has %d fields, expected %s",
				current.lineNumber, strings.TrimSpace(line), len(current.values), strings.Join(fieldNames, " and "))
		}
		if err := handle(current); err != nil {
			return err
		}
	}
	return nil
}

// parseMahimahi reads one time in milliseconds per line, at which a packet of 1,500 bytes can be delivered.
func parseMahimahi(text string) ([]Row, error) {
	const binMilliseconds, packetBitCount = 100, 1500 * 8
	var rows []Row
	previous := 0.0
	err := readLines(text, []string{"time"}, func(current record) (err error) {
		if previous, err = current.parseNumber(0, previous, maxDurationMilliseconds); err != nil {
			return err
		}
		for len(rows) <= int(previous/binMilliseconds) {
			rows = append(rows, Row{Duration: binMilliseconds * time.Millisecond})
		}
		rows[len(rows)-1].Bandwidth += packetBitCount * 1000 / binMilliseconds
		return nil
	})
	if len(rows) > 1 {
		rows = rows[:len(rows)-1] // The recording ends within the last bin, whose rate would be too low.
	}
	return rows, err
}

var iperfUnits = map[string]float64{"bits/sec": 1, "kbits/sec": 1e3, "mbits/sec": 1e6, "gbits/sec": 1e9}

// parseIperf reads one rate with its unit per second.
func parseIperf(text string) ([]Row, error) {
	var rows []Row
	err := readLines(text, []string{"rate", "unit"}, func(current record) error {
		unit, isKnown := iperfUnits[strings.ToLower(current.values[1])]
		if !isKnown {
			return fmt.Errorf("line %d: unit is %q, expected bits/sec, Kbits/sec, Mbits/sec or Gbits/sec",
				current.lineNumber, current.values[1])
		}
		rate, err := current.parseNumber(0, 0, maxBandwidthKbps*1000/unit)
		rows = append(rows, Row{Duration: time.Second, Bandwidth: rate * unit})
		return err
	})
	return rows, err
}

// parseLumos reads the time in seconds at which an interval ends, and its rate in Mbit/s. The first interval lasts
// one second, wherever the times start.
func parseLumos(text string) ([]Row, error) {
	const minIntervalSeconds, maxIntervalSeconds = 0.001, maxDurationMilliseconds / 1000
	var rows []Row
	var previous float64
	err := readLines(text, []string{"time", "rate"}, func(current record) error {
		minimum, maximum := previous+minIntervalSeconds, previous+maxIntervalSeconds
		if len(rows) == 0 {
			minimum, maximum = 0, math.MaxUint32
		}
		endTime, err := current.parseNumber(0, minimum, maximum)
		if err != nil {
			return err
		}
		if len(rows) == 0 {
			previous = endTime - 1
		}
		rate, err := current.parseNumber(1, 0, maxBandwidthKbps/1000)
		rows = append(rows, Row{Duration: convertMilliseconds(1000 * (endTime - previous)), Bandwidth: rate * 1e6})
		previous = endTime
		return err
	})
	return rows, err
}
