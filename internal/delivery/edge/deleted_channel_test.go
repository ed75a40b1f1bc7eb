package edge

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/delivery/fanout"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/media/mediatest"
)

// deleteChannel ends the broadcast, and removes the channel from the catalog and then from the tree.
func (f *fixture) deleteChannel(entry *CatalogEntry) {
	f.confirm()
	*entry = CatalogEntry{AbsentAt: time.Now()}
	f.setValidInitSection(f.log.Records[35])
	f.log.AppendEnd().Cues = []media.Cue{{ID: "secret-deal", StartDate: time.Now()}}
	f.update(func(view *fanout.View) { view.Window, view.IsDeleted = f.log.Records, true })
	f.advance(time.Second)
	f.update(func(view *fanout.View) { *view = fanout.View{IsAbsent: true} })
}

func (f *fixture) getConfirmed(target string) *fakeStream {
	stream := f.get(target)
	f.confirm()
	return stream
}

func (f *fixture) requireFinalPlaylist(stream *fakeStream) *hls.MediaPlaylist {
	f.Helper()
	playlist := f.requirePlaylist(stream, "108.0")
	require.True(f, playlist.IsEnded)
	require.Len(f, playlist.Segments, 1)
	require.True(f, playlist.Segments[0].IsGap)
	require.NotContains(f, stream.body(), "secret-deal")
	return playlist
}

func TestAccessCheckReportsADeletedChannel(t *testing.T) {
	runWithCatalog(t, func(f *fixture, entry *CatalogEntry, prefix string) {
		require.Equal(f, http.StatusNoContent, f.get(prefix+"/live/shoes/authorize").response().Status())
		f.deleteChannel(entry)
		f.requireResponse(f.get(prefix+"/live/shoes/authorize"), frontend.NoSuchChannelResponse)
	})
}

func TestPlaylistOfADeletedChannelEndsWithoutItsMedia(t *testing.T) {
	runWithCatalog(t, func(f *fixture, entry *CatalogEntry, _ string) {
		oldInitName := f.requirePlaylist(f.getConfirmed(playlistPath), "107.1").Segments[0].MapURI
		f.deleteChannel(entry)
		early := f.getConfirmed(playlistPath)
		f.requireHeld(early) // Another edge may still serve the playlist without the gap.
		f.advanceConfirmed(1100 * time.Millisecond)
		f.requireFinalPlaylist(early)
		f.requireFinalPlaylist(f.getConfirmed(playlistPath + "?_HLS_msn=107&_HLS_part=2"))
		f.advance(finalPlaylistDuration - 3*time.Second)
		require.Empty(f, f.edge.channels.list(), "the subscription has ended")
		f.session = f.openSession()
		segment := f.requireFinalPlaylist(f.getConfirmed(playlistPath)).Segments[0]
		for _, name := range []string{segment.MapURI, segment.URI, segment.Parts[0].URI} {
			f.requireMedia(f.getConfirmed("/live/shoes/"+name), name)
		}
		for _, path := range []string{listedPartPath, mediaPath + "106.m4s", mediaPath + "gap-107.m4s", "/live/shoes/" + oldInitName,
			"/live/shoes/index.m3u8", playlistPath + "?stream=7"} {
			f.requireResponse(f.getConfirmed(path), absentChannelResponse)
		}
		f.advance(2 * time.Second)
		require.Equal(f, http.StatusForbidden, f.getConfirmed(playlistPath).response().Status(), "as for any unknown name")
	})
}

func TestFinalPlaylistOfAPrivateChannelNeedsItsToken(t *testing.T) {
	for name, makePrivate := range map[string]func(*fixture, *CatalogEntry){
		"in the catalog": func(_ *fixture, entry *CatalogEntry) { entry.IsPublic = false },
		"in a barrier": func(f *fixture, _ *CatalogEntry) {
			f.update(func(view *fanout.View) { view.RequiresToken = true })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCatalog(t, func(f *fixture, entry *CatalogEntry, prefix string) {
				makePrivate(f, entry)
				f.deleteChannel(entry)
				f.advance(deletionGracePeriod)
				require.Equal(f, http.StatusForbidden, f.getConfirmed(playlistPath).response().Status())
				f.requireFinalPlaylist(f.getConfirmed(prefix + playlistPath))
				f.edge.tokenKeys, f.session = nil, f.openSession() // Without keys, only the recorded rule refuses the request.
				f.requireResponse(f.getConfirmed(playlistPath), absentChannelResponse)
			})
		})
	}
}

