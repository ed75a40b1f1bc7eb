package native

import (
	"cmp"
	"errors"
	"net"
	"slices"
	"time"

	"vaselka/internal/media/codec"
)

// A Publisher's addresses have two tiers: its current region, and the others. It leaves a region only when that as a whole fails it.
// See journal/moving-hosts.md.

const (
	// MaxRegionAddressCount bounds the addresses of one region in typeRegions.
	MaxRegionAddressCount = 96
	// MaxRegionCount bounds its regions.
	MaxRegionCount = 8
	// isolatedAttemptCount attempts in a row show that the region is cut off, and not one of its origins.
	isolatedAttemptCount = 4
	minTierSize          = 3
)

// Region lists the ingest addresses of one region.
type Region struct {
	Name      string
	Addresses []string
}

type regionList []Region

func (l *regionList) visitFields(f *codec.Fields) {
	codec.List(f, 1, l, func(region *Region, f *codec.Fields) {
		codec.Text(f, 1, &region.Name)
		codec.List(f, 2, &region.Addresses, func(address *string, f *codec.Fields) { codec.Text(f, 1, address) })
	})
}

// SendRegions answers Hello.RequestsRegions, and may be repeated at any time. The first region is this node's.
func (c *EncoderConn) SendRegions(regions []Region) {
	list := regionList(regions)
	_ = c.conn.Send(typeRegions, codec.Marshal(nil, list.visitFields)) // Receive returns the failure.
}

// regionTiers belongs to the connector's goroutine.
type regionTiers struct {
	// tiers is empty in a cluster of one region. The first is the current region.
	tiers []Region
	// firstName is the region that answered first. The configured addresses that no node has listed belong to it.
	firstName string
	// isolatedCount counts the attempts since the first of those that found only ReasonIsolated, or no origin.
	isolatedCount int
	// failureTime is the first failure in this region since the last acceptance, or zero.
	failureTime time.Time
	// unusableNames has the regions that the session has left since the last acceptance, although they answered.
	unusableNames []string
	// socket, unless it is nil, is connected to socketAddress for the next attempt.
	socket        net.Conn
	socketAddress string
}

// fillTier adds listed addresses to too few configured ones, so that the loss of a zone does not look like that of the region.
func fillTier(configured, listed []string) []string {
	if len(configured) >= minTierSize {
		return configured
	}
	unconfigured := slices.DeleteFunc(slices.Clone(listed), func(address string) bool { return slices.Contains(configured, address) })
	if len(configured) > 0 { // The host may be unable to reach any other.
		unconfigured = unconfigured[:min(len(unconfigured), minTierSize)]
	}
	return append(configured, unconfigured...)
}

// applyList gives each region its configured addresses, or else the listed ones.
func (r *regionTiers) applyList(listed []Region, configured []string) {
	if r.tiers = nil; len(listed) < 2 {
		return
	}
	r.firstName = cmp.Or(r.firstName, listed[0].Name)
	findRegionName := func(address string) string {
		if index := slices.IndexFunc(listed, func(region Region) bool { return slices.Contains(region.Addresses, address) }); index >= 0 {
			return listed[index].Name
		}
		return r.firstName
	}
	for index, region := range listed[:min(len(listed), MaxRegionCount)] {
		addresses := slices.DeleteFunc(slices.Clone(configured), func(address string) bool { return findRegionName(address) != region.Name })
		addresses = fillTier(addresses, region.Addresses)
		if len(addresses) == 0 && index == 0 {
			addresses = configured
		}
		r.tiers = append(r.tiers, Region{region.Name, addresses})
	}
}

func (c *connector) handleRegions(body []byte) error {
	var listed regionList
	_, err := codec.Unmarshal(body, listed.visitFields)
	if err == nil {
		c.regions.applyList(listed, c.config.Addresses)
	}
	return err
}

// recordFailure takes the error of an attempt.
func (r *regionTiers) recordFailure(err error) {
	r.failureTime = cmp.Or(r.failureTime, time.Now())
	switch refusal, isRefusal := errors.AsType[*Refusal](err); {
	case isRefusal && refusal.Reason != ReasonIsolated:
		r.isolatedCount = 0
	case isRefusal || r.isolatedCount > 0:
		r.isolatedCount++
	}
}

func (r *regionTiers) resetFailures() {
	r.isolatedCount, r.failureTime, r.unusableNames = 0, time.Time{}, nil
}

// listOthers returns the regions to which the session may move.
func (r *regionTiers) listOthers() []Region {
	others := slices.DeleteFunc(slices.Clone(r.tiers[1:]), func(region Region) bool { return slices.Contains(r.unusableNames, region.Name) })
	if r.unusableNames != nil && len(others) == 0 {
		r.unusableNames = nil
		return r.listOthers()
	}
	return others
}

func (c *connector) isRegionIsolated() bool {
	return c.regions.isolatedCount > 0 && c.regions.isolatedCount >= min(len(c.listAddresses()), isolatedAttemptCount)
}

// takeSocket returns the socket that a search has opened to address, or nil.
func (r *regionTiers) takeSocket(address string) net.Conn {
	socket := r.socket
	if r.socket = nil; socket != nil && address != r.socketAddress {
		_ = socket.Close()
		return nil
	}
	return socket
}
