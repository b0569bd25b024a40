package replication_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

func TestTrustRootAdvancesInStepsOfLinks(t *testing.T) {
	world := newWorld(t)
	node := connectNode(world.NewCluster("main", 1, true, testKey).Replicas[0])
	for index := range proof.MaxLinks + 2 {
		successor := signertest.NewKey(fmt.Sprint("successor-", index), false)
		world.Chain.Keys[successor.PublicKey] = successor.PrivateKey
		updates, former := []chain.Validator{{PublicKey: successor.PublicKey, Power: 1}}, world.Chain.State.NextValidators
		for index := range former.Len() {
			updates = append(updates, chain.Validator{PublicKey: former.At(index).PublicKey})
		}
		world.Chain.CommitBlock(nil, updates...)
		world.Chain.CommitBlock(nil)
	}
	source := proofenc.LinkSource{LoadAfter: func(height int64) *proofenc.Link {
		if height >= world.Chain.State.Height {
			return nil
		}
		return world.Chain.GetLink(height + 1)
	}}
	proofCount := 0
	for trustedHeight := int64(1); trustedHeight > 0; proofCount++ {
		require.Less(t, proofCount, 2)
		frame := newHeightFrame(world)
		links := proofenc.EncodeLinks(trustedHeight, world.Chain.GetHeight(), source)
		frame.HeightProofs[0] = slices.Concat(frame.HeightProofs[0], links)
		hasError := func(control *protocol.ReplicaControl) bool { return control.Error != "" }
		trustedHeight = node.sendFrame(frame).findControl(hasError).TrustedHeight
	}
	require.Equal(t, 2, proofCount)
	require.Equal(t, world.Chain.GetHeight(), getStatus(node.process).ProvenHeight)
}
