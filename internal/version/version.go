// Package version identifies the build.
package version

import "runtime/debug"

// Get returns the module version that the Go toolchain derived from the tag or commit.
func Get() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
