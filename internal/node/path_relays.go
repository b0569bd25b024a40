//go:build !mesh

package node

// isMeshDefault makes every node use package meshnet in place of gossip and mempool. The build tag mesh sets it. That
// path delivers each transaction once, ahead of consensus, and bounds a node's peers. It stays off until it passes
// every scenario and is faster than the relays. See journal/mesh-and-lanes.md.
const isMeshDefault = false
