package cdn

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func FuzzPrefixHasOneSpelling(f *testing.F) {
	for _, path := range []string{"/cdn/7/live/a/b", "/cdn/private/7.ab/live/", "/cdn/private/7.ab.query/", "/cdn/07/", "/cdn/private/7.query/", "/cdn//"} {
		f.Add(path)
	}
	f.Fuzz(func(t *testing.T, path string) {
		if prefix, remainder, isValid := CutPrefix(path); isValid {
			require.Equal(t, path, prefix.String()+remainder)
			require.NotZero(t, prefix.ChannelID)
		}
	})
}

func TestSecretFileAsUsersSaveIt(t *testing.T) {
	first, second := strings.Repeat("a", MinSecretSize)+"==", strings.Repeat("b", MinSecretSize)
	secrets, err := ParseSecrets("\r\n fastly = " + first + " \r\n \r\nfastly=" + second)
	require.NoError(t, err)
	for secret, expectedName := range map[string]string{first: "fastly", second: "fastly", "": "", first[1:]: ""} {
		name, _ := secrets.FindName(secret)
		require.Equal(t, expectedName, name)
	}
	for text, expected := range map[string]string{
		"":                              "empty",
		second:                          "expected NAME=SECRET",
		"# old=" + second:               "expected NAME=SECRET",
		"a=short":                       "has 5 bytes",
		"a=" + second + " # comment":    "has a space",
		"a=" + second + "\nb=" + second: "expected distinct secrets",
	} {
		_, err := ParseSecrets(text)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), second)
	}
}

func FuzzReportIsBounded(f *testing.F) {
	for _, text := range []string{"100.4000.2000.x", "60000.60000.99999999.", "-1..", ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var audience Audience
		audience.Add(ParseReport(text), time.Hour-1)
		viewerCount, viewingTime := audience.Summarize(time.Hour + maxReportedTime)
		require.Zero(t, viewerCount)
		require.LessOrEqual(t, viewingTime, maxReportedTime)
	})
}

func TestAudienceCountsTheRunningLeases(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var audience Audience
		var leases [][2]time.Duration
		var now time.Duration
		drawTime := func(limit time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(0, int64(limit/slotDuration)).Draw(t, "slots")) * slotDuration
		}
		for range 50 {
			report := Report{LeaseDelay: drawTime(maxReportedTime)}
			report.LeaseDuration = drawTime(maxReportedTime - report.LeaseDelay)
			audience.Add(report, now)
			leases = append(leases, [2]time.Duration{now + report.LeaseDelay, now + report.LeaseDelay + report.LeaseDuration})
			now += drawTime(2 * maxReportedTime)
			expectedCount := 0
			for _, lease := range leases {
				if lease[0] <= now && now < lease[1] {
					expectedCount++
				}
			}
			viewerCount, _ := audience.Summarize(now)
			require.Equal(t, expectedCount, viewerCount)
		}
	})
}
