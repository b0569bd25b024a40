//go:build !linux

package platform

// RequestHugePages does nothing. Only Linux has transparent huge pages.
func RequestHugePages(int64) {}
