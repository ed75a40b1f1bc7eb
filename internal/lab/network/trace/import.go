package trace

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"
)

// format is one way in which public data sets record bandwidth.
type format struct {
	name string
	// signature matches the text of a file in this format, and of no other.
	signature *regexp.Regexp
	// parse leaves RTT at 0 if the format has none.
	parse func(text string) ([]Row, error)
}

var formats = []format{
	{"sabre", regexp.MustCompile(`(?i)"bandwidth_kbps"\s*:`), parseSabre},
	{"gnettrack", regexp.MustCompile(`(?i)DL[_ ]bitrate`), parseGNetTrack},
	{"csv", regexp.MustCompile(`(?i)bandwidth[_ ]kbps`), parseCSV},
	{"iperf", regexp.MustCompile(`(?i)bits/sec`), parseIperf},
	{"lumos", regexp.MustCompile(`\A\s*[\d.]+[ \t]+[\d.]+\s`), parseLumos},
	{"mahimahi", regexp.MustCompile(`\A\s*\d+[ \t]*(\n|\z)`), parseMahimahi},
}

// ListFormats returns the valid values of ImportOptions.Format.
func ListFormats() []string {
	names := make([]string, len(formats))
	for index, candidate := range formats {
		names[index] = candidate.name
	}
	return names
}

// ImportOptions supplies what a bandwidth recording lacks.
type ImportOptions struct {
	// Format is one of ListFormats, or empty to recognize it from the content.
	Format string
	// Probes replace the RTT and loss of every row. They repeat, and start at index FirstProbe.
	Probes     []Probe
	FirstProbe uint64
	// DefaultRTT applies where neither the recording nor Probes has one.
	DefaultRTT time.Duration
}

// Imported is a converted recording.
type Imported struct {
	Format string
	Rows   []Row
	// UsesDefaultRTT reports that the RTT of some row is not a recorded value.
	UsesDefaultRTT bool
}

// Import converts a recording in any of the public formats.
func Import(reader io.Reader, options ImportOptions) (*Imported, error) {
	text, err := readText(reader)
	if err != nil {
		return nil, err
	}
	selected, err := selectFormat(text, options.Format)
	if err != nil {
		return nil, err
	}
	rows, err := selected.parse(text)
	if err == nil {
		err = validateLength(rows)
	}
	if err != nil {
		return nil, fmt.Errorf("%s format: %w", selected.name, err)
	}
	if len(options.Probes) > 0 {
		applyProbes(rows, options.Probes, options.FirstProbe)
	}
	imported := &Imported{Format: selected.name, Rows: rows}
	for index := range rows {
		if rows[index].RTT == 0 {
			rows[index].RTT, imported.UsesDefaultRTT = options.DefaultRTT, true
		}
	}
	return imported, nil
}

func selectFormat(text, name string) (format, error) {
	if name != "" {
		if index := slices.Index(ListFormats(), strings.ToLower(name)); index >= 0 {
			return formats[index], nil
		}
		return format{}, fmt.Errorf("format is %q, expected one of %v", name, ListFormats())
	}
	const prefixSize = 16 << 10
	prefix := text[:min(len(text), prefixSize)]
	if strings.Contains(prefix, "icmp_seq=") || strings.Contains(prefix, "bytes of data") {
		return format{}, errors.New("a ping log has no bandwidth: pass it with --ping, beside a bandwidth recording")
	}
	for _, candidate := range formats {
		if candidate.signature.MatchString(prefix) {
			return candidate, nil
		}
	}
	return format{}, fmt.Errorf("the format is not recognized, expected one of %v", ListFormats())
}

// Split cuts rows into consecutive windows of the given duration. It drops a last one that is shorter than minDuration.
func Split(rows []Row, duration, minDuration time.Duration) [][]Row {
	var windows [][]Row
	var current []Row
	var elapsed time.Duration
	for _, row := range rows {
		for remaining := row.Duration; remaining > 0; remaining -= row.Duration {
			row.Duration = min(remaining, duration-elapsed)
			if current, elapsed = append(current, row), elapsed+row.Duration; elapsed == duration {
				windows, current, elapsed = append(windows, current), nil, 0
			}
		}
	}
	if elapsed > 0 && elapsed >= minDuration {
		windows = append(windows, current)
	}
	return windows
}
