package node

import (
	"cmp"
	"fmt"
	"net"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/spf13/pflag"

	"vaselka/internal/ingest"
	"vaselka/internal/ingest/whip"
	"vaselka/internal/ingest/whip/receiver"
)

// whipPort holds the settings of the UDP port at which an ingest node receives WebRTC.
type whipPort struct{ listen, address string }

func (p *whipPort) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&p.listen, "whip-listen", "", "UDP `host:port` for the media of WHIP hosts (default: the port after that of --ingest-listen)")
	flags.StringVar(&p.address, "whip-address", "", "`host:port` at which hosts reach --whip-listen; the node resolves it (default: the host of --ingest-address)")
}

// addEndpoint opens the port, and sets the fields of config that describe it.
func (p *whipPort) addEndpoint(node *Node, ingestListen string, config *ingest.Config) (err error) {
	if config.WHIP, err = whip.Listen(cmp.Or(p.listen, incrementPort(ingestListen)), newWHIPMetrics(node.registry)); err != nil {
		return fmt.Errorf("--whip-listen: %w", err)
	}
	node.closeSteps = append(node.closeSteps, config.WHIP.Close)
	node.addTask(config.WHIP.ServeUDP)
	host, _, _ := net.SplitHostPort(node.self.IngestAddress) // A failure leaves the host empty, which is reported next.
	config.WHIPAddress = cmp.Or(p.address, net.JoinHostPort(host, fmt.Sprint(config.WHIP.Port())))
	return validateAddress("whip-address", config.WHIPAddress)
}

// incrementPort returns an address unchanged if its port is 0 or no number.
func incrementPort(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if number, _ := strconv.Atoi(port); number > 0 {
		return net.JoinHostPort(host, strconv.Itoa(number+1))
	}
	return address
}

func newWHIPMetrics(registerer prometheus.Registerer) func(receiver.Statistics) {
	factory := promauto.With(registerer)
	packets := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "vaselka_ingest_whip_packets_total", Help: "Media packets of WHIP hosts that were received at once, repaired by a retransmission, or lost.",
	}, []string{"result"})
	received, repaired, lost := packets.WithLabelValues("received"), packets.WithLabelValues("repaired"), packets.WithLabelValues("lost")
	keyframeRequests := factory.NewCounter(prometheus.CounterOpts{
		Name: "vaselka_ingest_whip_keyframe_requests_total", Help: "Keyframes that WHIP hosts were asked for.",
	})
	return func(statistics receiver.Statistics) {
		received.Add(float64(statistics.ReceivedPacketCount))
		repaired.Add(float64(statistics.RepairedPacketCount))
		lost.Add(float64(statistics.LostPacketCount))
		keyframeRequests.Add(float64(statistics.KeyframeRequestCount))
	}
}
