package transcoder

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media/bitstream"
)

func newTestPool() *Pool {
	return &Pool{Executable: os.Args[0], Encoder: "libx264 -preset veryfast", CapacityCores: 3}
}

func TestPoolAdmitsByCapacity(t *testing.T) {
	pool := newTestPool()
	first, reconnection, second := &reservation{channel: "first"}, &reservation{channel: "first"}, &reservation{channel: "second"}
	require.NoError(t, pool.reserve(first, 2))
	require.ErrorContains(t, pool.reserve(second, 2), "no spare CPU")

	require.NoError(t, pool.reserve(reconnection, 2), "a reconnecting host takes its channel's capacity")
	require.ErrorContains(t, pool.reserve(&reservation{channel: "first"}, 2), "already has 2 transcoders")
	pool.release(first)
	require.InDelta(t, 2, pool.ReservedCores(), 0)
	pool.release(reconnection)
	require.NoError(t, pool.reserve(second, 2))

	require.ErrorContains(t, (&Pool{Executable: t.TempDir() + "/ffmpeg", CapacityCores: 3}).reserve(first, 1), "ffmpeg is not installed")
}

func TestReservationFollowsMeasuredUsage(t *testing.T) {
	pool, reserved := newTestPool(), &reservation{channel: "shop"}
	require.NoError(t, pool.reserve(reserved, 2))
	for range 10 {
		pool.recordUsage(reserved, 0.2)
	}
	require.InDelta(t, 0.3, pool.ReservedCores(), 0.01)
	require.NoError(t, pool.reserve(&reservation{channel: "other"}, 2))
	pool.recordUsage(reserved, 2.5)
	require.InDelta(t, 4.5, pool.ReservedCores(), 0.01)
	require.NoError(t, pool.reserve(reserved, 2), "a restart on a full node keeps its ladder")
}

func TestJobWithoutCapacityKeepsItsLowestRungs(t *testing.T) {
	source := sourceFormat{PictureFormat: bitstream.PictureFormat{Width: 3840, Height: 2160, PixelAspectRatio: 1}}
	work := job{Channel: "shop", Source: source, Rungs: fitLadder(DefaultLadder, source.displaySize())}
	_, err := newTestPool().placeJob(t.Context(), work, &reservation{channel: "shop"}, false)
	require.ErrorContains(t, err, "no spare CPU")
	placed, err := newTestPool().placeJob(t.Context(), work, &reservation{channel: "shop"}, true)
	require.NoError(t, err)
	require.Contains(t, placed.problem, "the ladder ends at 720p: no spare CPU")
}

func TestHeldCapacityBelongsToItsChannel(t *testing.T) {
	pool, other := newTestPool(), &reservation{channel: "other"}
	require.NoError(t, pool.reserve(other, 2.7))
	var releases []func()
	for range maxChannelTranscoderCount + 1 {
		release, err := HoldCapacity(t.Context(), Config{Pool: pool, Channel: "shop"}, 1280, 720)
		require.NoError(t, err, "an abandoned offer blocks the next one")
		releases = append(releases, release)
	}
	require.InDelta(t, 2.93, pool.ReservedCores(), 0.01)
	_, err := HoldCapacity(t.Context(), Config{Pool: pool, Channel: "third"}, 1280, 720)
	require.ErrorContains(t, err, "no spare CPU")

	pool.recordUsage(other, 3)
	source, reserved := sourceFormat{PictureFormat: bitstream.PictureFormat{Width: 1280, Height: 720, PixelAspectRatio: 1}}, &reservation{channel: "shop"}
	_, err = pool.placeJob(t.Context(), job{Channel: "shop", Source: source, Rungs: fitLadder(DefaultLadder, source.displaySize())}, reserved, true)
	require.NoError(t, err)
	pool.release(reserved)
	for _, release := range releases {
		release()
	}
	require.InDelta(t, 3, pool.ReservedCores(), 0)
}
