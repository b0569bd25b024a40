//go:build !mesh

package chain

// newChainBlockBytes is 4 MiB under the build tag mesh, which 10,000 transfers a second need. It is lower here, because
// the relays derive their smallest block limit from it. Raise it when the mesh is the default (journal/recipes.md).
const newChainBlockBytes = 2 << 20
