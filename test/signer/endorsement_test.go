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
	endorseNode := func() *chain.Endorsement {
		nodeHome := t.TempDir()
		require.NoError(t, credential.Install(nodeHome))
		signer, err := client.New(nodeHome, platform.NewProduction(), client.Options{})
		require.NoError(t, err)
		return signer.EndorseNode(nodeKey)
	}
	endorsement := endorseNode()
	require.NotNil(t, endorsement)
	require.Equal(t, credential.PublicKey, endorsement.Validator)
	isValid, _ := chain.VerifyBatch(endorsement.ListChecks(chainID, nodeKey))
	require.True(t, isValid)

	credential.Endorsement = nil
	require.Nil(t, endorseNode())
}
