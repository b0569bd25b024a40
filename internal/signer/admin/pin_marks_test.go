package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

func TestOneRecordOfRecoveryOverrulesFinalMarks(t *testing.T) {
	c := initTestCluster(t)
	keys, err := c.admin.GenerateKeys(t.Context(), []KeySpec{{Name: "native", ChainID: testChainID}})
	require.NoError(t, err)
	formerHash := chain.Hash{1}
	pinned := registry.TrustRoot{TrustRoot: proof.TrustRoot{GenesisHash: chain.Hash{2}}}
	final, third := &protocol.KeyStatus{GenesisHash: formerHash, HasFinalMark: true}, &protocol.KeyStatus{}
	statuses := map[protocol.KeyID][]*protocol.KeyStatus{keys[0].ID(): {final, final, third}}
	closeSlots := func() error {
		return c.admin.newChange().closeFormerSlots(c.admin.GetRegistry(), testChainID, statuses, pinned, PinOptions{}, false)
	}
	require.NoError(t, closeSlots())
	third.HasUnknownForeignHeight = true
	require.ErrorContains(t, closeSlots(), "--former-height HEIGHT")
}
