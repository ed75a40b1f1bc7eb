package media

// MaxRungCount is the largest number of rungs in a ladder.
const MaxRungCount = 8

// Rung describes one rendition of a channel.
type Rung struct {
	// Name is the rung's URL path element, such as "480p". It is unique within a ladder.
	Name   string `json:"name"`
	Width  int    `json:"width"`
	Height int    `json:"height"`
	// Bitrate is the nominal mean rate in bit/s.
	Bitrate int `json:"bitrate"`
	// Codecs is the RFC 6381 list for the CODECS attribute, such as "avc1.42c01f,mp4a.40.2".
	Codecs string `json:"codecs"`
	// FrameRate is the highest sustained number of frames per second, or 0 if it is unknown. The native protocol omits it.
	FrameRate float64 `json:"frame_rate,omitempty"`
	// HasCaptions reports that the broadcast's video has had CEA-608 captions. The packager sets it.
	HasCaptions bool `json:"has_captions,omitempty"`
	// CaptionLanguage is the BCP 47 tag of the broadcast's Captions, or empty until it has had one. The packager sets it.
	CaptionLanguage string `json:"caption_language,omitempty"`
	// IsTranscoded reports that an ingest node encodes the rung.
	IsTranscoded bool `json:"transcoded,omitempty"`
}

// Ladder lists a channel's rungs in ascending order of bitrate.
type Ladder []Rung

// FindRung returns the index of the rung with the given name, or -1.
func (l Ladder) FindRung(name string) int {
	for index := range l {
		if l[index].Name == name {
			return index
		}
	}
	return -1
}

// InheritCaptions makes every rung declare the captions that any rung of source declares.
func (l Ladder) InheritCaptions(source Ladder) {
	for _, declared := range source {
		for index := range l {
			l[index].HasCaptions = l[index].HasCaptions || declared.HasCaptions
			if declared.CaptionLanguage != "" && (l[index].CaptionLanguage == "" || l[index].CaptionLanguage == UnknownLanguage) {
				l[index].CaptionLanguage = declared.CaptionLanguage
			}
		}
	}
}

// GetCaptionLanguage returns the CaptionLanguage that all rungs have.
func (l Ladder) GetCaptionLanguage() string {
	if len(l) == 0 {
		return ""
	}
	return l[0].CaptionLanguage
}
