//go:build mesh

package node

const isMeshDefault = true
