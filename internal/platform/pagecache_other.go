//go:build !linux

package platform

import "github.com/cockroachdb/pebble/v2/vfs"

// EvictFile does nothing outside Linux.
func EvictFile(vfs.FS, string) {}
