package status

import (
	"sync"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/wire"
)

// thumbnailServiceName carries reports with the fields that only routers need. Thumbnails are too large for every subscriber.
const thumbnailServiceName = "thumbnails"

// ThumbnailService sends an ingest node's thumbnails to its subscribers.
type ThumbnailService struct {
	*Service
	// ListAudienceTokens, if it is set before Run, provides that field of each report.
	ListAudienceTokens func() map[string]string
	unsent             sync.Map
}

// NewThumbnailService registers the thumbnail service on server.
func NewThumbnailService(server *wire.Server) *ThumbnailService {
	service := new(ThumbnailService)
	service.Service = newNamedService(server, thumbnailServiceName, service)
	return service
}

type thumbnail struct {
	channelID uint64
	image     []byte
}

// Publish sends a channel's JPEG image with the next report.
func (s *ThumbnailService) Publish(channel string, channelID uint64, image []byte) {
	s.unsent.Store(channel, thumbnail{channelID, image})
}

// FillReport implements Source.
func (s *ThumbnailService) FillReport(report *Report) {
	if s.ListAudienceTokens != nil {
		report.AudienceTokens = s.ListAudienceTokens()
	}
	report.Thumbnails, report.ThumbnailChannelIDs = map[string][]byte{}, map[string]uint64{}
	for channel := range s.unsent.Range {
		value, _ := s.unsent.LoadAndDelete(channel)
		name, unsent := channel.(string), value.(thumbnail)
		report.Thumbnails[name], report.ThumbnailChannelIDs[name] = unsent.image, unsent.channelID
	}
}

// NewThumbnailCollector returns a collector that passes each thumbnail of the listed nodes to onThumbnail.
func NewThumbnailCollector(listNodes func() []topology.Node, dialer wire.Dialer, onThumbnail func(channel string, channelID uint64, image []byte)) *Collector {
	collector := NewCollector(listNodes, dialer)
	// Every router subscribes to every ingest node.
	collector.serviceName, collector.FullRateNodeCount = thumbnailServiceName, 50
	collector.onReport = func(report *Report) {
		for channel, image := range report.Thumbnails {
			onThumbnail(channel, report.ThumbnailChannelIDs[channel], image)
		}
	}
	return collector
}
