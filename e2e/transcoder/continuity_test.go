//go:build e2e

package transcoder_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/ingest/transcoder"
	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	"vaselka/internal/media/bitstream"
)

// countMarkedLosses requires that each frame shows the intact picture of its time, and that exactly those after a hole are marked keyframes.
func countMarkedLosses(t *testing.T, outputs result) (count int) {
	pictures, indexes := outputs.listPictures(), outputs.decodeCounter(t)
	for position, picture := range pictures[1:] {
		require.EqualValues(t, (picture.DecodeTime-pictures[0].DecodeTime)/frameDuration, indexes[position+1])
		omittedCount := indexes[position+1] - indexes[position] - 1
		require.Equal(t, omittedCount != 0, picture.FollowsLoss, "%d pictures are omitted before picture %d", omittedCount, indexes[position+1])
		if picture.FollowsLoss {
			require.True(t, picture.IsKeyframe)
			count++
		}
	}
	return count
}

func TestVideoResumesAfterALossWithIntactPictures(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]string{
		"H.265":         x265Options + ":keyint=30:b-adapt=0:bframes=3",
		"open GOP":      " -c:v libx264 -qp 10 -x264-params open-gop=1:b-adapt=0:scenecut=0:keyint=31:ref=1",
		"intra refresh": " -c:v libx264 -qp 10 -tune zerolatency -refs 1 -sc_threshold 0 -g 30 -intra-refresh 1",
	} {
		input := encodeCounter(t, 30, 5, options)
		if input[41].FollowsLoss = true; name == "open GOP" {
			// These losses are long enough for the order counts to wrap.
			input[4].FollowsLoss, input[68].FollowsLoss, input[99].FollowsLoss = true, true, true
		}
		runWithEachFFmpeg(t, name, func(t *testing.T, executable string) {
			outputs := transcodeWithOptions(t, transcodingOptions{executable: executable, maxOmittedDuration: media.Timescale}, input)
			require.Positive(t, countMarkedLosses(t, outputs))
			require.Equal(t, 149, slices.Max(outputs.decodeCounter(t)))
			require.Greater(t, len(outputs.pictures), 30)
			require.Zero(t, outputs.restartCount)
			require.Zero(t, outputs.maxStatus)
		})
	}
}

func TestUndecodablePicturesAreAMarkedLossOfTheHost(t *testing.T) {
	t.Parallel()
	rejected := encodeCounter(t, 30, 3, x265Options+":keyint=30:bframes=0:open-gop=0")
	for index := 40; index < 60; index++ {
		// The slice refers to a PPS that was never sent.
		rejected[index].Data = avc.AppendUnits(nil, []byte("\x02\x01\x84\xff\xff\xff\xff"))
	}
	for name, input := range map[string][]inputFrame{
		"omitted keyframe":  slices.Delete(encodeCounter(t, 30, 3, x264Options+" -qp 10 -g 30"), 30, 31),
		"omitted reference": slices.Delete(encodeCounter(t, 30, 3, x264Options+" -qp 10 -g 30"), 40, 41),
		"rejected slices":   rejected,

		"omitted H.265 keyframe":                 slices.Delete(encodeCounter(t, 30, 3, x265Options+":keyint=30:bframes=0:open-gop=0"), 30, 31),
		"omitted H.265 reference":                slices.Delete(encodeCounter(t, 30, 3, x265Options+":keyint=30:bframes=0:open-gop=0"), 40, 41),
		"omitted H.265 reference in an open GOP": slices.Delete(encodeCounter(t, 30, 3, x265Options+":keyint=30:b-adapt=0:bframes=3"), 35, 36),
	} {
		runWithEachFFmpeg(t, name, func(t *testing.T, executable string) {
			outputs := transcodeWithOptions(t, transcodingOptions{executable: executable, maxOmittedDuration: media.Timescale}, input)
			require.Equal(t, 1, countMarkedLosses(t, outputs))
			require.Greater(t, outputs.maxStatus.UndecodableShare, 0.1)
			require.Zero(t, outputs.maxStatus.DroppedShare)
			require.Zero(t, outputs.restartCount)
		})
	}
}

