package simulate

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"vaselka/internal/media"
)

// PartSizes holds the parts of a real broadcast, which channels repeat in place of the synthetic encoder's.
type PartSizes struct {
	// LadderKbps has the bitrates that playlists declare.
	LadderKbps []int
	// rows has the bytes of each rung for whole segments of consecutive parts.
	rows [][]int
}

// LoadPartSizes reads a CSV file with one column for each rung. Its first row has LadderKbps, and each other row the bytes of one part.
func LoadPartSizes(path string) (*PartSizes, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	sizes, err := parsePartSizes(text)
	if err != nil {
		return nil, fmt.Errorf("part sizes %s: %w", path, err)
	}
	return sizes, nil
}

func parsePartSizes(text []byte) (*PartSizes, error) {
	reader := csv.NewReader(bytes.NewReader(bytes.TrimPrefix(text, []byte("\ufeff"))))
	reader.Comment = '#'
	records, err := reader.ReadAll()
	if err != nil {
		return nil, err
	} else if partCount := len(records) - 1; partCount <= 0 || partCount%segmentPartCount != 0 {
		return nil, fmt.Errorf("the file has %d rows, expected the bitrates and then whole segments of %d parts", len(records), segmentPartCount)
	}
	rows := make([][]int, len(records))
	for rowIndex, record := range records {
		for _, field := range record {
			value, err := strconv.Atoi(strings.TrimSpace(field))
			if err != nil || value < 1 || value > media.MaxPayloadSize {
				return nil, fmt.Errorf("row %d has %.40q, expected a number from 1 to %d", rowIndex+1, field, media.MaxPayloadSize)
			}
			rows[rowIndex] = append(rows[rowIndex], value)
		}
	}
	if len(rows[0]) > media.MaxRungCount || !slices.IsSorted(rows[0]) {
		return nil, fmt.Errorf("the bitrates are %.80s, expected up to %d in ascending order", fmt.Sprint(rows[0]), media.MaxRungCount)
	}
	return &PartSizes{rows[0], rows[1:]}, nil
}

// UsePartSizes precedes Run. The scenario must have the LadderKbps of sizes. Channels start at different segments.
func (s *Simulation) UsePartSizes(sizes *PartSizes) {
	const segmentStep = 7
	for index, current := range s.channels {
		start := (index*segmentStep + int(s.scenario.Seed%uint64(len(sizes.rows)))) * segmentPartCount % len(sizes.rows)
		current.partSizes = slices.Concat(sizes.rows[start:], sizes.rows[:start])
	}
}
