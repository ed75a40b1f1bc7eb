package trace

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const gNetTrackLogText = `Timestamp,Speed,DL_bitrate,PINGAVG,PINGLOSS
2020.01.01_10.00.00,0,11,-,-
2020.01.01_10.00.01,0,1,80.0,0.0
2020.01.01_10.00.02,0,12,-,-
2020.01.01_10.00.03,0,900,-,-
2020.01.01_10.00.03,0,1000,-,-
2020.01.01_10.00.07,0,2000,-,-
2020.01.01_10.00.08,0,13,-,-
2020.01.01_10.00.10,0,2,-,100.0
2020.01.01_10.00.11,0,14,-,-
2020.01.01_10.00.12,0,3000,-,-
`

var recordings = []struct{ format, text, expected string }{
	{"sabre", `[{"duration_ms": 432, "bandwidth_kbps": 1934, "latency_ms": 20}]`, "432,1934,20,0"},
	{"mahimahi", "0\n0\n99\n250\n300\n", "100,360,60,0 100,0,60,0 100,120,60,0"},
	{"iperf", "4.72,Mbits/sec\r\n\r\n512,Kbits/sec\r\n0,bits/sec", "1000,4720,60,0 1000,512,60,0 1000,0,60,0"},
	{"lumos", "1.0\t31.0\n2.0\t0.0\n4.0 1310.0\n", "1000,31000,60,0 1000,0,60,0 2000,1310000,60,0"},
	{"gnettrack", gNetTrackLogText, "1000,1000,80,0 4000,2000,80,1 1000,3000,80,1"},
	{"csv", cleanCSV, "1004,1427,376,0 100,0,125,0.25"},
}

func formatRows(t *testing.T, rows []Row) string {
	var text strings.Builder
	require.NoError(t, WriteCSV(&text, rows))
	return strings.Join(strings.Fields(text.String())[1:], " ")
}

func TestImportRecognizesAndConvertsEveryFormat(t *testing.T) {
	for _, recording := range recordings {
		imported, err := Import(strings.NewReader(recording.text), ImportOptions{DefaultRTT: 60 * time.Millisecond})
		require.NoError(t, err, recording.format)
		require.Equal(t, recording.format, imported.Format)
		require.Equal(t, recording.expected, formatRows(t, imported.Rows), recording.format)
		require.Equal(t, strings.Contains(recording.expected, ",60,"), imported.UsesDefaultRTT, recording.format)
	}
}

func TestImportNamesTheCauseOfRejection(t *testing.T) {
	for text, expected := range map[string]string{
		"5\n3\n":                      "mahimahi format: line 2: time is 3, expected a value from 5",
		"1,Mbits/sec\n2,MBytes/sec\n": `iperf format: line 2: unit is "MBytes/sec"`,
		"2.0 5\n1.0 5\n":              "lumos format: line 2: time is 1.0",
		`[{"bandwidth_kbps": 5}]`:     "sabre format: line 1: entry 1 lacks duration_ms",
		"[\n{\"duration_ms\": 1, \"bandwidth_kbps\": \"fast\"}]": `line 2: entry 1 has bandwidth_kbps "fast", expected`,
		"[\n{\"bandwidth_kbps\": 5},\n]":                         "line 3: invalid character ']'",
		`[7, {"bandwidth_kbps": 5}]`:                             "line 1: entry 1 is 7, expected an object",
		`{"bandwidth_kbps": 5}`:                                  `line 1: the file starts with "{"`,
		"64 bytes: icmp_seq=1 time=3":                            "a ping log has no bandwidth",
		"hello":                                                  "the format is not recognized",

		gNetTrackLogText + "2020.01.01_10.00.13,0,1.993,-,-": `line 12: DL_bitrate is "1.993"`,
	} {
		_, err := Import(strings.NewReader(text), ImportOptions{})
		require.ErrorContains(t, err, expected)
	}
}

func TestPingLogSuppliesRTTAndLoss(t *testing.T) {
	var log strings.Builder
	// Probes 6 to 15 remain after trimming: two of the first five are lost, and all of the others.
	for _, sequence := range []int{1, 6, 10, 7} {
		fmt.Fprintf(&log, "[2023-08-08 10:08:46] 46 bytes from 192.0.2.1: icmp_seq=%d ttl=45 time=%d.0 ms\n", sequence, 12*sequence)
	}
	log.WriteString("46 bytes from 192.0.2.1: icmp_seq=6 ttl=45 time=900 ms (DUP!)\n20 packets transmitted, 4 received\n")
	probes, err := ReadPingLog(strings.NewReader(log.String()))
	require.NoError(t, err)
	imported, err := Import(strings.NewReader("1 5\n2 5\n3 5\n"), ImportOptions{Probes: probes})
	require.NoError(t, err)
	require.Equal(t, "1000,5000,92,0.4 1000,5000,92,1 1000,5000,92,0.4", formatRows(t, imported.Rows))

	_, err = ReadPingLog(strings.NewReader(log.String() + log.String()))
	require.ErrorContains(t, err, "line 7: a second run of ping begins")
}

func TestSplitCutsRowsAtWindowEnds(t *testing.T) {
	rows := []Row{{Duration: 3 * time.Second, Bandwidth: 1e3}, {Duration: 6 * time.Second, Bandwidth: 2e3}}
	windows := Split(rows, 4*time.Second, 2*time.Second)
	require.Len(t, windows, 2)
	require.Equal(t, "3000,1,1,0 1000,2,1,0", formatRows(t, windows[0]))
	require.Equal(t, "4000,2,1,0", formatRows(t, windows[1]))
	require.Len(t, Split(rows, 4*time.Second, time.Second), 3)
}

// FuzzImport checks that whatever Import accepts is a valid trace.
func FuzzImport(f *testing.F) {
	for _, recording := range recordings {
		f.Add(recording.text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		imported, err := Import(strings.NewReader(text), ImportOptions{DefaultRTT: time.Second})
		if err != nil {
			return
		}
		reader, writer := io.Pipe()
		go func() { writer.CloseWithError(WriteCSV(writer, imported.Rows)) }()
		rows, err := ReadCSV(reader)
		require.NoError(t, err)
		require.Len(t, rows, len(imported.Rows))
	})
}
