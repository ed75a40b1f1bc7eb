package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"vaselka/internal/archive/objectstore"
	"vaselka/internal/cluster/status"
)

const (
	monthLayout = "2006-01"
	// openUsageDuration is how long after its start an hour takes counters, and so the longest outage of the store that loses none.
	openUsageDuration = 4 * time.Hour
)

// replayMonth is the stored replay usage of one channel in one month, by the Unix time of each hour. Each hour has its own checksum.
type replayMonth struct {
	hours map[int64]*ReplayHour
	// damagedHours are stored as they were read, so the usage stays incomplete while the other hours keep counting.
	damagedHours map[int64]json.RawMessage
}

// ReplayHour is the duration of the recorded media that edges have served of a channel between two dates of one hour.
type ReplayHour struct {
	StartDate time.Time `json:"start_date"`
	EndDate   time.Time `json:"end_date"`
	Seconds   float64   `json:"seconds"`
	// CountedSeconds has what Seconds includes of each status.ReplayCounter, so none is counted twice. It is nil once the hour is closed.
	CountedSeconds map[uint64]float64 `json:"counted_seconds,omitempty"`
}

// SelectSeconds returns the share that is in [startDate, endDate), where a zero date is no limit.
func (h *ReplayHour) SelectSeconds(startDate, endDate time.Time) float64 {
	if endDate.IsZero() || endDate.After(h.EndDate) {
		endDate = h.EndDate
	}
	return h.Seconds * max(endDate.Sub(selectLater(startDate, h.StartDate)).Seconds(), 0) / max(h.EndDate.Sub(h.StartDate), 1).Seconds()
}

func getReplayUsagePrefix(channelID uint64) string {
	return fmt.Sprintf("v1/replay-usage/%016x/", channelID)
}

func (a *Archive) readReplayMonth(ctx context.Context, key string) (replayMonth, objectstore.Version, error) {
	month := replayMonth{map[int64]*ReplayHour{}, map[int64]json.RawMessage{}}
	data, version, err := a.store.Get(ctx, key)
	if errors.Is(err, ErrNotFound) {
		return month, "", nil
	} else if err != nil {
		return month, "", err
	}
	if !json.Valid(data) || data[0] != '{' {
		return month, "", fmt.Errorf("%s: %w", key, ErrDamaged)
	}
	// Unmarshal would hide an hour whose key has become that of another.
	decoder := json.NewDecoder(bytes.NewReader(data))
	for _, _ = decoder.Token(); decoder.More(); { // No error is possible in valid JSON.
		name, _ := decoder.Token()
		var encoded json.RawMessage
		_ = decoder.Decode(&encoded)
		seconds, err := strconv.ParseInt(fmt.Sprint(name), 10, 64)
		if err != nil || month.hours[seconds] != nil || month.damagedHours[seconds] != nil {
			return month, "", fmt.Errorf("%s has the invalid or repeated hour %q: %w", key, name, ErrDamaged)
		}
		if hour, err := decodeJSON[ReplayHour](encoded); err == nil && hour.StartDate.Truncate(time.Hour).Unix() == seconds {
			month.hours[seconds] = &hour
		} else {
			month.damagedHours[seconds] = encoded
		}
	}
	return month, version, nil
}

func (m replayMonth) encode() ([]byte, error) {
	encoded := maps.Clone(m.damagedHours)
	for seconds, hour := range m.hours {
		encoded[seconds] = encodeJSON(hour)
	}
	return json.Marshal(encoded)
}

// addCounter reports whether it has changed the month.
func (m replayMonth) addCounter(counter status.ReplayCounter) bool {
	key := counter.StartDate.Truncate(time.Hour).Unix()
	if m.damagedHours[key] != nil {
		return false
	} else if m.hours[key] == nil {
		m.hours[key] = &ReplayHour{StartDate: counter.StartDate, CountedSeconds: map[uint64]float64{}}
	}
	hour := m.hours[key]
	if hour.CountedSeconds == nil || counter.Seconds <= hour.CountedSeconds[counter.ID] {
		return false
	}
	hour.Seconds, hour.CountedSeconds[counter.ID] = hour.Seconds+counter.Seconds-hour.CountedSeconds[counter.ID], counter.Seconds
	if hour.EndDate = selectLater(hour.EndDate, counter.EndDate); counter.StartDate.Before(hour.StartDate) {
		hour.StartDate = counter.StartDate
	}
	return true
}

// AddReplayUsage stores what is new in the counters of one channel. Any number of callers may repeat it with any of their values.
func (a *Archive) AddReplayUsage(ctx context.Context, channelID uint64, counters []status.ReplayCounter, now time.Time) error {
	countersByKey := map[string][]status.ReplayCounter{}
	for _, counter := range counters {
		if key := getReplayUsagePrefix(channelID) + counter.StartDate.UTC().Format(monthLayout); counter.Seconds > 0 {
			countersByKey[key] = append(countersByKey[key], counter)
		}
	}
	for key, counters := range countersByKey {
		month, version, err := a.readReplayMonth(ctx, key)
		if err != nil {
			return err
		}
		isChanged := false
		for _, counter := range counters {
			isChanged = month.addCounter(counter) || isChanged
		}
		// An edge's clock must agree that an hour is over, because a closed hour never opens again.
		edgeDate := slices.MinFunc(counters, func(a, b status.ReplayCounter) int { return a.EndDate.Compare(b.EndDate) }).EndDate
		for _, hour := range month.hours {
			if min(now.Sub(hour.StartDate), edgeDate.Sub(hour.StartDate)) > openUsageDuration {
				hour.CountedSeconds = nil
			}
		}
		data, err := month.encode()
		if err == nil && isChanged {
			_, err = a.store.CompareAndSwap(ctx, key, version, data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// HasReplayCounter reports whether the store has all of a counter that it will ever take.
func (a *Archive) HasReplayCounter(ctx context.Context, counter status.ReplayCounter) (bool, error) {
	month, _, err := a.readReplayMonth(ctx, getReplayUsagePrefix(counter.ChannelID)+counter.StartDate.UTC().Format(monthLayout))
	return err == nil && !month.addCounter(counter), err
}

// ListReplayUsage returns, in any order, the hours of the months that overlap [startDate, endDate), where a zero date is no limit.
// With ErrDamaged, it returns those that are intact.
func (a *Archive) ListReplayUsage(ctx context.Context, channelID uint64, startDate, endDate time.Time) (hours []*ReplayHour, damageErr error) {
	prefix := getReplayUsagePrefix(channelID)
	for entry, err := range a.store.List(ctx, prefix, "") {
		if err != nil {
			return nil, err
		}
		// A directory also lists the temporary file of a write.
		monthStart, err := time.Parse(monthLayout, strings.TrimPrefix(entry.Key, prefix))
		if err != nil || !monthStart.AddDate(0, 1, 0).After(startDate) || !endDate.IsZero() && !monthStart.Before(endDate) {
			continue
		}
		month, _, err := a.readReplayMonth(ctx, entry.Key)
		if errors.Is(err, ErrDamaged) {
			damageErr = err
			continue
		} else if err != nil {
			return nil, err
		}
		if len(month.damagedHours) > 0 {
			damageErr = fmt.Errorf("%s has %d damaged hours: %w", entry.Key, len(month.damagedHours), ErrDamaged)
		}
		hours = slices.AppendSeq(hours, maps.Values(month.hours))
	}
	return hours, damageErr
}
