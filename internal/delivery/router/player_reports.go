package router

import (
	"strings"
	"time"

	"vaselka/internal/cluster/status"
	"vaselka/internal/delivery/cmcd"
	"vaselka/internal/transport/clientshare"
)

// recordPlayerReport counts the CMCD of a request for a broadcasting channel. A viewer who reaches no edge can report
// only here. Its missed time counts, but not its stalls, because a router cannot limit them by the viewers of an address.
func (s *session) recordPlayerReport(channel, text string, now time.Time) {
	report := cmcd.Parse(text, "")
	report.HasStalled = false
	if s.meter.LimitReport(&report, now); report.WatchedTime > 0 {
		report.Source = clientshare.IdentifySource(s.connection.ReadPeerAddress())
		// The name is a substring of a request, which must not stay in memory.
		counter, _ := s.router.playerReports.LoadOrStore(strings.Clone(channel), new(cmcd.Counter))
		counter.(*cmcd.Counter).Add(report, now)
	}
}

// FillReport implements status.Source.
func (r *Router) FillReport(report *status.Report) {
	now := time.Now()
	for channel, counter := range r.playerReports.Range {
		if audience := counter.(*cmcd.Counter).Summarize(now); audience == (status.Audience{}) {
			r.playerReports.Delete(channel)
		} else {
			report.UpdateChannel(channel.(string), func(entry *status.Channel) { entry.Audience = audience })
		}
	}
}
