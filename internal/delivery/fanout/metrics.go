package fanout

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	channelCount, shedChannelCount, detourCount prometheus.Gauge
	crossRegionBytes                            prometheus.Counter
	parentChangeCount                           prometheus.Counter
	receivedRecordCount                         prometheus.Counter
	receivedBytes                               prometheus.Counter
	sentRecordCount                             prometheus.Counter
	sentBytes                                   prometheus.Counter
	droppedChildCount                           prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "vaselka_fanout_" + name, Help: help})
	}
	return &metrics{
		channelCount: factory.NewGauge(prometheus.GaugeOpts{
			Name: "vaselka_fanout_channels", Help: "Channels that this node carries or asks about.",
		}),
		shedChannelCount: factory.NewGauge(prometheus.GaugeOpts{
			Name: "vaselka_fanout_shed_channels", Help: "Channels with a rung that this node's far link to its parent cannot carry in time.",
		}),
		detourCount: factory.NewGauge(prometheus.GaugeOpts{
			Name: "vaselka_fanout_detour_channels", Help: "Channels that this relay receives through another region's relay, because it cannot reach their writers.",
		}),
		crossRegionBytes:    newCounter("cross_region_bytes_total", "Message bytes received from parents in another region."),
		parentChangeCount:   newCounter("parent_changes_total", "Choices of a parent for a channel, the first included."),
		receivedRecordCount: newCounter("received_records_total", "Records received from parents."),
		receivedBytes:       newCounter("received_bytes_total", "Message bytes received from parents."),
		sentRecordCount:     newCounter("sent_records_total", "Records sent to children."),
		sentBytes:           newCounter("sent_bytes_total", "Message bytes sent to children."),
		droppedChildCount:   newCounter("dropped_children_total", "Children disconnected because their send queue overflowed."),
	}
}
