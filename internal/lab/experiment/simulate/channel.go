package simulate

import (
	"math/rand/v2"
	"time"

	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
)

const (
	partFrameCount = encoder.DefaultFrameRate / segmentPartCount
	frameDuration  = time.Second / encoder.DefaultFrameRate
	// pipelineDelay is the time from a part's last frame at the origin to its publication at an idle edge.
	pipelineDelay = 8 * time.Millisecond

	// fragmentHeaderSize is the moof box and mdat header of a part without a keyframe.
	fragmentHeaderSize = 100 + 8*partFrameCount
	initSectionSize    = 650
)

// channel is a broadcast that never fails, by default with the synthetic encoder's frame sizes.
type channel struct {
	session     encoder.Session
	catalog     *catalog
	sourceDelay time.Duration
	rungs       []rung
	// startTime is the capture time of part 0.
	startTime time.Duration
	// partSizes, unless it is nil, replaces the sizes of session.
	partSizes [][]int
}

func newChannel(description *scenario.Scenario, number int, rungs []rung) *channel {
	created := &channel{
		session:   encoder.NewSession(description.Channels.FormatName(number), description.Seed, firstCaptureDate),
		startTime: -media.Retention, sourceDelay: description.Channels.SelectSourceDelay(number), rungs: rungs,
	}
	if !description.Channels.IsSynchronized {
		random := rand.New(rand.NewPCG(description.Seed, uint64(created.session.Channel)))
		created.startTime -= time.Duration(random.Int64N(int64(time.Second)))
	}
	return created
}

func (c *channel) captureTime(partIndex int) time.Duration {
	return c.startTime + time.Duration(partIndex)*media.PartTarget
}

func (c *channel) publicationTime(partIndex int) time.Duration {
	return c.captureTime(partIndex+1) - frameDuration + c.sourceDelay + pipelineDelay
}

func (c *channel) findNewestPart(now time.Duration) int {
	return int((now - c.publicationTime(0)) / media.PartTarget)
}

func (c *channel) partSize(rungIndex, partIndex int) int {
	if c.partSizes != nil {
		return c.partSizes[partIndex%len(c.partSizes)][rungIndex]
	}
	selected, videoSize := &c.rungs[rungIndex], 0
	for frameIndex := range partFrameCount {
		videoSize += c.session.FrameSize(selected.referenceIndex, partIndex*partFrameCount+frameIndex)
	}
	return fragmentHeaderSize + int(selected.videoScale*float64(videoSize)) + selected.audioSize
}
