package loadgen

import (
	"slices"
	"strings"
	"time"

	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media/hls"
	"vaselka/player"
)

// maxChannelCount exceeds the number of swipes during which a request can be on a modelled uplink.
const maxChannelCount = 8

// channel is what a transport knows about a channel that its player requests.
type channel struct {
	// directory ends the directory of each of its requests.
	directory string
	// id is that of the synthetic frames which its media must consist of.
	id encoder.ChannelID
	// extraSourceDelay is the source delay beyond encoder.IngestDelay, and extraDateDelay the share of it that program
	// dates show.
	extraSourceDelay, extraDateDelay time.Duration
	// nextPosition cannot be published before earliestPublication.
	nextPosition        player.Position
	earliestPublication time.Duration
	// captureEnd is when the capture of the part before nextPosition ended.
	captureEnd time.Duration
}

func newChannel(channels *scenario.Channels, number int) *channel {
	name := channels.FormatName(number)
	created := &channel{
		directory: hls.PathPrefix + name + "/", id: encoder.HashChannel(name),
		extraSourceDelay: channels.SelectSourceDelay(number) - encoder.IngestDelay,
	}
	if channels.SourceClock == scenario.SourceClockTrusted {
		created.extraDateDelay = created.extraSourceDelay
	}
	return created
}

// selectChannels follows a join or a swipe.
func (t *transport) selectChannels(channels *scenario.Channels, planned scenario.Session) {
	if t.channel = t.addChannel(newChannel(channels, planned.Channel)); planned.NextChannel != 0 {
		t.addChannel(newChannel(channels, planned.NextChannel))
	}
}

// addChannel returns the known channel with the same ID, if there is one.
func (t *transport) addChannel(added *channel) *channel {
	if index := slices.IndexFunc(t.channels, func(known *channel) bool { return known.id == added.id }); index >= 0 {
		added = t.channels[index]
		t.channels = slices.Delete(t.channels, index, index+1)
	}
	t.channels = slices.Insert(t.channels[:min(len(t.channels), maxChannelCount-1)], 0, added)
	return added
}

// findChannel returns the viewed channel for a directory that the viewer has never selected, so that its media is invalid.
func (t *transport) findChannel(directory string) *channel {
	if !strings.HasSuffix(directory, t.channel.directory) {
		for _, known := range t.channels {
			if strings.HasSuffix(directory, known.directory) {
				return known
			}
		}
	}
	return t.channel
}
