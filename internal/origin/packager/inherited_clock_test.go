package packager_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/origin/packager"
)

func TestSuccessorContinuesTheDatesWhateverTheClocksRead(t *testing.T) {
	const skew, smallSkew, outage, tolerance = 90 * time.Second, 5 * time.Second, 20 * time.Second, 50 * time.Millisecond
	for name, test := range map[string]struct {
		firstSkew, step, successorSkew, nextIngestSkew time.Duration
		losesTimeline, losesRecords                    bool
		// laterStep changes the first node's wall clock after its last record. With isProcessMeasured, the successor has met its process.
		laterStep         time.Duration
		isProcessMeasured bool
		// peerOffsets is the first writer's measurement of other origins.
		peerOffsets map[string]time.Duration
	}{
		"origins ahead of the ingest node":   {firstSkew: skew, successorSkew: skew},
		"successor ahead":                    {successorSkew: skew},
		"successor behind":                   {successorSkew: -skew},
		"first writer corrected":             {firstSkew: skew, step: -skew},
		"both new nodes ahead":               {successorSkew: skew, nextIngestSkew: skew},
		"new timeline ahead":                 {successorSkew: skew, nextIngestSkew: skew, losesTimeline: true},
		"first node restarted ahead":         {laterStep: skew},
		"first node restarted behind":        {laterStep: -skew},
		"small step after the last record":   {step: skew, laterStep: -2 * time.Second, successorSkew: skew, isProcessMeasured: true},
		"process measured without a record":  {firstSkew: skew, laterStep: skew, losesTimeline: true, losesRecords: true, isProcessMeasured: true},
		"restarted, always ahead":            {firstSkew: smallSkew, nextIngestSkew: -smallSkew, peerOffsets: map[string]time.Duration{"first": 0, "second": -smallSkew}},
		"restarted, successor always behind": {successorSkew: -smallSkew, nextIngestSkew: -smallSkew, peerOffsets: map[string]time.Duration{"second": -smallSkew, "third": 0}},
		"restarted, stepped before a record": {step: smallSkew, nextIngestSkew: -smallSkew, peerOffsets: map[string]time.Duration{"second": 0}},
		"restarted without a record": {
			successorSkew: -skew, nextIngestSkew: -skew, losesTimeline: true, losesRecords: true, peerOffsets: map[string]time.Duration{"second": -skew},
		},
		"restarted ahead beside a wrong peer": {laterStep: skew, peerOffsets: map[string]time.Duration{"second": 0, "third": -2 * skew}},
		"all stores lost":                     {firstSkew: -skew, successorSkew: skew, nextIngestSkew: skew, losesTimeline: true, losesRecords: true},
	} {
		t.Run(name, func(t *testing.T) {
			host := &movingHost{t: t, now: epoch, transitDelay: 2 * time.Millisecond}
			startWriter := func(config packager.Config, writerSkew time.Duration) {
				var err error
				host.writerSkew = writerSkew
				host.packager, err = packager.New(config, host.now.Add(writerSkew))
				require.NoError(t, err)
			}
			findZeroTime := func(uint64) (time.Time, time.Duration) { return epoch.Add(host.writerSkew - time.Hour), 0 }
			first := packager.WriterClocks{NodeName: "first", Offsets: test.peerOffsets, ReadStep: func() time.Duration { return test.step }}
			if test.laterStep != 0 || test.peerOffsets != nil {
				first.BootID, first.FindZeroTime = 1, findZeroTime
			}
			startWriter(packager.Config{Clocks: first}, test.firstSkew)
			host.startSession(0)
			host.publish(0, 2, func() {})

			host.now = host.now.Add(outage)
			last, offsets := host.last, map[string]time.Duration{"first": test.firstSkew + test.step + test.laterStep - test.successorSkew}
			config := packager.Config{Last: last, Clocks: packager.WriterClocks{Offsets: offsets}}
			if test.isProcessMeasured {
				config.Clocks.FindZeroTime = findZeroTime
			}
			if test.losesTimeline {
				config.Last, config.InheritedLadder, config.FindLostRecord = nil, last.Ladder, func() *media.Header { return last }
			}
			if test.losesRecords {
				config.FindLostRecord, config.InheritedSource.Clock = nil, host.packager.DescribeDateClock()
			}
			startWriter(config, test.successorSkew)
			host.now = host.now.Add(packager.LossTimeout)
			host.packager.Tick(host.now.Add(host.writerSkew))
			gap := host.packager.TakeOutputs()[0].Record
			require.WithinDuration(t, host.now.Add(-packager.LossTimeout), gap.CaptureDate, uplinkDelay+tolerance)

			host.now = host.now.Add(2 * time.Second)
			host.startSession(test.nextIngestSkew)
			host.publish(0, 3, func() { require.InDelta(t, 0, host.dateError, float64(tolerance)) })
			require.NotSame(t, last, host.last)
		})
	}
}

func TestSuccessorThatHasMeasuredItsSkewTakesNoQueueForIt(t *testing.T) {
	const queueDelay, tolerance = 1800 * time.Millisecond, 10 * time.Millisecond
	for _, skew := range []time.Duration{0, 90 * time.Second, -90 * time.Second} {
		first, err := packager.New(packager.Config{Clocks: packager.WriterClocks{NodeName: "first"}}, epoch)
		require.NoError(t, err)
		host := &movingHost{t: t, now: epoch, packager: first}
		host.startSession(0)
		publishNatively := func() {
			for range 10 {
				frames, now := []media.Frame{{
					DecodeTime: int64(host.nextEntry) * partTargetTicks, Duration: partTargetTicks, IsKeyframe: true, Data: []byte{1},
					CaptureTime: host.now.Add(-uplinkDelay),
				}}, host.now.Add(host.writerSkew+host.transitDelay)
				host.packager.RecordBatch(frames, 0, now)
				require.NoError(t, host.packager.AddFrame(host.nextEntry, &frames[0], 0, now))
				for _, output := range host.packager.TakeOutputs() {
					host.last = &output.Record.Header
				}
				host.now, host.nextEntry = host.now.Add(media.PartTarget), host.nextEntry+1
			}
		}
		publishNatively()
		host.writerSkew, host.transitDelay = skew, queueDelay
		clocks := packager.WriterClocks{Offsets: map[string]time.Duration{"first": -skew}}
		host.packager, err = packager.New(packager.Config{Last: host.last, Clocks: clocks}, host.now.Add(skew))
		require.NoError(t, err)
		publishNatively()
		require.InDelta(t, uplinkDelay+queueDelay, host.last.SourceDelay, float64(tolerance), "skew %v", skew)
		require.WithinDuration(t, host.now, host.packager.ConvertToDate(host.now.Add(skew)), tolerance, "skew %v", skew)
	}
}
