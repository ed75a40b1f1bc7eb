package control

import (
	"cmp"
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
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
)

// usageQuery selects a range of dates, of which a zero one is no limit, and how it is divided.
type usageQuery struct {
	startDate, endDate time.Time
	// findPeriodStart returns the start of the period that has a date. It is nil if the range is not divided.
	findPeriodStart func(time.Time) time.Time
	selectors       []string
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
	query.selectors, err = parseLabelParameters(values)
	return query, err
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
	limit, err := parseLimit(values, maxListLimit)
	if err != nil {
		return list, err
	}
	query, err := parseUsageQuery(values)
	if err != nil {
		return list, err
	}
	labels, err := a.readUsageLabels(request.Context(), query.selectors)
	if err != nil {
		return list, err
	}
	sumChannel := func(ctx context.Context, channelID uint64) ([]admin.ChannelUsage, error) {
		if !labels.mayMatch(channelID) {
			return []admin.ChannelUsage{}, nil
		}
		return a.sumUsage(ctx, channelID, query, labels)
	}
	if !values.Has("channel") {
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

// usageRow sums up one period of a channel. labels has those that all of its usage shares.
type usageRow struct {
	archive.Usage
	replaySeconds float64
	labels        metadata.Labels
}

// usageRows is keyed by the start of a period.
type usageRows map[time.Time]*usageRow

// getRow returns the row to which the caller adds usage that has a date and labels.
func (r usageRows) getRow(query usageQuery, date time.Time, labels metadata.Labels) *usageRow {
	var periodStart time.Time
	if query.findPeriodStart != nil {
		periodStart = query.findPeriodStart(date)
	}
	if r[periodStart] == nil {
		r[periodStart] = &usageRow{labels: maps.Clone(labels)}
	}
	maps.DeleteFunc(r[periodStart].labels, func(key, value string) bool { return !labels.MatchesAll([]string{key + "=" + value}) })
	return r[periodStart]
}

// sumUsage returns a row for each period in which the channel has broadcast or been replayed, in ascending order.
func (a *API) sumUsage(ctx context.Context, channelID uint64, query usageQuery, known usageLabels) ([]admin.ChannelUsage, error) {
	latestLabels, err := known.readLatest(ctx, a.Archive, channelID)
	sums, channelName, isIncomplete := usageRows{}, "", errors.Is(err, archive.ErrDamaged)
	if err != nil && !isIncomplete {
		return nil, err
	}
	for recording, err := range a.Archive.ListRecordingsBetween(ctx, channelID, query.startDate, query.endDate) {
		if errors.Is(err, archive.ErrDamaged) || err == nil && recording.IsSummaryLost() {
			isIncomplete = true
			continue
		} else if err != nil {
			return nil, err
		}
		if labels := selectLabels(recording, latestLabels); labels.MatchesAll(query.selectors) {
			channelName, isIncomplete = cmp.Or(channelName, recording.ChannelName), isIncomplete || recording.IsUsageLost
			for _, hour := range recording.HourlyUsage {
				if usage := recording.SelectUsage(hour, query.startDate, query.endDate); usage.Duration > 0 {
					sums.getRow(query, hour.StartDate, labels).Add(usage)
				}
			}
		}
	}
	if err := a.addReplayUsage(ctx, sums, channelID, query, latestLabels); errors.Is(err, archive.ErrDamaged) {
		isIncomplete = true
	} else if err != nil {
		return nil, err
	}
	if isIncomplete && len(sums) == 0 {
		sums[time.Time{}] = new(usageRow)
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
			ChannelName: channelName, ChannelID: channelID, Labels: sums[date].labels, PeriodStartDate: date, Usage: describeUsage(sums[date].Usage),
			ReplayViewerSeconds: math.Round(1000*sums[date].replaySeconds) / 1000, IsIncomplete: isIncomplete,
		})
	}
	return rows, nil
}

// addReplayUsage gives each hour of replays the labels of the channel's last broadcast that had started by its end.
func (a *API) addReplayUsage(ctx context.Context, sums usageRows, channelID uint64, query usageQuery, labels metadata.Labels) error {
	hours, hoursErr := a.Archive.ListReplayUsage(ctx, channelID, query.startDate, query.endDate)
	hours = slices.SortedFunc(slices.Values(hours), func(a, b *archive.ReplayHour) int { return b.StartDate.Compare(a.StartDate) })
	addHours := func(startDate time.Time, labels metadata.Labels) {
		for ; len(hours) > 0 && hours[0].StartDate.Add(time.Hour).After(startDate); hours = hours[1:] {
			if seconds := hours[0].SelectSeconds(query.startDate, query.endDate); seconds > 0 && labels.MatchesAll(query.selectors) {
				sums.getRow(query, hours[0].StartDate, labels).replaySeconds += seconds
			}
		}
	}
	if len(hours) == 0 {
		return hoursErr
	}
	for recording, err := range a.Archive.ListRecordingsBetween(ctx, channelID, time.Time{}, hours[0].StartDate.Add(time.Hour)) {
		if errors.Is(err, archive.ErrDamaged) || err == nil && recording.IsSummaryLost() {
			continue
		} else if err != nil {
			return err
		}
		if addHours(recording.StartDate, selectLabels(recording, labels)); len(hours) == 0 {
			break
		}
	}
	addHours(time.Time{}, labels)
	return hoursErr
}