func TestIntactH265LacksNoReference(t *testing.T) {
	t.Parallel()
	for _, options := range []string{":keyint=20:b-adapt=0:bframes=7:rc-lookahead=8:ref=5", ":keyint=-1:temporal-layers=1:log2-max-poc-lsb=5", ":keyint=30:open-gop=0:radl=2:min-keyint=30"} {
		input := encodeCounter(t, 30, 4, x265Options+options)
		runWithEachFFmpeg(t, options, func(t *testing.T, executable string) {
			outputs := transcodeWithOptions(t, transcodingOptions{executable: executable}, input)
			require.Zero(t, countMarkedLosses(t, outputs))
			require.Equal(t, 119, slices.Max(outputs.decodeCounter(t)))
		})
	}
}

// stageArguments holds an argument that only the process of each stage has.
var stageArguments = map[string]string{"decoder": "framecrc", "encoder": "mpjpeg", "audio encoder": "-c:a aac"}

func installScript(t *testing.T, text string) (path string) {
	path = filepath.Join(t.TempDir(), "ffmpeg")
	// A child writes the file, because a concurrent fork would inherit this process's descriptor, and make the file busy.
	writer := exec.CommandContext(t.Context(), "install", "/dev/stdin", path)
	writer.Stdin = strings.NewReader(text)
	require.NoError(t, writer.Run())
	return path
}

// wrapFFmpeg returns an executable that runs the given one, and a function that lists the process IDs which a stage has had.
func wrapFFmpeg(t *testing.T, executable string) (path string, listProcessIDs func(stage string) []int) {
	path = installScript(t, fmt.Sprintf("#!/bin/sh\necho $$ \"$*\" >>\"$0.log\"\nexec %s \"$@\"\n", executable))
	return path, func(stage string) (processIDs []int) {
		log, err := os.ReadFile(path + ".log")
		require.NoError(t, err)
		for line := range strings.Lines(string(log)) {
			if processID, _ := strconv.Atoi(strings.Fields(line)[0]); strings.Contains(line, stageArguments[stage]) {
				processIDs = append(processIDs, processID)
			}
		}
		return processIDs
	}
}

// The test waits out the hold of a new ladder's rungs before it writes the second that shows it.
func TestRungsAndEffortFollowTheAudienceWhileTheDecoderRuns(t *testing.T) {
	t.Parallel()
	input := encodeCounter(t, 30, 5, ",scale=640:360"+codecOptions["H.264 with B-frames"])
	runWithEachFFmpeg(t, "H.264", func(t *testing.T, executable string) {
		wrapper, listProcessIDs := wrapFFmpeg(t, executable)
		// The audience changes in the middle of each second, and so the encoding from the next one.
		audiences := []media.Audience{{}, {Rungs: 0b10, ViewerCount: 1}, {Rungs: 0b10, ViewerCount: 1000}}
		var reportCount int64
		outputs := transcodeWithOptions(t, transcodingOptions{
			executable: wrapper, ladder: []media.RungTarget{ladder[0], {ShortSide: 360, Bitrate: 900_000}},
			beforeWrite: func(subject *transcoder.Transcoder, duration int64) {
				if reportCount < int64(len(audiences)) && duration > reportCount*media.Timescale+media.Timescale/2 {
					if subject.SetAudience(audiences[reportCount]); reportCount == 0 {
						time.Sleep(3 * time.Second)
					}
					reportCount++
				}
			},
		}, input)
		requireContinuity(t, outputs)
		requireKeyframeEachSecond(t, outputs)
		require.Equal(t, listIndexes(150), outputs.decodeCounter(t))
		for second, expected := range []struct {
			height    int
			subpixels string
		}{{360, "subme=1"}, {72, "subme=6"}, {360, "subme=1"}, {360, "subme=6"}} {
			first := outputs.pictures[30*second]
			require.Equal(t, outputs.pictures[0].Format, first.Format)
			require.Equal(t, expected.height == 72, first.Frames[1].IsSubstitute, "all efforts have the same parameter sets")
			format, _ := bitstream.ParsePictureFormat(media.VideoH264, avc.SplitUnits(first.Frames[1].Data, avc.LengthSize)[0])
			require.Equal(t, expected.height, format.Height)
			require.Contains(t, string(first.Frames[1].Data), expected.subpixels)
		}
		require.Len(t, listProcessIDs("decoder"), 1)
		require.Len(t, listProcessIDs("encoder"), 4)
	})
}

