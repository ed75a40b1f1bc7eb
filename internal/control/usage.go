package control

import (
	"context"
	"errors"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/control/admin"
)

// usageQuery selects a range of dates, of which a zero one is no limit, and how it is divided.
type usageQuery struct {
	startDate, endDate time.Time
	// findPeriodStart returns the start of the period that has a date. It is nil if the range is not divided.
	findPeriodStart func(time.Time) time.Time
}

var periods = map[string]func(time.Time) time.Time{
	"hour":  func(date time.Time) time.Time { return date.Truncate(time.Hour) },
	"day":   func(date time.Time) time.Time { return date.Truncate(24 * time.Hour) },
	"month": func(date time.Time) time.Time { return time.Date(date.Year(), date.Month(), 1, 0, 0, 0, 0, time.UTC) },
}

func parseUsageQuery(values url.Values) (query usageQuery, err error) {
	if query.startDate, err = parseDateParameter(values, "start_date"); err != nil {
		return query, err
	}
	if query.endDate, err = parseDateParameter(values, "end_date"); err != nil {
		return query, err
	}
	if !query.endDate.IsZero() && !query.startDate.Before(query.endDate) {
		return query, newError(http.StatusBadRequest, "end_date is %q, expected a date after start_date", values.Get("end_date"))
	}
	if query.findPeriodStart = periods[values.Get("period")]; query.findPeriodStart == nil && values.Get("period") != "" {
		return query, newError(http.StatusBadRequest, "period is %.40q, expected hour, day or month", values.Get("period"))
	}
	return query, nil
}

func parseDateParameter(values url.Values, name string) (time.Time, error) {
	text := strings.ReplaceAll(values.Get(name), " ", "+") // That is how an offset's "+" arrives if the client has not escaped it.
	if text == "" {
		return time.Time{}, nil
	}
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if date, err := time.Parse(layout, text); err == nil && date.Unix() >= 0 {
			return date.UTC(), nil
		}
	}
	return time.Time{}, newError(http.StatusBadRequest, "%s is %.40q, expected a date such as 2027-01-07 or 2027-01-07T18:00:00Z", name, values.Get(name))
}

func (a *API) listUsage(request *http.Request, _ noBody) (list admin.UsageList, err error) {
	values := request.URL.Query()
	limit, err := parseLimit(values, maxListLimit, "channel", "label", "start_date", "end_date", "period")
	if err != nil {
		return list, err
	}
	query, err := parseUsageQuery(values)
	if err != nil {
		return list, err
	}
	isSelected, err := a.selectByLabels(request.Context(), values)
	if err != nil {
		return list, err
	}
	sumChannel := func(ctx context.Context, channelID uint64) ([]admin.ChannelUsage, error) {
		if !isSelected(channelID) {
			return []admin.ChannelUsage{}, nil
		}
		return a.sumUsage(ctx, channelID, query)
	}
	if values.Get("channel") == "" {
		list.Usage, list.NextAfter, err = readChannelPage(request.Context(), a.Archive, values.Get("after"), limit, sumChannel)
		return list, err
	}
	request.SetPathValue("name", values.Get("channel"))
	channel, err := a.findChannel(request)
	if err == nil {
		list.Usage, err = sumChannel(request.Context(), channel.Value.ID)
	}
	return list, err
}

// selectByLabels returns a filter of channel IDs. A deleted channel has no labels.
func (a *API) selectByLabels(ctx context.Context, values url.Values) (isSelected func(channelID uint64) bool, err error) {
	selectors, err := parseLabelParameters(values)
	if err != nil || len(selectors) == 0 {
		return func(uint64) bool { return true }, err
	}
	_ = waitUntilConfirmed(ctx, a.Channels.Table) // Without etcd, the cache decides.
	selected := map[uint64]bool{}
	for _, entry := range a.Channels.ListCached() {
		selected[entry.Value.ID] = entry.Value.Settings.Labels.MatchesAll(selectors)
	}
	return func(channelID uint64) bool { return selected[channelID] }, nil
}

// sumUsage returns a row for each period in which the channel has broadcast or been replayed, in ascending order.
func (a *API) sumUsage(ctx context.Context, channelID uint64, query usageQuery) ([]admin.ChannelUsage, error) {
	sums, channelName, isIncomplete := map[time.Time]archive.Usage{}, "", false
	for recording, err := range a.Archive.ListRecordingsBetween(ctx, channelID, query.startDate, query.endDate) {
		if errors.Is(err, archive.ErrDamaged) {
			isIncomplete = true
			continue
		} else if err != nil {
			return nil, err
		}
		if channelName == "" {
			channelName = recording.ChannelName
		}
		query.addRecording(sums, recording)
	}
	replaySeconds, err := a.sumReplayUsage(ctx, channelID, query)
	if errors.Is(err, archive.ErrDamaged) {
		isIncomplete = true
	} else if err != nil {
		return nil, err
	}
	for date := range replaySeconds {
		if _, hasBroadcast := sums[date]; !hasBroadcast {
			sums[date] = archive.Usage{}
		}
	}
	if isIncomplete && len(sums) == 0 {
		sums[time.Time{}] = archive.Usage{}
	}
	if channelName == "" && len(sums) > 0 {
		stored, err := a.readArchivedChannel(ctx, channelID)
		if channelName = stored.Name; err != nil {
			return nil, err
		}
	}
	rows := []admin.ChannelUsage{}
	for _, date := range slices.SortedFunc(maps.Keys(sums), time.Time.Compare) {
		rows = append(rows, admin.ChannelUsage{
			ChannelName: channelName, ChannelID: channelID, PeriodStartDate: date, Usage: describeUsage(sums[date]),
			ReplayViewerSeconds: math.Round(1000*replaySeconds[date]) / 1000, IsIncomplete: isIncomplete,
		})
	}
	return rows, nil
}

// sumReplayUsage returns the replayed seconds by the start of their period.
func (a *API) sumReplayUsage(ctx context.Context, channelID uint64, query usageQuery) (map[time.Time]float64, error) {
	hours, err := a.Archive.ListReplayUsage(ctx, channelID, query.startDate, query.endDate)
	sums := map[time.Time]float64{}
	for _, hour := range hours {
		var periodStart time.Time
		if query.findPeriodStart != nil {
			periodStart = query.findPeriodStart(hour.StartDate)
		}
		if seconds := hour.SelectSeconds(query.startDate, query.endDate); seconds > 0 {
			sums[periodStart] += seconds
		}
	}
	return sums, err
}

// addRecording adds to sums, whose keys are the starts of periods.
func (q usageQuery) addRecording(sums map[time.Time]archive.Usage, recording *archive.Recording) {
	for _, hour := range recording.HourlyUsage {
		usage, periodStart := recording.SelectUsage(hour, q.startDate, q.endDate), time.Time{}
		if q.findPeriodStart != nil {
			periodStart = q.findPeriodStart(hour.StartDate)
		}
		if usage.Duration > 0 {
			usage.Add(sums[periodStart])
			sums[periodStart] = usage
		}
	}
}
