// Package version identifies the build.
package version

import "runtime/debug"

// Get returns the number of the release.
func Get() string { return "0.5.0" }

// GetBuild returns the module version that the Go toolchain derived from the tag or commit.
func GetBuild() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
