package trace

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const cleanCSV = "duration_ms,bandwidth_kbps,rtt_ms,loss_rate\n1004,1427,376,0\n100,0,125,0.25\n"

var cleanRows = []Row{
	{Duration: 1004 * time.Millisecond, Bandwidth: 1427e3, RTT: 376 * time.Millisecond},
	{Duration: 100 * time.Millisecond, RTT: 125 * time.Millisecond, LossRate: 0.25},
}

func TestReadCSVAcceptsFilesAsUsersSaveThem(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(cleanCSV)
	require.NoError(t, err)
	for name, text := range map[string]string{
		"clean":           cleanCSV,
		"CRLF with BOM":   "\ufeff" + strings.ReplaceAll(cleanCSV, "\n", "\r\n"),
		"CR":              strings.ReplaceAll(cleanCSV, "\n", "\r"),
		"UTF-16":          utf16,
		"tabs":            strings.ReplaceAll(cleanCSV, ",", "\t"),
		"decimal comma":   strings.NewReplacer(",", ";", ".", ",").Replace(cleanCSV),
		"title":           "Tram 5, \"north\" line\n\n" + cleanCSV,
		"empty rows":      strings.ReplaceAll(cleanCSV, "\n", "\n,,,\n\n"),
		"upper case":      strings.ToUpper(cleanCSV),
		"spaces":          strings.ReplaceAll(cleanCSV, ",", " , "),
		"other columns":   "note,Loss Rate,rtt_ms,bandwidth_kbps,duration_ms\n\"a, b\",0,376,1427.0,1004\n,.25,125,0,100",
		"trailing commas": strings.ReplaceAll(cleanCSV, "\n", ",\n"),
	} {
		rows, err := ReadCSV(strings.NewReader(text))
		require.NoError(t, err, name)
		require.Equal(t, cleanRows, rows, name)
	}
}

func TestReadCSVNamesLineFieldAndValue(t *testing.T) {
	for line, expected := range map[string]string{
		"0,1,1,0":        "line 4: duration_ms is 0, expected a value from 1 to 86400000",
		"1,-5,1,0":       "line 4: bandwidth_kbps is -5, expected a value from 0 to 1000000000",
		"1,1.427,1,0":    `line 4: bandwidth_kbps is "1.427", expected an integer with no digit grouping`,
		"1,2.000,1,0":    `line 4: bandwidth_kbps is "2.000", expected an integer with no digit grouping`,
		"1,1,NaN,0":      `line 4: rtt_ms is "NaN", expected a number with a decimal point and no digit grouping`,
		"1,1,1,20":       "line 4: loss_rate is 20, expected a value from 0 to 1",
		"1,1,1":          `line 4: "1,1,1" has 3 fields, expected 4 as in the header`,
		"1000,1,427,1,0": `line 4: "1000,1,427,1,0" has 5 fields, expected 4 as in the header`,
	} {
		_, err := ReadCSV(strings.NewReader(cleanCSV + line))
		require.EqualError(t, err, expected)
	}
	_, err := ReadCSV(strings.NewReader("duration_ms,bandwidth_kbps\n1,1\n"))
	require.ErrorContains(t, err, "no header line has each of the columns duration_ms, bandwidth_kbps, rtt_ms, loss_rate")
	_, err = ReadCSV(strings.NewReader(cleanCSV + strings.Repeat("86400000,1,1,0\n", 30)))
	require.EqualError(t, err, "the rows last longer than the limit of 720h0m0s")
	_, err = ReadCSV(strings.NewReader(strings.Join(columnNames, ",")))
	require.ErrorIs(t, err, errNoRows)
}

func TestWriteCSVRoundTrips(t *testing.T) {
	var text strings.Builder
	require.NoError(t, WriteCSV(&text, cleanRows))
	require.Equal(t, cleanCSV, text.String())
}
