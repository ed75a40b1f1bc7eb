// Package shaper models a viewer's network, with no I/O and no clock.
//
// A Path decides when each packet arrives, or that it is lost: it replays a trace, optionally behind a SharedLink.
// The packet-level shaper (package tun) passes the kernel's real packets through a Path. At the stream level, a
// Connection stands in for the kernel: it runs TCP's algorithms on bursts of packets, and tells its owner when
// each byte would have arrived.
//
// Every time is a time.Duration on the clock of a Scheduler. Nothing here is safe for concurrent use.
package shaper
