package packager

import "vaselka/internal/media"

// updateVersion moves the timeline to the current formats once no origin requires version 1. It never moves back,
// because version 1 cannot hold running cues or renamed rungs.
func (p *Packager) updateVersion() { p.isVersion1 = p.isVersion1 && p.config.RequiresVersion1() }

// convertToVersion1 removes the cues' states. The next record drops such cues, so each holds only those that it added.
func convertToVersion1(header *media.Header) {
	var cues []media.Cue
	for _, cue := range header.Cues {
		cues = append(cues, media.Cue{ID: cue.ID, StartDate: cue.StartDate, Attributes: cue.Attributes})
	}
	header.IsVersion1, header.Cues = true, cues
}
