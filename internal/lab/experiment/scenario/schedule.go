package scenario

import (
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

// Session is one viewer's stay on one channel.
type Session struct {
	// Slot identifies the sequence of sessions that this one belongs to, and Ordinal counts that sequence from 0.
	// The pair is unique over all shards.
	Slot    int
	Ordinal int
	// Audience is an index into Scenario.Audiences.
	Audience int
	// Channel is the channel's number, from 1.
	Channel int
	// NextChannel follows Channel in the viewer's feed, even if the viewer leaves first. It is 0 if the audience does not swipe.
	NextChannel int
	Join, Leave time.Duration
	// IsSwipe reports that the viewer of the slot's previous session continues, with the same Viewer value.
	IsSwipe bool
	Viewer  Viewer
	// IsRecorded reports that the session belongs to the history sample.
	IsRecorded bool
}

// Viewer holds what stays the same while a viewer swipes.
type Viewer struct {
	// Seed initializes the viewer's own random choices, such as packet losses.
	Seed uint64
	// TraceDraw selects a trace from the mix, and TraceOffsetDraw the fraction of the trace that has elapsed at
	// Arrival. Both are uniform in [0, 1).
	TraceDraw, TraceOffsetDraw float64
	// Arrival is the Join time of the viewer's first session.
	Arrival time.Duration
	// ABR is a key of Audience.ABR, or empty for the default player.
	ABR string
	// Region counts from 1, and is 0 without regions.
	Region int
}

// Schedule generates the sessions of one shard. A slot is one unit of an audience's size: it holds one session at a
// time, and its sessions depend only on the scenario, the shard and the slot number. Time and memory are therefore
// proportional to the shard's size, not to the scenario's.
type Schedule struct {
	scenario   *Scenario
	shard      Shard
	popularity popularity
	// abrNames holds each audience's sorted ABR keys.
	abrNames [][]string
}

// NewSchedule returns the schedule of one shard.
func (s *Scenario) NewSchedule(shard Shard) *Schedule {
	schedule := &Schedule{
		scenario:   s,
		shard:      shard,
		popularity: newPopularity(s.Channels, shard.findGroup()),
	}
	if s.Cluster.RegionCount > 0 { // The viewers of each region watch the hosts of all.
		schedule.popularity = newPopularity(s.Channels, OnlyShard.findGroup())
	}
	for _, audience := range s.Audiences {
		schedule.abrNames = append(schedule.abrNames, slices.Sorted(maps.Keys(audience.ABR)))
	}
	return schedule
}

// SelectChannel maps a draw in [0, 1) to the number of a channel that the shard's viewers watch, by popularity.
func (s *Schedule) SelectChannel(draw float64) int { return s.popularity.selectChannel(draw) }

// Slots yields the shard's slots in ascending order of number.
func (s *Schedule) Slots() iter.Seq[*Slot] {
	return func(yield func(*Slot) bool) {
		first := 0
		for audienceIndex, audience := range s.scenario.Audiences {
			start, end := s.shard.SelectRange(audience.ViewerCount)
			for number := first + start; number < first+end; number++ {
				if !yield(s.newSlot(audienceIndex, number)) {
					return
				}
			}
			first += audience.ViewerCount
		}
	}
}

// Sessions yields every session of the shard, slot by slot.
func (s *Schedule) Sessions() iter.Seq[Session] {
	return func(yield func(Session) bool) {
		for slot := range s.Slots() {
			for session, exists := slot.Next(); exists; session, exists = slot.Next() {
				if !yield(session) {
					return
				}
			}
		}
	}
}

// Slot generates consecutive sessions: each joins when the previous one leaves.
type Slot struct {
	schedule *Schedule
	audience *Audience
	random   *rand.Rand
	// source is that of random.
	source *rand.PCG
	// next has the fields that the previous session determines.
	next Session
	// departure is the time at which the current viewer leaves.
	departure time.Duration
}

func (s *Schedule) newSlot(audienceIndex, number int) *Slot {
	audience := &s.scenario.Audiences[audienceIndex]
	source := rand.NewPCG(s.scenario.Seed, uint64(number))
	random := rand.New(source)
	join := audience.Start + time.Duration(random.Float64()*float64(audience.Ramp))
	// Evenly spaced slots give an exact sample size, and every audience and shard its share.
	sampleSize, viewerCount := s.scenario.History.ViewerCount, s.scenario.CountViewers()
	isRecorded := (number+1)*sampleSize/viewerCount > number*sampleSize/viewerCount
	return &Slot{
		schedule: s, audience: audience, random: random, source: source,
		next: Session{Slot: number, Audience: audienceIndex, Join: join, IsRecorded: isRecorded},
	}
}

// Audience returns the audience that the slot belongs to.
func (s *Slot) Audience() *Audience { return s.audience }

// IsRecorded reports whether the slot belongs to the history sample.
func (s *Slot) IsRecorded() bool { return s.next.IsRecorded }

// Next returns the slot's next session, or false after the last one.
func (s *Slot) Next() (Session, bool) {
	session := s.next
	if session.Join >= s.audience.End {
		return Session{}, false
	}
	if !session.IsSwipe {
		session.Viewer = s.drawViewer(session)
		s.departure = s.drawEnd(session.Join, s.audience.MeanStay, s.audience.End)
	}
	session.Channel = s.drawChannel(s.random)
	session.Leave = s.drawEnd(session.Join, s.audience.MeanSwipeInterval, s.departure)
	if s.audience.MeanSwipeInterval != 0 {
		session.NextChannel = s.drawChannel(rand.New(new(*s.source))) // A swipe's first draw is its channel.
	}

	s.next = session
	s.next.Ordinal++
	s.next.Join = session.Leave
	s.next.IsSwipe = session.Leave < s.departure
	return session, true
}

func (s *Slot) drawViewer(session Session) Viewer {
	return Viewer{
		Seed:            s.random.Uint64(),
		TraceDraw:       s.random.Float64(),
		TraceOffsetDraw: s.random.Float64(),
		Arrival:         session.Join,
		ABR:             s.drawABR(s.schedule.abrNames[session.Audience]),
		Region:          s.schedule.selectViewerRegion(s.audience, session.Slot),
	}
}

// drawABR consumes one random number for any mix, so that a change of players leaves the schedule unchanged.
func (s *Slot) drawABR(names []string) string {
	sum := 0.0
	for _, name := range names {
		sum += s.audience.ABR[name]
	}
	remainder, selected := s.random.Float64()*sum, ""
	for _, name := range names {
		if weight := s.audience.ABR[name]; weight > 0 && remainder >= 0 {
			remainder, selected = remainder-weight, name
		}
	}
	return selected
}

// drawChannel draws independently of the previous channel. Excluding that channel would move viewers from the
// popular channels to the others with every swipe.
func (s *Slot) drawChannel(random *rand.Rand) int {
	if s.audience.Channel != 0 {
		return s.audience.Channel
	}
	return s.schedule.SelectChannel(random.Float64())
}

// drawEnd adds an exponentially distributed interval to start. It returns limit if that is earlier or mean is 0.
func (s *Slot) drawEnd(start, mean, limit time.Duration) time.Duration {
	if mean == 0 {
		return limit
	}
	return min(start+time.Millisecond+time.Duration(s.random.ExpFloat64()*float64(mean)), limit)
}