// A segment has one init section, so a pipeline that starts within it must not change the size of a rung's pictures.
func TestRestartKeepsTheEncodedRungsUntilTheNextSegment(t *testing.T) {
	t.Parallel()
	wrapper, listProcessIDs := wrapFFmpeg(t, "ffmpeg")
	stepCount := 0
	outputs := transcodeWithOptions(t, transcodingOptions{executable: wrapper, beforeWrite: func(subject *transcoder.Transcoder, duration int64) {
		if stepCount == 0 && duration > media.Timescale/2 {
			subject.SetAudience(media.Audience{})
			time.Sleep(3 * time.Second) // A new ladder holds its rungs for that long.
			stepCount++
		} else if stepCount == 1 && duration > media.Timescale+maxHeldDuration+frameDuration {
			subject.SetAudience(media.Audience{Rungs: 0b10, ViewerCount: 1})
			require.NoError(t, syscall.Kill(listProcessIDs("encoder")[1], syscall.SIGKILL))
			stepCount++
		}
	}}, encodeCounter(t, 30, 3, ",scale=256:144"+x264Options))
	require.Equal(t, 1, outputs.restartCount)
	require.Equal(t, listIndexes(90), outputs.decodeCounter(t))
	for index, output := range outputs.pictures {
		require.Equal(t, index/30 == 1, output.Frames[1].IsSubstitute, "frame %d", index)
	}
}

//ci:extended the encoder must start within 0.5 s of its delay
func TestSlowStartOfTheFirstEncoderLosesNothing(t *testing.T) {
	t.Parallel()
	wrapper := installScript(t, "#!/bin/sh\ncase \"$*\" in *mpjpeg*) sleep 1.5; esac\nexec ffmpeg \"$@\"\n")
	// The whole input is written at once.
	outputs := transcodeWithOptions(t, transcodingOptions{executable: wrapper, hasUsualTimeouts: true, maxOmittedDuration: 3 * media.Timescale}, encodeCounter(t, 30, 3, x264Options))
	require.Equal(t, listIndexes(90), outputs.decodeCounter(t))
}

func TestExitOfAnyProcessLosesNothing(t *testing.T) {
	t.Parallel()
	const audioFrameDuration = 1920
	input := addTone(t, encodeCounter(t, 30, 5, longGroupOptions), 5)
	for stage := range stageArguments {
		runWithEachFFmpeg(t, stage, func(t *testing.T, executable string) {
			wrapper, listProcessIDs := wrapFFmpeg(t, executable)
			isKilled := false
			outputs := transcodeWithOptions(t, transcodingOptions{executable: wrapper, beforeWrite: func(_ *transcoder.Transcoder, duration int64) {
				if !isKilled && duration > 2*media.Timescale {
					require.NoError(t, syscall.Kill(listProcessIDs(stage)[0], syscall.SIGKILL))
					isKilled = true
				}
			}}, input)
			requireContinuity(t, outputs)
			require.Equal(t, 1, outputs.restartCount)
			require.Equal(t, listIndexes(150), slices.Compact(outputs.decodeCounter(t)))
			for index, output := range outputs.audio[1:] {
				require.InDelta(t, audioFrameDuration, output.Frames[0].DecodeTime-outputs.audio[index].Frames[0].DecodeTime, audioFrameDuration/10, "audio frame %d", index)
			}
			require.InDelta(t, 5*media.Timescale/audioFrameDuration, len(outputs.audio), 3)
		})
	}
}

