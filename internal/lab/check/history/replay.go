package history

// Replay reports a piece of a recording, as it was after its broadcast had ended. There are three kinds.
//
// With only Channel, it says that the channel is recorded, and precedes the channel's other events. With BroadcastID and no Rung, it is an
// entry of the channel's history. With Rung, it is that rung's next segment.
type Replay struct {
	Channel     string `json:"channel"`
	BroadcastID string `json:"broadcast_id,omitempty"`
	StartTime   Time   `json:"start_time,omitempty"`
	// Cues has each revision. IsEnd reports that the cue ended with it.
	Cues  []Cue    `json:"cues,omitempty"`
	Rung  string   `json:"rung,omitempty"`
	IsGap bool     `json:"gap,omitempty"`
	Parts []*Media `json:"parts,omitempty"`
	// Captions has the text of each caption of an entry, as often as viewers get it.
	Captions []string `json:"captions,omitempty"`
}
