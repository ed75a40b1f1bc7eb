package cdn

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyAPublicViewerAddressIsLimited(t *testing.T) {
	for text, expected := range map[string]string{
		"192.0.2.1:5": "192.0.2.1:5", "192.0.2.1:": "192.0.2.1:0", "::ffff:192.0.2.1:5": "192.0.2.1:5", "2001:db8::1:5": "[2001:db8::1]:5", "[2001:db8::1]:5": "[2001:db8::1]:5",
	} {
		assert.Equal(t, expected, ParseViewerAddress(text).String(), text)
	}
	for _, text := range []string{"", ":", "unix::", "192.0.2.1", "127.0.0.1:5", "10.0.0.1:5", "100.64.0.1:5", "fd00::1:5", "::1:5"} {
		assert.Zero(t, ParseViewerAddress(text), text)
	}
}

func FuzzParseViewerAddress(f *testing.F) {
	f.Add("[2001:db8::1%eth0]:5")
	f.Fuzz(func(t *testing.T, text string) {
		if sender := ParseViewerAddress(text); sender.IsValid() {
			require.Equal(t, sender, ParseViewerAddress(sender.String()))
		}
	})
}

func TestForgedReportsAreBoundedPerConnectionAndAddress(t *testing.T) {
	const duration = 3 * time.Minute
	for _, test := range []struct {
		formatSender func(index int) string
		limit        int
	}{
		{func(int) string { return "192.0.2.1:5" }, maxConnectionReportCount},
		{func(index int) string { return fmt.Sprint("192.0.2.1:", index%65536) }, maxAddressReportCount},
		{func(int) string { return "192.0.2.1:" }, maxAddressReportCount},
		{func(index int) string { return fmt.Sprintf("2001:db8::%x:5", index%65536) }, maxAddressReportCount},
	} {
		for _, text := range []string{"0.60000.60000", "0.900.0", "0.0.60000", "59000.1000.0"} {
			var limiter ReportLimiter
			var audience Audience
			report, peakCount := ParseReport(text), 0
			for index := range 20_000 {
				now := duration / 20_000 * time.Duration(index)
				if limiter.Admit(report, ParseViewerAddress(test.formatSender(index)), now) {
					audience.Add(report, now)
				}
				viewerCount, _ := audience.Summarize(now)
				peakCount = max(peakCount, viewerCount)
			}
			_, viewingTime := audience.Summarize(duration)
			assert.LessOrEqual(t, peakCount, test.limit, "sender=%s report=%s", test.formatSender(0), text)
			assert.LessOrEqual(t, viewingTime, time.Duration(test.limit)*(duration+maxReportedTime), "sender=%s report=%s", test.formatSender(0), text)
			assert.True(t, limiter.Admit(report, ParseViewerAddress("198.51.100.1:5"), duration), "another address has its own limit")
			limiter.releaseExpired(time.Hour)
			assert.Zero(t, len(limiter.connectionCounts)+len(limiter.addressCounts)+limiter.trackedCount)
		}
	}
}

// The reports are those of the package player: each comes 1.5 s before the previous lease ends.
func TestPlayersBehindOneAddressAreAllAdmitted(t *testing.T) {
	const playerCount, playersPerConnection, lead = 500, 2, 1500 * time.Millisecond
	for _, interval := range []time.Duration{minReportInterval, maxReportInterval} {
		var limiter ReportLimiter
		random := rand.New(rand.NewPCG(1, 2))
		var leaseEnds, leaseDurations [playerCount]time.Duration
		for index := range leaseEnds {
			leaseEnds[index] = time.Duration(random.Int64N(int64(interval)))
		}
		for now := time.Duration(0); now < 10*time.Minute; now += 200 * time.Millisecond {
			for index, leaseEnd := range leaseEnds {
				if now >= leaseEnd-lead {
					duration := interval/2 + time.Duration(random.Int64N(int64(interval)))
					report := Report{LeaseDelay: max(leaseEnd-now, 0), LeaseDuration: duration, ViewingTime: (leaseDurations[index] + duration) / 2}
					sender := netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(1+index/playersPerConnection))
					require.True(t, limiter.Admit(report, sender, now), "interval=%v now=%v", interval, now)
					leaseEnds[index], leaseDurations[index] = now+report.LeaseDelay+duration, duration
				}
			}
		}
	}
}
