// Package graph measures the shape of a mesh in tests and benchmarks.
package graph

import "slices"

// Graph lists the peers of each running node.
type Graph map[int][]int

// DeleteOneWayLinks keeps the links that both ends list.
func (g Graph) DeleteOneWayLinks() {
	for node, peers := range g {
		g[node] = slices.DeleteFunc(peers, func(peer int) bool { return !slices.Contains(g[peer], node) })
	}
}

// ListDegrees returns the nodes' numbers of peers in ascending order.
func (g Graph) ListDegrees() (degrees []int) {
	for _, peers := range g {
		degrees = append(degrees, len(peers))
	}
	slices.Sort(degrees)
	return degrees
}

// searchFrom returns the number of nodes that origin reaches, and the hops to the farthest.
func (g Graph) searchFrom(origin int) (nodeCount, hopCount int) {
	distances := map[int]int{origin: 0}
	for queue := []int{origin}; len(queue) > 0; queue = queue[1:] {
		hopCount = distances[queue[0]]
		for _, peer := range g[queue[0]] {
			if _, isReached := distances[peer]; !isReached {
				distances[peer], queue = hopCount+1, append(queue, peer)
			}
		}
	}
	return len(distances), hopCount
}

// IsConnected reports whether there are nodes, and a path between any two.
func (g Graph) IsConnected() bool {
	for origin := range g {
		nodeCount, _ := g.searchFrom(origin)
		return nodeCount == len(g)
	}
	return false
}

// ComputeDiameter returns the most hops between two nodes of one component.
func (g Graph) ComputeDiameter() (diameter int) {
	for origin := range g {
		_, hopCount := g.searchFrom(origin)
		diameter = max(diameter, hopCount)
	}
	return diameter
}
