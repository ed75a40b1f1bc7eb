package origin

import (
	"math"

	"vaselka/internal/media"
)

// describeForRecording gives a part 0 what an archiver cannot know if it is late or cut off from etcd.
func (b *broadcast) describeForRecording(header *media.Header) {
	header.ViewerCount, header.IsDescribed = min(b.audience.getWatched().ViewerCount, math.MaxInt32), true
	if channel := b.service.config.Channels.Cached(b.writer.Channel).Value; channel.ID == b.writer.ChannelID {
		b.unrecordedRungs = media.AllRungs &^ channel.Settings.SelectRecordedRungs(header.Ladder)
	}
	header.UnrecordedRungs = b.unrecordedRungs
}
