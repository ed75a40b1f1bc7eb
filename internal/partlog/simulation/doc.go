// Package simulation tests package partlog and package store under seeded faults.
//
// It runs the real protocol and file format on a simulated clock, network, disk and etcd, in one goroutine, so a seed
// reproduces a run exactly. The package consists of tests:
//
//	go test ./internal/partlog/simulation                                  # 2,000 seeds
//	go test ./internal/partlog/simulation -timeout 0 -v -seeds 1000000
//	go test ./internal/partlog/simulation -first-seed 17 -seeds 1 -events  # replay one seed, and print its events
package simulation
