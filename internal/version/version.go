// Package version reports which build of Vaselka is running.
package version

import "runtime/debug"

// Get returns the version that the Go toolchain derived from the repository's tags and commit, or "(devel)".
func Get() string {
	if info, isKnown := debug.ReadBuildInfo(); isKnown && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
