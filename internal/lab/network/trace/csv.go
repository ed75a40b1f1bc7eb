package trace

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"time"
)

// Limits on the values of a row: one day, 1 Tbit/s and ten minutes.
const (
	maxDurationMilliseconds = 86_400_000
	maxBandwidthKbps        = 1e9
	maxRTTMilliseconds      = 600_000
)

const maxTraceDuration = 30 * 24 * time.Hour

var (
	columnNames  = []string{"duration_ms", "bandwidth_kbps", "rtt_ms", "loss_rate"}
	columnRanges = [...]struct{ minimum, maximum float64 }{
		{1, maxDurationMilliseconds}, {0, maxBandwidthKbps}, {1, maxRTTMilliseconds}, {0, 1},
	}
	errNoRows = errors.New("the file has no data rows")
)

// ReadCSV parses a table with the columns duration_ms, bandwidth_kbps, rtt_ms and loss_rate.
func ReadCSV(reader io.Reader) ([]Row, error) {
	text, err := readText(reader)
	if err != nil {
		return nil, err
	}
	return parseCSV(text)
}

func parseCSV(text string) ([]Row, error) {
	var rows []Row
	err := readTable(text, columnNames, func(current record) error {
		row, err := parseRow(current)
		rows = append(rows, row)
		return err
	})
	if err != nil {
		return nil, err
	}
	return rows, validateLength(rows)
}

func validateLength(rows []Row) error {
	if len(rows) == 0 {
		return errNoRows
	}
	var duration time.Duration
	for _, row := range rows {
		if duration += row.Duration; duration > maxTraceDuration {
			return fmt.Errorf("the rows last longer than the limit of %v", maxTraceDuration)
		}
	}
	return nil
}

func parseRow(current record) (Row, error) {
	const lossColumnIndex = 3
	// A loss rate is at most 1, so a comma in it can only be a decimal separator.
	current.values[lossColumnIndex] = strings.Replace(current.values[lossColumnIndex], ",", ".", 1)
	var values [len(columnRanges)]float64
	for index, limits := range columnRanges {
		parse := current.parseInteger
		if index == lossColumnIndex {
			parse = current.parseNumber
		}
		var err error
		if values[index], err = parse(index, limits.minimum, limits.maximum); err != nil {
			return Row{}, err
		}
	}
	return Row{
		Duration: convertMilliseconds(values[0]), Bandwidth: values[1] * 1000,
		RTT: convertMilliseconds(values[2]), LossRate: values[3],
	}, nil
}

func convertMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(math.Round(milliseconds * float64(time.Millisecond)))
}

// WriteCSV writes rows in the format that ReadCSV parses, rounded to its integer columns.
func WriteCSV(writer io.Writer, rows []Row) error {
	roundMilliseconds := func(duration time.Duration) int64 {
		return max(1, duration.Round(time.Millisecond).Milliseconds())
	}
	buffer := bufio.NewWriter(writer)
	fmt.Fprintln(buffer, strings.Join(columnNames, ","))
	for _, row := range rows {
		fmt.Fprintf(buffer, "%d,%.0f,%d,%s\n", roundMilliseconds(row.Duration), row.Bandwidth/1000,
			roundMilliseconds(row.RTT), formatNumber(math.Round(row.LossRate*1e4)/1e4))
	}
	return buffer.Flush()
}
