package signer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/client"
)

func TestIssuedCredentialEndorsesItsNode(t *testing.T) {
	t.Parallel()
	credential, nodeKey := initCluster(t, "main", "").generateKey("validator"), chain.PublicKey{7}
	listEndorsements := func() []*chain.Endorsement {
		nodeHome := t.TempDir()
		require.NoError(t, credential.Install(nodeHome))
		signer, err := client.NewMultiplexer(nodeHome, platform.NewProduction(), client.MultiplexerOptions{})
		require.NoError(t, err)
		return signer.ListEndorsements(nodeKey)
	}
	require.Len(t, listEndorsements(), 1)
	endorsement := listEndorsements()[0]
	require.Equal(t, credential.PublicKey, endorsement.Validator)
	isValid, _ := chain.VerifyBatch(endorsement.ListChecks(chainID, nodeKey))
	require.True(t, isValid)

	credential.Endorsement = nil
	require.Empty(t, listEndorsements())
}
