package player_test

import (
	"fmt"
	"log"
	"time"

	"vaselka/player"
)

// printingDriver prints each action. A real driver performs it on an HTTP/2 client.
type printingDriver struct{}

func (printingDriver) Connect(_ player.ConnectionID, server string) { fmt.Println("connect", server) }
func (printingDriver) Close(player.ConnectionID)                    { fmt.Println("close") }
func (printingDriver) Send(request player.Request)                  { fmt.Printf("GET %s\n", request.AppendPath(nil)) }
func (printingDriver) Cancel(player.RequestID)                      {}
func (printingDriver) ReportInterval(player.Interval)               {}
func (printingDriver) ReportCue(player.Cue)                         {}

func Example() {
	const url = "https://router.example.com/live/demo/index.m3u8"
	viewer, err := player.New(player.Config{URL: url, Seed: 1}, printingDriver{})
	if err != nil {
		log.Fatal(err)
	}
	viewer.Start(0)
	viewer.HandleConnected(100*time.Millisecond, 1)

	body := "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=300000\nhttps://edge.example.com/live/demo/240p.m3u8\n"
	multivariant, err := player.ParseMultivariant([]byte(body), url)
	if err != nil {
		log.Fatal(err)
	}
	viewer.HandleHeaders(150*time.Millisecond, 1, 200)
	viewer.HandleMultivariant(150*time.Millisecond, 1, multivariant)
	viewer.HandleConnected(250*time.Millisecond, 2)
	// Output:
	// connect https://router.example.com:443
	// GET /live/demo/index.m3u8
	// close
	// connect https://edge.example.com:443
	// GET /live/demo/240p.m3u8?_HLS_msn=0&_HLS_part=0&_HLS_skip=PARTS
}