func TestHungDecoderIsAFailureOfTheNode(t *testing.T) {
	t.Parallel()
	input := encodeCounter(t, 30, 3, codecOptions["H.264"])
	runWithEachFFmpeg(t, "H.264", func(t *testing.T, executable string) {
		wrapper, listProcessIDs := wrapFFmpeg(t, executable)
		isStopped := false
		outputs := transcodeWithOptions(t, transcodingOptions{executable: wrapper, hasUsualTimeouts: true, beforeWrite: func(_ *transcoder.Transcoder, duration int64) {
			if !isStopped && duration > media.Timescale {
				require.NoError(t, syscall.Kill(listProcessIDs("decoder")[0], syscall.SIGSTOP))
				isStopped = true
			}
		}}, input)
		countMarkedLosses(t, outputs)
		require.Equal(t, 1, outputs.restartCount)
		require.Zero(t, outputs.maxStatus.UndecodableShare)
	})
}

func TestCaptionsOfEveryPictureAreOutputOnceAndInOrder(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		codec, unitHeader string
		frameRate         int64
	}{{"H.264 with B-frames", "\x06", 60}, {"H.265 with B-frames", "\x4e\x01", 50}, {"H.264", "\x06", 15}} {
		input, expected := encodeCounter(t, float64(test.frameRate), 2, codecOptions[test.codec]), []byte(nil)
		buildTriplet := func(index int64) []byte { return []byte{0xfc, 0x80, 0x80 | byte(index)} }
		for position := range input {
			frame := &input[position]
			triplet := buildTriplet((frame.DecodeTime + int64(frame.CompositionOffset)) * test.frameRate / media.Timescale)
			units := avc.SplitUnits(frame.Data, avc.LengthSize)
			sliceIndex := slices.IndexFunc(units, func(unit []byte) bool {
				return bitstream.ClassifyUnit(frame.format.Video[0].Codec, unit) >= bitstream.UnitSlice
			})
			frame.Data = avc.AppendUnits(nil, slices.Insert(units, sliceIndex, fmt.Appendf(nil, "%s\x04\x0e\xb5\x00\x31GA94\x03\x41\xff%s\xff\x80", test.unitHeader, triplet))...)
			expected = append(expected, buildTriplet(int64(position))...)
		}
		runWithEachFFmpeg(t, fmt.Sprint(test.codec, " at ", test.frameRate), func(t *testing.T, executable string) {
			var actual []byte
			for _, picture := range new(transcode(t, executable, input)).listPictures() {
				for _, unit := range avc.SplitUnits(picture.Data, avc.LengthSize) {
					if _, data, isFound := bytes.Cut(unit, []byte("GA94\x03")); isFound {
						actual = append(actual, data[2:][:3*(data[0]&0x1f)]...)
					}
				}
			}
			require.Equal(t, expected, actual)
		})
	}
}

// Pictures from before a loss must not stay among the decoder's references, whatever their frame numbers and order counts are.
func TestOpenGOPResumesIntactAfterLossesOfAnyLength(t *testing.T) {
	t.Parallel()
	const pictureSize, maxMeanDifference = 128 * 72 * 3 / 2, 3
	const source = "-f lavfi -i testsrc2=size=128x72:rate=30:duration=40,gblur=sigma=2,scroll=h=0.02"
	reference := runFFmpeg(t, nil, source+" -f rawvideo")
	input := demultiplex(t, runFFmpeg(t, nil, source+" -c:v libx264 -preset veryfast -threads 1 -qp 5 -x264-params open-gop=1:b-adapt=0:scenecut=0:keyint=59 -f mpegts"))
	for index := 70; index < len(input); index += 63 {
		input[index].FollowsLoss = true
	}
	runWithEachFFmpeg(t, "H.264", func(t *testing.T, executable string) {
		outputs := transcodeWithOptions(t, transcodingOptions{executable: executable, maxOmittedDuration: 2 * media.Timescale}, input)
		pictures := outputs.listPictures()
		decoded := harness.DecodePictures(t, outputs.pictures[0].Format.Video[0], pictures)
		require.Greater(t, len(pictures), 500)
		for position, picture := range pictures {
			index, difference := int(picture.DecodeTime-pictures[0].DecodeTime)/frameDuration, 0
			for offset, expected := range reference[index*pictureSize:][:pictureSize] {
				actual := decoded[position*pictureSize+offset]
				difference += int(max(expected, actual) - min(expected, actual))
			}
			assert.Less(t, difference, maxMeanDifference*pictureSize, "picture %d", index)
		}
		require.Zero(t, outputs.restartCount)
	})
}
