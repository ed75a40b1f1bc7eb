// Package player is a Low-Latency HLS player as a state machine with no I/O and no clock.
//
// A Driver owns the sockets and the clock. It reports what happens through the Handle methods of Player, and the
// player answers by calling the Driver's methods. After each call the driver reads Player.NextWakeTime and arranges
// to call Player.HandleTimer at that time.
// Package httpplayer is a driver for net/http.
//
// The parts are separate: package estimator measures the link, package abr chooses rungs, and package latency sets
// the playback rate. This package holds what every algorithm shares: the queue of requested parts, the playhead,
// the live clock and failover.
//
// Every time is a time.Duration on the driver's monotonic clock, from an origin of its choice. The player never
// reads a wall clock, so a wrong one has no effect. A Player is not safe for concurrent use.
package player
