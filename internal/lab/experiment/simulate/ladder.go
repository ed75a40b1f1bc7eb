package simulate

import (
	"fmt"

	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
)

// audioHeaderSize is the track fragment box of a part's nine or ten AAC frames.
const audioHeaderSize = 64 + 8*10

// rung takes its frame sizes from the synthetic encoder's rung referenceIndex, multiplied by videoScale.
type rung struct {
	media.Rung
	referenceIndex int
	videoScale     float64
	// audioSize is what audio adds to each part.
	audioSize int
}

func buildRungs(channels *scenario.Channels) (rungs []rung) {
	reference := encoder.GetLadder()
	for index, kbps := range channels.LadderKbps {
		next := rung{}
		for next.referenceIndex < len(reference)-1 && reference[next.referenceIndex].Bitrate < 1000*kbps {
			next.referenceIndex++
		}
		next.Rung = reference[next.referenceIndex]
		next.Name, next.Bitrate = fmt.Sprint(next.Name, "-", index), 1000*kbps
		rungs = append(rungs, next)
	}
	if rungs == nil {
		for index := range reference {
			rungs = append(rungs, rung{Rung: reference[index], referenceIndex: index})
		}
	}
	for index := range rungs {
		current := &rungs[index]
		current.videoScale = float64(current.Bitrate) / float64(reference[current.referenceIndex].Bitrate)
		if audioBitrate := 1000 * channels.AudioKbps; audioBitrate > 0 {
			current.Bitrate += audioBitrate
			current.audioSize = audioHeaderSize + audioBitrate/8/segmentPartCount
		}
	}
	return rungs
}
