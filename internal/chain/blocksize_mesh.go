//go:build mesh

package chain

// newChainBlockBytes holds two seconds of 10,000 transfers a second, so that one block can make up for a failed round.
const newChainBlockBytes = 4 << 20
