package archiver

import (
	"maps"
	"sync"
	"time"
)

// originBacklog knows the channels whose chunks wait in origins' spools. Their recordings get no mark for a gap or an interruption.
type originBacklog struct {
	mutex sync.Mutex
	// offeredAt has, by channel ID, when an origin last offered a chunk that this node had room for.
	offeredAt map[uint64]time.Time
}

func (b *originBacklog) recordOffer(channelIDs []uint64) {
	now := time.Now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, channelID := range channelIDs {
		b.offeredAt[channelID] = now
	}
}

// getOfferTime returns zero for a channel that has had no offer within gapDelay.
func (b *originBacklog) getOfferTime(channelID uint64) time.Time {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.offeredAt[channelID]
}

func (b *originBacklog) removeExpiredOffers() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	maps.DeleteFunc(b.offeredAt, func(_ uint64, offeredAt time.Time) bool { return time.Since(offeredAt) > gapDelay })
}
