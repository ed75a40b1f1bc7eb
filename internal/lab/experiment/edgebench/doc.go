//go:build linux

// Package edgebench compares the edge with other servers, and with itself under difficult loads.
//
// A trial starts one server on its own cores, connects viewers that each follow the live edge of one rung, and
// measures delivery delay, CPU time and memory. Every server faces the same viewers and serves the synthetic
// encoder's frames, whose bytes are verified.
package edgebench
