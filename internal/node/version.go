package node

import "runtime/debug"

// Version returns the version that the Go toolchain derived from the repository's tags and commit, or "(devel)".
func Version() string {
	if info, isKnown := debug.ReadBuildInfo(); isKnown && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