func TestSuccessorOrSuspensionHasNoFinalPlaylist(t *testing.T) {
	runWithCatalog(t, func(f *fixture, entry *CatalogEntry, _ string) {
		f.deleteChannel(entry)
		*entry = CatalogEntry{Exists: true, IsPublic: true, ID: 2}
		f.requireResponse(f.getConfirmed(playlistPath), absentChannelResponse)
		*entry = CatalogEntry{AbsentAt: time.Now()}
		f.advance(2 * time.Second)
		require.Equal(f, http.StatusForbidden, f.getConfirmed(playlistPath).response().Status(), "after the successor's deletion")
	})
	runWithCatalog(t, func(f *fixture, entry *CatalogEntry, prefix string) {
		entry.IsTakenDown = true
		f.deleteChannel(entry)
		f.advance(deletionGracePeriod)
		f.requireResponse(f.getConfirmed(prefix+playlistPath), absentChannelResponse)
	})
}

func TestSuccessorWithTheSameIDEndsTheFinalPlaylist(t *testing.T) {
	runWithCatalog(t, func(f *fixture, entry *CatalogEntry, prefix string) {
		f.deleteChannel(entry)
		*entry = CatalogEntry{Exists: true, IsPublic: true, ID: 1, Revision: 9}
		f.advance(2 * time.Second)
		*entry = CatalogEntry{AbsentAt: time.Now()}
		f.requireResponse(f.getConfirmed(prefix+playlistPath), absentChannelResponse)
	})
}

func TestLastAccessRuleAppliesBeforeADeletedChannelsEndArrives(t *testing.T) {
	for _, isPublic := range []bool{true, false} {
		runWithCatalog(t, func(f *fixture, entry *CatalogEntry, _ string) {
			entry.IsPublic = isPublic
			f.confirm()
			*entry = CatalogEntry{AbsentAt: time.Now()}
			f.session = f.openSession()
			if !isPublic {
				require.Equal(f, http.StatusForbidden, f.getConfirmed(playlistPath).response().Status())
				return
			}
			f.requirePlaylist(f.getConfirmed(playlistPath), "107.1")
			f.update(func(view *fanout.View) { *view = fanout.View{IsAbsent: true} })
			f.session = f.openSession()
			require.Equal(f, http.StatusForbidden, f.getConfirmed(playlistPath).response().Status(), "as for any unknown name")
		})
	}
}

func TestEdgeThatMissesTheEndRecordTakesItFromEtcd(t *testing.T) {
	for _, test := range []struct{ wasPublic, isPublic bool }{{true, true}, {false, false}, {true, false}} {
		runWithCatalog(t, func(f *fixture, entry *CatalogEntry, prefix string) {
			entry.IsPublic = test.wasPublic
			f.confirm()
			f.setValidInitSection(f.log.Records[35])
			f.log.Records[35].InitID++
			f.confirm()
			lastEntry := *entry
			lastEntry.IsPublic, lastEntry.Revision = test.isPublic, entry.Revision+1 // No view follows this change.
			*entry = CatalogEntry{AbsentAt: time.Now()}
			end, readCount := f.log.AppendEnd().Header, 0
			f.edge.channels.config.ReadEnd = func(_ context.Context, name string, channelID uint64) (*media.Header, bool, error) {
				if readCount++; readCount == 1 || name != "shoes" || channelID != 1 {
					return nil, true, nil
				}
				return &end, false, nil
			}
			f.edge.ObserveDeletion(f.Context(), "shoes", lastEntry, 0)
			f.advance(time.Second)
			f.update(func(view *fanout.View) { *view = fanout.View{IsAbsent: true} })
			f.advance(2 * time.Second)
			f.session = f.openSession()
			if !test.isPublic {
				require.Equal(f, http.StatusForbidden, f.getConfirmed(playlistPath).response().Status())
			} else {
				prefix = ""
			}
			f.requireFinalPlaylist(f.getConfirmed(prefix + playlistPath))
		})
	}
}

