// Package meshbench measures the mesh and the lanes without consensus, in virtual time. Each node of a scenario runs a
// real p2p host, mesh, lanes and streams. Clients, the pool and the chain are models: transactions carry a number in
// place of a signature, and are charged the CPU time of real ones. It needs scripts/virtual-go.sh.
// See docs/design/mesh-and-lanes.md.
package meshbench
