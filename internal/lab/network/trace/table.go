package trace

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxFileSize is about a week of rows at ten per second.
const maxFileSize = 128 << 20

// readText returns the content of a UTF-8 or UTF-16 file without its byte order mark, with LF line ends.
func readText(reader io.Reader) (string, error) {
	decoder := unicode.BOMOverride(transform.Nop)
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(reader, decoder), maxFileSize+1))
	if err != nil {
		return "", err
	}
	if len(data) > maxFileSize {
		return "", fmt.Errorf("the file is larger than the limit of %d MiB", maxFileSize>>20)
	}
	return strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(data)), nil
}

// record holds the requested columns of one line of a table.
type record struct {
	lineNumber int
	names      []string
	values     []string
}

// parseNumber parses a column whose value must be between minimum and maximum.
func (r record) parseNumber(columnIndex int, minimum, maximum float64) (float64, error) {
	return parseNumber(r.lineNumber, r.names[columnIndex], r.values[columnIndex], minimum, maximum)
}

// parseInteger accepts "12.0", as spreadsheets write it. It refuses "12.000", which may be twelve thousand.
func (r record) parseInteger(columnIndex int, minimum, maximum float64) (float64, error) {
	value, err := r.parseNumber(columnIndex, minimum, maximum)
	if _, fraction, _ := strings.Cut(r.values[columnIndex], "."); err == nil && (value != math.Trunc(value) || len(fraction) == 3) {
		return 0, fmt.Errorf("line %d: %s is %q, expected an integer with no digit grouping",
			r.lineNumber, r.names[columnIndex], r.values[columnIndex])
	}
	return value, err
}

func parseNumber(lineNumber int, name, text string, minimum, maximum float64) (float64, error) {
	value, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsNaN(value) {
		return 0, fmt.Errorf("line %d: %s is %q, expected a number with a decimal point and no digit grouping",
			lineNumber, name, text)
	}
	if value < minimum || value > maximum {
		return 0, fmt.Errorf("line %d: %s is %s, expected a value from %s to %s",
			lineNumber, name, text, formatNumber(minimum), formatNumber(maximum))
	}
	return value, nil
}

func formatNumber(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }

// header locates the requested columns of a table.
type header struct {
	lineNumber    int
	separator     rune
	columnCount   int
	columnIndexes []int
}

func newTableReader(text string, separator rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = separator, -1, true
	reader.TrimLeadingSpace = separator != '\t'
	return reader
}

// maxHeaderLineNumber bounds the search for the header.
const maxHeaderLineNumber = 100

// findHeader returns the first line that has every one of names, in any order and letter case, and the text after it.
func findHeader(text string, names []string) (header, string, error) {
	for lineNumber := 1; text != "" && lineNumber <= maxHeaderLineNumber; lineNumber++ {
		var line string
		line, text, _ = strings.Cut(text, "\n")
		for _, separator := range ",;\t|" {
			fields, _ := newTableReader(line, separator).Read() // A line that does not parse is not the header.
			if columnIndexes := findColumns(fields, names); columnIndexes != nil {
				return header{lineNumber, separator, len(fields), columnIndexes}, text, nil
			}
		}
	}
	return header{}, "", fmt.Errorf("no header line has each of the columns %s exactly once", strings.Join(names, ", "))
}

func findColumns(fields, names []string) []int {
	var columnIndexes []int
	for _, name := range names {
		isMatch := func(field string) bool {
			return strings.EqualFold(strings.ReplaceAll(strings.TrimSpace(field), " ", "_"), name)
		}
		index := slices.IndexFunc(fields, isMatch)
		if index < 0 || slices.ContainsFunc(fields[index+1:], isMatch) {
			return nil
		}
		columnIndexes = append(columnIndexes, index)
	}
	return columnIndexes
}

// readTable calls handle with the named columns of each row below the header, except empty rows.
func readTable(text string, names []string, handle func(record) error) error {
	header, body, err := findHeader(text, names)
	if err != nil {
		return err
	}
	reader := newTableReader(strings.Repeat("\n", header.lineNumber)+body, header.separator)
	current := record{names: names, values: make([]string, len(names))}
	for {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if isBlank(fields) {
			continue
		}
		current.lineNumber, _ = reader.FieldPos(0)
		if len(fields) <= slices.Max(header.columnIndexes) || !isBlank(fields[min(len(fields), header.columnCount):]) {
			return fmt.Errorf("line %d: %q has %d fields, expected %d as in the header",
				current.lineNumber, strings.Join(fields, string(header.separator)), len(fields), header.columnCount)
		}
		for index, columnIndex := range header.columnIndexes {
			current.values[index] = strings.TrimSpace(fields[columnIndex])
		}
		if err := handle(current); err != nil {
			return err
		}
	}
}

func isBlank(fields []string) bool {
	return !slices.ContainsFunc(fields, func(field string) bool { return strings.TrimSpace(field) != "" })
}
