//go:build e2e

// Package docs tests that the documentation agrees with the repository.
package docs
