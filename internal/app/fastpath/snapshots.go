package fastpath

// SnapshotPinner is an application that can keep a snapshot for as long as a peer downloads it.
type SnapshotPinner interface {
	// PinSnapshots exempts the snapshots of heights from pruning, until the next call. It does not block.
	PinSnapshots(heights []int64)
}
