package registry

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/signer/pki"
)

// NodeHello is what a replica tells a node on connecting, and after each change of it. A node of 0.4.0 reads only the
// Cluster.
type NodeHello struct {
	Cluster
	// RevokedReplicas has the sorted serials of the revoked certificates of replicas.
	RevokedReplicas []string `json:"revoked_replicas,omitempty"`
}

// NewNodeHello visits every credential.
func (r *Registry) NewNodeHello() NodeHello {
	hello := NodeHello{Cluster: r.Cluster}
	for serial, credential := range r.Credentials {
		if credential.Revoked && credential.Role == pki.RoleReplica {
			hello.RevokedReplicas = append(hello.RevokedReplicas, serial)
		}
	}
	slices.Sort(hello.RevokedReplicas)
	return hello
}
