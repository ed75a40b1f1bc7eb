// Package audience runs a scenario's viewers as pages in Chromium, each in its own browser and behind its own link of
// the packet-level shaper. It measures the frames that they present.
package audience

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/lab/load/loadgen"
	"vaselka/internal/lab/load/viewer"
	"vaselka/internal/lab/network/shaper/tun"
	"vaselka/internal/transport/wait"
	"vaselka/player"
)

const (
	// LaunchTime is how long before its viewer's join a browser starts.
	LaunchTime = 12 * time.Second
	// viewersPerDevice is the number of viewers for which the shaper gets one more thread.
	viewersPerDevice = 32
	// serverHost is the address of the local cluster, which a browser reaches through its link. It reaches
	// pageHost directly, so the download of another player costs that player nothing.
	serverHost = "127.0.0.1"
	pageHost   = "127.0.0.2"
)

// Config describes the viewers of a local cluster.
type Config struct {
	Scenario   *scenario.Scenario
	Population *viewer.Population
	// StartTime is the scenario's time 0, at least LaunchTime from now.
	StartTime time.Time
	// RouterURLs and EdgeURLs use TLS, with certificates that TLSConfig trusts.
	RouterURLs, EdgeURLs []string
	TLSConfig            *tls.Config
	// Progress receives a line for each session.
	Progress io.Writer
}

type audience struct {
	Config
	network *tun.Network
	// trustArgument makes Chromium accept the cluster's certificates.
	trustArgument string
	// pageURLs maps each scenario.Audience.Page to its URL.
	pageURLs map[string]string

	mutex  sync.Mutex
	result *loadgen.Result
}

// pageAlgorithm gives the player of another page its own name in the report.
type pageAlgorithm struct {
	player.Algorithm
	name string
}

func (p pageAlgorithm) Name() string { return p.name }

// listViewers returns the sessions of each viewer. All but the first are swipes. A viewer who draws the same channel
// again stays on it, because its running picture would count as an instant start.
func listViewers(description *scenario.Scenario) (viewers [][]scenario.Session) {
	for session := range description.NewSchedule(scenario.Shard{Count: 1}).Sessions() {
		if !session.IsSwipe {
			viewers = append(viewers, []scenario.Session{session})
		} else if own := viewers[len(viewers)-1]; own[len(own)-1].Channel == session.Channel {
			own[len(own)-1].Leave = session.Leave
		} else {
			viewers[len(viewers)-1] = append(own, session)
		}
	}
	return viewers
}

// Run plays every session, and returns when the scenario or ctx ends. The process must have called namespace.Enter.
func Run(ctx context.Context, config Config) (_ *loadgen.Result, err error) {
	a := &audience{Config: config, pageURLs: map[string]string{}, result: loadgen.NewResult()}
	if a.trustArgument, err = buildTrustArgument(slices.Concat(config.RouterURLs, config.EdgeURLs), config.TLSConfig); err != nil {
		return nil, err
	}
	for _, group := range config.Scenario.Audiences {
		if group.Page == "" {
			continue
		}
		listener, err := net.Listen("tcp", pageHost+":0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		go http.Serve(listener, http.FileServer(http.Dir(filepath.Dir(group.Page)))) //nolint:errcheck // It ends with the listener.
		a.pageURLs[group.Page] = fmt.Sprintf("http://%v/%s", listener.Addr(), filepath.Base(group.Page))
	}
	a.network, err = tun.Open(tun.Config{
		StartTime: config.StartTime, DeviceCount: 1 + config.Scenario.CountViewers()/viewersPerDevice,
		CongestionControl: config.Scenario.TCP.CongestionControl,
	})
	if err != nil {
		return nil, err
	}
	var viewers errgroup.Group
	for _, sessions := range listViewers(config.Scenario) {
		viewers.Go(func() error { return a.runViewer(ctx, sessions) })
	}
	viewerError := viewers.Wait()
	wait.SleepUntil(ctx, config.StartTime.Add(config.Scenario.Duration))
	a.result.Packets, err = a.network.Close()
	return a.result, errors.Join(viewerError, err)
}

// buildTrustArgument pins the servers' keys. Chromium caches nothing from a server whose errors it only ignores.
func buildTrustArgument(serverURLs []string, config *tls.Config) (string, error) {
	var hashes []string
	for _, serverURL := range serverURLs {
		connection, err := tls.Dial("tcp", strings.TrimPrefix(serverURL, "https://"), config)
		if err != nil {
			return "", fmt.Errorf("read the certificate of %s: %w", serverURL, err)
		}
		hash := sha256.Sum256(connection.ConnectionState().PeerCertificates[0].RawSubjectPublicKeyInfo)
		hashes = append(hashes, base64.StdEncoding.EncodeToString(hash[:]))
		connection.Close()
	}
	return "--ignore-certificate-errors-spki-list=" + strings.Join(hashes, ","), nil
}

// runViewer measures every session, so those of a browser that failed count as never started.
func (a *audience) runViewer(ctx context.Context, sessions []scenario.Session) error {
	group := &a.Scenario.Audiences[sessions[0].Audience]
	recorded, playError := a.playSessions(ctx, group, sessions)
	frames, err := recorded.listFrames(a.StartTime)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, session := range sessions {
		config := a.Population.NewConfig(session, "", nil)
		if group.Page != "" {
			config.Player.Algorithm = pageAlgorithm{name: filepath.Base(group.Page)}
		}
		firstIndex, _ := slices.BinarySearchFunc(frames, session.Join, func(frame presentedFrame, join time.Duration) int {
			return cmp.Compare(frame.displayTime, join)
		})
		channel := encoder.HashChannel(a.Scenario.Channels.FormatName(session.Channel))
		ownFrames := slices.DeleteFunc(slices.Clone(frames[firstIndex:]), func(frame presentedFrame) bool {
			return frame.channel != channel && a.Scenario.Channels.Camera == nil
		})
		result := viewer.Measure(config, convertFrames(ownFrames), a.result.Viewers)
		if session.IsSwipe {
			a.result.Traffic.Swipes.AddSession(result)
		}
		fmt.Fprintf(a.Progress, "viewer %3d %-14.14s %-28.28s reach %6.2f%% of %6.2f%%, %4.0f kbit/s, stalls %5.2f%%, startup %.2f s\n",
			session.Slot, result.Set, result.Trace, 100*result.DealReach(), 100*result.Ceiling(), result.MeanBitrate(),
			100*result.StallRatioSum, result.StartupTime)
	}
	if recorded.DealTimeMs > 0 {
		delay := time.UnixMilli(int64(recorded.DealTimeMs)).Sub(a.StartTime) - sessions[0].Join
		fmt.Fprintf(a.Progress, "viewer %3d saw the running deal after %.2f s\n", sessions[0].Slot, delay.Seconds())
	}
	if err := errors.Join(playError, err); err != nil {
		return fmt.Errorf("viewer %d: %w", sessions[0].Slot, err)
	}
	return nil
}
