package replay

import (
	"bytes"
	"context"
	"encoding/hex"
	"slices"
	"strings"

	"vaselka/internal/archive"
	"vaselka/internal/media"
	"vaselka/internal/media/aac"
	"vaselka/internal/media/fmp4"
)

// Stock players cannot gain or lose a track while they play. So a playlist that has audio, or may still get it, lists each segment
// without audio under another name, with silence.

// audioConfig is an AudioSpecificConfig, or empty for no audio.
type audioConfig string

const (
	// defaultAudioConfig is AAC-LC in stereo at 48 kHz.
	defaultAudioConfig audioConfig = "\x11\x90"
	// silencePrefix and a config in hexadecimal start the file name of media with added silence.
	silencePrefix = "silence-"
)

func (c audioConfig) formatHexadecimal() string { return hex.EncodeToString([]byte(c)) }

func (c audioConfig) hasSilence() bool {
	const maxSize = 8
	return len(c) <= maxSize && aac.BuildSilentFrame([]byte(c)).Data != nil
}

// selectSilence returns the config of the silence that stands for audio of c.
func (c audioConfig) selectSilence() audioConfig {
	if c == "" || c.hasSilence() {
		return c
	}
	return defaultAudioConfig
}

// parseSilence accepts only results of formatHexadecimal.
func parseSilence(text string) (_ audioConfig, isValid bool) {
	decoded, _ := hex.DecodeString(text) // A malformed text does not give the same text back.
	config := audioConfig(decoded)
	return config, config.formatHexadecimal() == text && config.hasSilence()
}

// readAudioConfig takes a malformed init section for one without audio.
func readAudioConfig(initSection []byte) audioConfig {
	format, _ := fmp4.ReadFormat(initSection)
	return audioConfig(format.AudioConfig)
}

// findPlaylistAudio returns the first audio format of the playlists for listed, and whether it is that of added silence.
func findPlaylistAudio(ctx context.Context, recording *archive.Recording, listed segmentRange) (_ audioConfig, isSilence bool, _ error) {
	var previousSection []byte
	for segment, err := range recording.Segments(ctx, listed.firstNumber, listed.endNumber) {
		if err != nil {
			return "", false, err
		}
		initSection := selectSource(segment, recording.Ladder[0]).initSection
		if bytes.Equal(initSection, previousSection) {
			continue
		}
		if config := readAudioConfig(initSection); config != "" && segment.Number == listed.firstNumber {
			return config, false, nil
		} else if config != "" {
			return config.selectSilence(), true, nil
		}
		previousSection = initSection
	}
	if listed.isFinal {
		return "", false, nil
	}
	return defaultAudioConfig, true, nil
}

// declareAudio returns a copy of ladder whose Codecs name an audio codec if and only if config is not empty.
func declareAudio(ladder media.Ladder, config audioConfig) media.Ladder {
	ladder = slices.Clone(ladder)
	format, err := aac.ParseFormat([]byte(config))
	for index := range ladder {
		switch videoCodec, _, hasAudio := strings.Cut(ladder[index].Codecs, ",mp4a."); {
		case config == "":
			ladder[index].Codecs = videoCodec
		case !hasAudio && videoCodec != "" && err == nil:
			ladder[index].Codecs += "," + format.Codec
		}
	}
	return ladder
}

// hasSeveralInitSections reports whether the init section of rung changes within listed.
func hasSeveralInitSections(ctx context.Context, recording *archive.Recording, listed segmentRange, rung media.Rung) (bool, error) {
	var firstSection []byte
	for segment, err := range recording.Segments(ctx, listed.firstNumber, listed.endNumber) {
		if err != nil {
			return false, err
		}
		if initSection := selectSource(segment, rung).initSection; firstSection == nil {
			firstSection = initSection
		} else if !bytes.Equal(initSection, firstSection) {
			return true, nil
		}
	}
	return false, nil
}
