package trace

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// parseSabre reads the JSON of the Sabre simulator.
func parseSabre(text string) ([]Row, error) {
	findLine := func(offset int64) int { return 1 + strings.Count(text[:max(0, offset)], "\n") }
	if err, isInvalid := errors.AsType[*json.SyntaxError](json.Unmarshal([]byte(text), new(json.RawMessage))); isInvalid {
		const excerptSize = 24
		return nil, fmt.Errorf("line %d: %w, at the end of %q", findLine(err.Offset-1), err, text[max(0, err.Offset-excerptSize):err.Offset])
	}
	decoder := json.NewDecoder(strings.NewReader(text))
	if token, _ := decoder.Token(); token != json.Delim('[') {
		return nil, fmt.Errorf(`line %d: the file starts with "%v", expected "[" and a list of entries`, findLine(decoder.InputOffset()), token)
	}
	var rows []Row
	for number := 1; decoder.More(); number++ {
		var entry json.RawMessage
		if err := decoder.Decode(&entry); err != nil {
			return nil, err
		}
		row, err := parseSabreEntry(entry)
		if err != nil {
			return nil, fmt.Errorf("line %d: entry %d %w", findLine(decoder.InputOffset()-int64(len(entry))), number, err)
		}
		if row.Duration > 0 {
			rows = append(rows, row)
		}
	}
	return rows, nil
}

// parseSabreEntry returns the zero Row for an entry that is shorter than a millisecond.
func parseSabreEntry(entry json.RawMessage) (Row, error) {
	fields := struct {
		Duration  json.RawMessage `json:"duration_ms"`
		Bandwidth json.RawMessage `json:"bandwidth_kbps"`
		Latency   json.RawMessage `json:"latency_ms"`
	}{Latency: []byte("0")}
	if json.Unmarshal(entry, &fields) != nil {
		return Row{}, fmt.Errorf("is %.40s, expected an object with duration_ms and bandwidth_kbps", entry)
	}
	duration, durationErr := parseSabreNumber("duration_ms", fields.Duration, maxDurationMilliseconds)
	bandwidth, bandwidthErr := parseSabreNumber("bandwidth_kbps", fields.Bandwidth, maxBandwidthKbps)
	latency, latencyErr := parseSabreNumber("latency_ms", fields.Latency, maxRTTMilliseconds)
	if err := cmp.Or(durationErr, bandwidthErr, latencyErr); err != nil || duration < 1 {
		return Row{}, err
	}
	return Row{Duration: convertMilliseconds(duration), Bandwidth: bandwidth * 1000, RTT: convertMilliseconds(latency)}, nil
}

func parseSabreNumber(name string, text json.RawMessage, maximum float64) (float64, error) {
	if text == nil {
		return 0, fmt.Errorf("lacks %s", name)
	}
	value, err := strconv.ParseFloat(string(text), 64)
	if err != nil || value < 0 || value > maximum {
		return 0, fmt.Errorf("has %s %.40s, expected an unquoted number from 0 to %.0f", name, text, maximum)
	}
	return value, nil
}
