package admission

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"testing"
	"time"

	"vaselka/internal/transport/httpserver"
)

var referenceLadder = Ladder{300e3, 700e3, 1400e3, 2800e3, 5000e3}

const playlistSize = 900

// simulation is a fluid model of an edge and its players, in steps of one part. Its costs are those measured over TLS,
// and their ratio differs from the one that the controller assumes.
type simulation struct {
	*Controller
	random *rand.Rand
	now    time.Duration
	usages []Usage
	// cpuShare is the share of a core that each worker gets, and linkBitrate the network's true rate of payload.
	cpuShare, linkBitrate float64
	// setupShare is the share of each worker's time that new connections take.
	setupShare float64
	// fixedShare is the share of each worker's time that does not depend on its viewers, as for wake-ups and rendering.
	fixedShare float64
	// stallProbability is the chance that a step ends just after a stall, with the worker behind.
	stallProbability float64
	// hasShortQueue makes a full link add no delay, so that only losses show it.
	hasShortQueue bool
	// isLinkLocal makes a full link hold back the output in the edge, so that no socket shows it.
	isLinkLocal bool
	players     []*simulatedPlayer
	// sentBitrate and deliveredShare are the output of the last step, and its share of the demand.
	sentBitrate, deliveredShare float64
}

type simulatedPlayer struct {
	viewer      Viewer
	workerIndex int
	address     netip.Addr
	// A player changes to the highest allowed rung up to maxRung at every fifth step, counted from phase.
	rung, maxRung, phase int
	// speed is the media that it takes per second of time.
	speed                   float64
	ignoresCeiling, isLossy bool
	output                  httpserver.Output
	socket                  httpserver.SocketState
}

func (p *simulatedPlayer) Output() httpserver.Output               { return p.output }
func (p *simulatedPlayer) ReadSocketState() httpserver.SocketState { return p.socket }
func (p *simulatedPlayer) ReadPeerAddress() netip.Addr             { return p.address }
func (*simulatedPlayer) ShortenIdleTimeout()                       {}

func forEachSeed(t *testing.T, config Config, test func(t *testing.T, s *simulation)) {
	config.ConnectionLimit = 1e6
	for seed := range uint64(3) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			test(t, &simulation{
				Controller: NewController(config), random: rand.New(rand.NewPCG(seed, 0)),
				usages: make([]Usage, config.WorkerCount), cpuShare: 1, linkBitrate: 1e12,
			})
		})
	}
}

// join offers count players within duration, and returns the number that were refused.
func (s *simulation) join(count int, duration time.Duration, priority Priority, configure ...func(*simulatedPlayer)) (refusedCount int) {
	stepCount := int(duration / UpdateInterval)
	for stepIndex := range stepCount {
		for range (count + stepIndex) / stepCount {
			if !s.admitPlayer(priority, configure...) {
				refusedCount++
			}
		}
		s.step()
	}
	return refusedCount
}

func (s *simulation) admitPlayer(priority Priority, configure ...func(*simulatedPlayer)) bool {
	player := &simulatedPlayer{workerIndex: len(s.players) % len(s.workers), maxRung: 4, phase: s.random.IntN(5), speed: 1}
	for _, change := range configure {
		change(player)
	}
	player.viewer = s.Worker(player.workerIndex).NewViewer(player, s.random.Float64())
	isAdmitted := player.viewer.Admit(priority, true) && player.viewer.StartMedia(true, s.now)
	if isAdmitted {
		s.players = append(s.players, player)
	}
	return isAdmitted
}

// keepPlayers closes all but the first count.
func (s *simulation) keepPlayers(count int) {
	for _, player := range s.players[count:] {
		player.viewer.Close()
	}
	s.players = slices.Clip(s.players[:count])
}

// run returns the means of sentBitrate and deliveredShare.
func (s *simulation) run(duration time.Duration) (sentBitrate, deliveredShare float64) {
	stepCount := int(duration / UpdateInterval)
	for range stepCount {
		s.step()
		sentBitrate, deliveredShare = sentBitrate+s.sentBitrate, deliveredShare+s.deliveredShare
	}
	return sentBitrate / float64(stepCount), deliveredShare / float64(stepCount)
}

func (p *simulatedPlayer) calculatePartSize() float64 {
	return p.speed * referenceLadder[p.rung] / 8 * UpdateInterval.Seconds()
}

func (s *simulation) step() {
	s.now += UpdateInterval
	utilizations, bitrate := make([]float64, len(s.workers)), 0.0
	for _, player := range s.players {
		if (int(s.now/UpdateInterval)+player.phase)%5 == 0 {
			if player.rung = min(player.rung+2, player.maxRung); !player.ignoresCeiling {
				player.rung = min(player.rung, referenceLadder.SelectCeiling(player.viewer.worker.FairBitrate(), player.viewer.Entitlement))
			}
		}
		player.viewer.SetRung(referenceLadder, player.rung, s.now)
		utilizations[player.workerIndex] += (24e-6*player.speed + 0.3e-9*player.calculatePartSize()) / UpdateInterval.Seconds()
		bitrate += 8 * (player.calculatePartSize() + player.speed*playlistSize) / UpdateInterval.Seconds()
	}
	for index := range utilizations {
		utilizations[index] *= (0.9 + 0.2*s.random.Float64()) / s.cpuShare
	}
	pacedBitrate := min(bitrate/max(slices.Max(utilizations)/(1-s.setupShare-s.fixedShare), 1), s.Status().Link.PacingBitrate)
	s.sentBitrate = min(pacedBitrate, s.linkBitrate)
	s.deliveredShare = (s.sentBitrate + 1) / (bitrate + 1)
	for _, player := range s.players {
		s.deliverPart(player, pacedBitrate > s.linkBitrate && !s.isLinkLocal)
	}
	for index, worker := range s.workers {
		usage := &s.usages[index]
		usage.IsSpareDurationKnown, usage.IsOverloaded = true, pacedBitrate < bitrate
		if usage.IsStarved = s.stallProbability > 0; usage.IsStarved && s.random.Float64() < s.stallProbability {
			usage.IsOverloaded = true
		}
		usage.SpareDuration += time.Duration(max(1-s.setupShare-s.fixedShare-s.deliveredShare*utilizations[index], 0) * float64(UpdateInterval))
		usage.SetupDuration += time.Duration(s.setupShare * float64(UpdateInterval))
		if s.isLinkLocal && pacedBitrate > s.linkBitrate {
			usage.InterfaceWaitDuration += UpdateInterval
		}
		worker.Update(s.now, *usage)
	}
}

func (s *simulation) deliverPart(player *simulatedPlayer, isLinkFull bool) {
	mediaSize := int64(s.deliveredShare * player.calculatePartSize())
	size := mediaSize + int64(s.deliveredShare*player.speed*playlistSize)
	responseCount := int(2*s.deliveredShare*player.speed + s.random.Float64())
	player.output.Size += size
	player.output.MediaSize += mediaSize
	player.output.ResponseCount += int64(responseCount)
	s.usages[player.workerIndex].SentSize += size
	s.usages[player.workerIndex].ResponseCount += responseCount
	s.usages[player.workerIndex].WriteCount += (responseCount + 1) / 2
	player.socket.WrittenSize, player.socket.AcknowledgedSize, player.socket.QueueDelay = player.output.Size, player.output.Size, 0
	if isLinkFull && !s.hasShortQueue {
		player.socket.QueueDelay = 80 * time.Millisecond
	}
	if player.isLossy || isLinkFull && s.random.IntN(2) == 0 {
		player.socket.RetransmissionCount++
	}
}
