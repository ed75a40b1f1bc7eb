package edge

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPlayersOnOneConnectionCountSeparately(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		reloadPlaylist := func(channelName, sessionID string) {
			target := "/live/" + channelName + "/480p.m3u8?_HLS_msn=0"
			if sessionID != "" {
				target += "&CMCD=sid%3D%22" + sessionID + "%22"
			}
			f.get(target)
		}
		requireCounts := func(expected ...int) {
			f.Helper()
			require.Equal(f, expected, []int{f.edge.channels.find("shoes").viewers.count(), f.edge.channels.find("bags").viewers.count()})
		}
		for _, request := range [][2]string{{"shoes", ""}, {"shoes", "a"}, {"shoes", "b"}, {"bags", "c"}, {"shoes", ""}, {"bags", "d"}, {"bags", ""}} {
			reloadPlaylist(request[0], request[1])
		}
		requireCounts(2, 2)
		reloadPlaylist("bags", "a")
		requireCounts(1, 3)
		for range 6 {
			reloadPlaylist("shoes", "")
			reloadPlaylist("bags", "c")
			f.advanceConfirmed(time.Second)
		}
		requireCounts(1, 1)
		for index := range 2 * maxPlayersPerConnection {
			reloadPlaylist("bags", fmt.Sprint(index))
		}
		requireCounts(1, maxPlayersPerConnection-1)
		f.session.Close()
		requireCounts(0, 0)
	})
}
