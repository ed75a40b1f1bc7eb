package cdn

import (
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"time"
)

// Nothing proves that a report is a player's, so each connection and address of a cache's viewers has a bounded number of them per channel.
// See journal/bugs/security-606-forged-usage-reports.md.

const (
	// maxConnectionReportCount leaves room for the tabs of a browser. One player has up to three active reports.
	maxConnectionReportCount = 8
	// maxAddressReportCount leaves room for the viewers behind a carrier's NAT.
	maxAddressReportCount = 1024
	// maxTrackedReportCount bounds the memory of a ReportLimiter. Further reports are checked, but not added.
	maxTrackedReportCount = 1 << 18

	expirySlotCount = int64(maxReportedTime/time.Second) + 2
)

var sharedAddressSpace = netip.MustParsePrefix("100.64.0.0/10")

// ParseViewerAddress takes the value of Vaselka-Viewer-Address, in which an IPv6 address needs no brackets and the port may be empty. It returns
// the zero value unless the address is public, because another one is usually a proxy's, whose connections many viewers share.
func ParseViewerAddress(text string) netip.AddrPort {
	index := strings.LastIndexByte(text, ':')
	address, _ := netip.ParseAddr(strings.Trim(text[:max(index, 0)], "[]"))
	if address = address.Unmap().WithZone(""); !address.IsGlobalUnicast() || address.IsPrivate() || sharedAddressSpace.Contains(address) {
		return netip.AddrPort{}
	}
	port, _ := strconv.ParseUint(text[index+1:], 10, 16)
	return netip.AddrPortFrom(address, uint16(port))
}

// ReportLimiter counts one channel's active reports by their senders. It is safe for concurrent use. Times are those of Audience.
type ReportLimiter struct {
	mutex            sync.Mutex
	connectionCounts map[netip.AddrPort]int
	addressCounts    map[netip.Addr]int
	// expiries is a ring with the senders of the reports that expire at each second after second.
	expiries     *[expirySlotCount][]netip.AddrPort
	second       int64
	trackedCount int
}

// maskAddress returns the /64 of an IPv6 address, all of which one client can use.
func maskAddress(address netip.Addr) netip.Addr {
	prefix, _ := address.Prefix(min(address.BitLen(), 64))
	return prefix.Addr()
}

// Admit reports whether a result of ParseReport from sender, a result of ParseViewerAddress, may be counted. It is then active until its lease ends,
// and for at least the viewing time that it claims.
func (l *ReportLimiter) Admit(report Report, sender netip.AddrPort, now time.Duration) bool {
	if !sender.IsValid() {
		return true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.expiries == nil {
		l.connectionCounts, l.addressCounts, l.expiries = map[netip.AddrPort]int{}, map[netip.Addr]int{}, new([expirySlotCount][]netip.AddrPort)
	}
	l.releaseExpired(now)
	address := maskAddress(sender.Addr())
	if sender.Port() != 0 && l.connectionCounts[sender] >= maxConnectionReportCount || l.addressCounts[address] >= maxAddressReportCount {
		return false
	}
	if l.trackedCount < maxTrackedReportCount {
		expiry := max(int64((now+max(report.LeaseDelay+report.LeaseDuration, report.ViewingTime))/time.Second), l.second) + 1
		l.expiries[expiry%expirySlotCount] = append(l.expiries[expiry%expirySlotCount], sender)
		l.connectionCounts[sender]++
		l.addressCounts[address]++
		l.trackedCount++
	}
	return true
}

func (l *ReportLimiter) releaseExpired(now time.Duration) {
	currentSecond := max(int64(now/time.Second), l.second)
	for second := l.second + 1; second <= min(currentSecond, l.second+expirySlotCount); second++ {
		senders := &l.expiries[second%expirySlotCount]
		for _, sender := range *senders {
			decrementCount(l.connectionCounts, sender)
			decrementCount(l.addressCounts, maskAddress(sender.Addr()))
		}
		l.trackedCount, *senders = l.trackedCount-len(*senders), nil
	}
	l.second = currentSecond
}

func decrementCount[K comparable](counts map[K]int, key K) {
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}
