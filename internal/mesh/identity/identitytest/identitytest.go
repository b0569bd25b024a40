// Package identitytest gives the nodes of a meshtest network validator keys, under that package's fast signatures.
package identitytest

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/identity"
	"github.com/haltsafe/haltsafe/internal/mesh/meshtest"
)

// Endorse returns the endorsement of the node of m by key.
func Endorse(m *mesh.Mesh, key chain.PublicKey) *chain.Endorsement {
	credential, chainID := chain.PublicKey{1}, m.Self.ChainID
	return &chain.Endorsement{
		Validator: key, Credential: credential,
		CredentialSignature: meshtest.ComputeSignature(mesh.NodeID(key), chain.GetCredentialSignBytes(chainID, credential)),
		NodeSignature: meshtest.ComputeSignature(mesh.NodeID(credential),
			chain.GetNodeSignBytes(chainID, chain.PublicKey(m.Self.ID))),
	}
}

// NewDirectory registers the directory of a node with keys. It adds each signature of a batch to checkCount.
func NewDirectory(m *mesh.Mesh, state *chain.State, keys []chain.PublicKey, checkCount *int) *identity.Directory {
	directory := identity.NewDirectory(m, state, func(checks []chain.SignatureCheck) (_ bool, verdicts []bool) {
		*checkCount += len(checks)
		for _, check := range checks {
			verdicts = append(verdicts, check.Signature == meshtest.ComputeSignature(mesh.NodeID(check.Key), check.SignBytes))
		}
		return !slices.Contains(verdicts, false), verdicts
	})
	var endorsements []*chain.Endorsement
	for _, key := range keys {
		endorsements = append(endorsements, Endorse(m, key))
	}
	directory.SetEndorsements(endorsements)
	return directory
}

// GetRoundTrip spreads nodes over three continents.
func GetRoundTrip(a, b *meshtest.Node) time.Duration {
	milliseconds := [3][3]int{{10, 90, 200}, {90, 10, 150}, {200, 150, 10}}
	return time.Duration(milliseconds[a.Index%3][b.Index%3]) * time.Millisecond
}
