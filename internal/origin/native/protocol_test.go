package native

import (
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/origin/packager"
	"vaselka/internal/transport/wire"
)

// The SPS is that of a 426x240 Baseline stream.
func getTestFormat() media.Format {
	return media.Format{
		Video: []media.VideoTrack{{
			Rung: media.Rung{Name: "240p", Width: 426, Height: 240, Bitrate: 300_000, Codecs: "avc1.42c015"},
			SPS:  []byte("\x67\x42\xc0\x15\xda\x06\xc7\xf9\x3c\x04\x40\x00\x00\x03\x00\x40\x00\x00\x0f\x03\xc5\x8b\xa8"),
			PPS:  []byte("\x68\xce\x0f\xc8"),
		}},
		AudioConfig: []byte{0x11, 0x90},
	}
}

func buildTestBatch() Batch {
	batch := Batch{Marks: []Mark{{Cue: media.Cue{ID: "deal"}}}}
	batch.Frames = append(batch.Frames, media.Frame{Track: media.AudioTrack, Duration: 1920, Data: []byte{1}})
	for index := range 8 {
		frame := media.Frame{DecodeTime: int64(index) * 3000, Duration: 3000, IsKeyframe: index == 0, Data: []byte{0, 0, 0, 1, 0x65}}
		batch.Frames = append(batch.Frames, frame)
	}
	return batch
}

func TestInvalidHelloIsDescribed(t *testing.T) {
	for expected, change := range map[string]func(*media.Format){
		"0 video tracks":        func(f *media.Format) { f.Video = nil },
		"9 video tracks":        func(f *media.Format) { f.Video = slices.Repeat(f.Video, 9) },
		"repeats the rung name": func(f *media.Format) { f.Video = slices.Repeat(f.Video, 2) },
		`rung name "../x"`:      func(f *media.Format) { f.Video[0].Rung.Name = "../x" },
		`rung name "index"`:     func(f *media.Format) { f.Video[0].Rung.Name = "index" },
		"codecs":                func(f *media.Format) { f.Video[0].Rung.Codecs = "avc1\"\n#EXT-X-ENDLIST" },
		"SPS has 0 bytes":       func(f *media.Format) { f.Video[0].SPS = nil },
	} {
		hello := Hello{SessionID: 1, Format: getTestFormat()}
		change(&hello.Format)
		_, err := unmarshalHello(hello.marshal())
		require.ErrorContains(t, err, expected)
	}
}

func TestInvalidBatchIsDescribed(t *testing.T) {
	format := getTestFormat()
	for expected, change := range map[string]func(*Batch){
		"track 1":         func(b *Batch) { b.Frames[1].Track = 1 },
		"duration 0":      func(b *Batch) { b.Frames[1].Duration = 0 },
		"has decode time": func(b *Batch) { b.Frames[1].DecodeTime = 1 << 62 },
		"NAL unit length": func(b *Batch) { b.Frames[1].Data = []byte{0, 0, 0, 9, 0x65} },
		"expected 1 to":   func(b *Batch) { b.Frames[1].Data = make([]byte, media.MaxFrameSize+1) },
		`name "a=b"`:      func(b *Batch) { b.Marks[0].Cue.Attributes = []media.CueAttribute{{Name: "a=b"}} },
	} {
		batch := buildTestBatch()
		change(&batch)
		_, err := unmarshalBatch(slices.Concat(batch.marshal()...), &format)
		require.ErrorContains(t, err, expected)
	}
}

func TestOversizedMessageClosesTheConnectionBeforeItsBody(t *testing.T) {
	client, server := net.Pipe()
	conn := &EncoderConn{conn: wire.NewConn(server, originOptions)}
	go func() {
		_, _ = client.Write([]byte{0xff, 0xff, 0xff, 0xff, byte(typeBatch)})
		_, _ = io.Copy(io.Discard, client)
	}()
	_, err := conn.Receive()
	require.ErrorIs(t, err, wire.ErrMessageTooLarge)
}

func TestReplaySkipsWhatIsTooOldAndWhatTheWriterHolds(t *testing.T) {
	now := time.Now()
	var queue backlog
	for age := 10; age > 0; age-- {
		queue.add(Batch{Frames: make([]media.Frame, 1)}, now.Add(-time.Duration(age)*time.Second))
	}
	require.True(t, queue.isOverLimit(now))
	queue.prepareReplay(Acceptance{IsResumed: true, NextEntry: 2, ResumeEntry: 8}, maxReplayAge, now)
	require.Len(t, queue.batches, 4)
	require.Equal(t, 4, queue.discardedEntryCount)
	due, _ := queue.takeDueBatches(now)
	require.EqualValues(t, 8, due[0].FirstEntry)
}

func TestReplayIsPacedAfterItsBurst(t *testing.T) {
	const batchInterval, batchCount = 100 * time.Millisecond, 40
	now := time.Now()
	var queue backlog
	for index := range batchCount {
		queue.add(Batch{Frames: make([]media.Frame, 1)}, now.Add(time.Duration(index-batchCount)*batchInterval))
	}
	queue.prepareReplay(Acceptance{IsResumed: true}, maxReplayAge, now)
	due, delay := queue.takeDueBatches(now)
	require.Len(t, due, 11)
	require.Equal(t, batchInterval/replaySpeed, delay)
	due, _ = queue.takeDueBatches(now.Add(time.Second))
	require.Len(t, due, 20)
	due, delay = queue.takeDueBatches(now.Add(2 * time.Second))
	require.Len(t, due, 9)
	require.Zero(t, delay)

	queue.prepareReplay(Acceptance{IsResumed: true, IsLossMarked: true}, maxReplayAge, now)
	due, _ = queue.takeDueBatches(now)
	require.Len(t, due, batchCount)
}

func FuzzSession(f *testing.F) {
	hello, batch := Hello{SessionID: 1, Format: getTestFormat()}, buildTestBatch()
	f.Add(hello.marshal(), slices.Concat(batch.marshal()...))
	f.Fuzz(func(t *testing.T, helloBody, batchBody []byte) {
		hello, err := unmarshalHello(helloBody)
		if err != nil {
			return
		}
		batch, err := unmarshalBatch(batchBody, &hello.Format)
		now := time.Unix(1_800_000_000, 0)
		p, _ := packager.New(packager.Config{FirstSequence: 1}, now)
		if err != nil || p.StartSession(hello.SessionID, hello.Format, now) != nil {
			return
		}
		for index := range batch.Frames {
			// The composition offset doubles as the frame's arrival delay, so that the fuzzer reaches the loss logic.
			now = now.Add(time.Duration(uint32(batch.Frames[index].CompositionOffset)%2000) * time.Millisecond)
			p.Tick(now)
			require.NoError(t, p.AddFrame(batch.FirstEntry+uint64(index), &batch.Frames[index], batch.Age, now))
		}
		p.End(now)
		for _, output := range p.TakeOutputs() {
			record, err := media.UnmarshalRecord(append(output.Record.MarshalHeader(), output.Record.Payload...))
			require.NoError(t, err)
			_, err = packager.New(packager.Config{Last: &record.Header}, now)
			require.NoError(t, err)
		}
	})
}