func TestIdleEdgeReadsTheEndOfADeletedChannelOnRequest(t *testing.T) {
	for name, test := range map[string]struct{ isPublic, isTakenDown, hasEnd bool }{
		"public": {isPublic: true, hasEnd: true}, "private": {hasEnd: true}, "suspended": {isTakenDown: true, hasEnd: true}, "off the air": {isPublic: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCatalog(t, func(f *fixture, entry *CatalogEntry, prefix string) {
				f.setValidInitSection(f.log.Records[35])
				end := f.log.AppendEnd().Header
				end.InitSections, end.Cues = f.log.Records[35].InitSections, []media.Cue{{ID: "secret-deal", StartDate: time.Now()}}
				lastEntry := *entry
				lastEntry.IsPublic, lastEntry.IsTakenDown = test.isPublic, test.isTakenDown
				f.update(func(view *fanout.View) { *view = fanout.View{IsAbsent: true} })
				f.advance(finalPlaylistDuration)
				require.Empty(f, f.edge.channels.list())
				*entry = CatalogEntry{AbsentAt: time.Now()}
				var readCount atomic.Int64
				f.edge.channels.config.ReadEndSince = func(_ context.Context, name string, channelID uint64, revision int64) (*media.Header, error) {
					if readCount.Add(1); !test.hasEnd || name != "shoes" || channelID != 1 || revision != 77 {
						return nil, nil
					}
					return &end, nil
				}
				f.edge.ObserveDeletion(f.Context(), "shoes", lastEntry, 77)
				f.advance(4 * time.Second)
				f.session = f.openSession()
				if test.isPublic {
					prefix = ""
				} else {
					require.Equal(f, http.StatusForbidden, f.getConfirmed(playlistPath).response().Status())
				}
				f.requireResponse(f.getConfirmed(prefix+listedPartPath), absentChannelResponse)
				require.Zero(f, readCount.Load())
				stream := f.getConfirmed(prefix + playlistPath)
				if f.advanceConfirmed(200 * time.Millisecond); test.isTakenDown || !test.hasEnd {
					f.requireResponse(stream, absentChannelResponse)
					f.requireResponse(f.getConfirmed(prefix+playlistPath), absentChannelResponse)
					return
				}
				segment := f.requireFinalPlaylist(stream).Segments[0]
				for _, name := range []string{segment.MapURI, segment.URI} {
					f.requireMedia(f.getConfirmed(prefix+"/live/shoes/"+name), name)
				}
				require.EqualValues(f, 1, readCount.Load())
				f.advance(finalPlaylistDuration - 4*time.Second)
				require.NotEqual(f, http.StatusOK, f.getConfirmed(prefix+playlistPath).response().Status())
			})
		})
	}
}

func TestIdleEdgeRepeatsAFailedReadOfTheEnd(t *testing.T) {
	runWithCatalog(t, func(f *fixture, entry *CatalogEntry, _ string) {
		f.setValidInitSection(f.log.Records[35])
		end, lastEntry := f.log.AppendEnd().Header, *entry
		end.InitSections = f.log.Records[35].InitSections
		f.update(func(view *fanout.View) { *view = fanout.View{IsAbsent: true} })
		f.advance(finalPlaylistDuration)
		*entry = CatalogEntry{AbsentAt: time.Now()}
		recoveryTime := time.Now().Add(6 * time.Second)
		f.edge.channels.config.ReadEndSince = func(context.Context, string, uint64, int64) (*media.Header, error) {
			if time.Now().Before(recoveryTime) {
				return nil, context.DeadlineExceeded
			}
			return &end, nil
		}
		f.edge.ObserveDeletion(f.Context(), "shoes", lastEntry, 77)
		f.session = f.openSession()
		stream := f.getConfirmed(playlistPath + "?_HLS_msn=107&_HLS_part=2")
		f.advanceConfirmed(7 * time.Second)
		require.Equal(f, http.StatusServiceUnavailable, stream.response().Status())
		f.requireFinalPlaylist(f.getConfirmed(playlistPath))
	})
}

func TestFinalPlaylistDoesNotLowerTheDiscontinuitySequence(t *testing.T) {
	for count := range uint64(4) {
		last := &media.Header{Kind: media.KindEnd, Index: 40, Position: media.Position{Sequence: 108}, DiscontinuityCount: count, Ladder: mediatest.Ladder}
		text := hls.BuildMediaPlaylist(buildFinalWindow(last, last), "240p").Render()
		require.Contains(t, string(text), fmt.Sprintf("#EXT-X-DISCONTINUITY-SEQUENCE:%d\n", count+count%2))
	}
}

func TestKnownIssueSuccessorWithTheSameIDGetsTheEndedWindow(t *testing.T) {
	var firstSequence uint64
	runWithCatalog(t, func(f *fixture, entry *CatalogEntry, _ string) {
		f.deleteChannel(entry)
		f.advanceConfirmed(2 * time.Second)
		f.requireFinalPlaylist(f.getConfirmed(playlistPath))
		*entry = CatalogEntry{Exists: true, IsPublic: true, ID: 1, Revision: 9}
		f.update(func(view *fanout.View) { *view = fanout.View{ChannelID: 1, Window: f.log.Records} }) // A writer that has missed the deletion returns.
		playlist, err := hls.ParseMediaPlaylist([]byte(f.getConfirmed(playlistPath).body()))
		require.NoError(f, err, "if no playlist is served, make this test assert that")
		firstSequence = playlist.Segments[0].Sequence
	})
	require.Less(t, firstSequence, uint64(108), "if the number does not fall, make this test assert that")
	t.Skipf("expected failure of MEDIA-605: the media sequence number fell from 108 to %d", firstSequence)
}
