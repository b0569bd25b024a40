package p2p_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

func endorseNode(testChain *chaintest.Chain, validatorIndex int, id p2p.ID) *chain.Endorsement {
	validator := testChain.State.Validators.At(validatorIndex).PublicKey
	credential, credentialKey := chaintest.NewKey("credential")
	return &chain.Endorsement{
		Validator: validator, Credential: credential,
		CredentialSignature: chain.Signature(ed25519.Sign([]byte(testChain.Keys[validator]),
			chain.GetCredentialSignBytes(chaintest.ChainID, credential))),
		NodeSignature: chain.Signature(ed25519.Sign([]byte(credentialKey),
			chain.GetNodeSignBytes(chaintest.ChainID, chain.PublicKey(id)))),
	}
}

// Hosts 0 to 15 have the lowest IDs and no stake. The largest validator endorses hosts 16 to 19, and
// each other validator one of the rest.
func TestRankRelaysByStakeBeforeID(t *testing.T) {
	t.Parallel()
	const firstEndorsed, hostCount = 16, 36
	testChain := chaintest.NewChain(append([]int64{9}, slices.Repeat([]int64{1}, 16)...)...)
	hosts := p2ptest.NewHosts(t, hostCount, func(index int, options *p2p.Options) {
		options.Validators, options.Seeds = testChain.State.Validators, options.Seeds[:min(index, 2)]
		if index >= firstEndorsed {
			options.Endorsement = endorseNode(testChain, max(0, index-19), options.Key.ID())
		}
	})
	var stops []func()
	for _, host := range hosts {
		stops = append(stops, p2ptest.RunInBackground(t, host.Run))
	}
	waitForRelays := func(running []*p2p.Host, relays ...[]*p2p.Host) {
		t.Helper()
		var expected []p2p.ID
		for _, host := range slices.Concat(relays...) {
			expected = append(expected, host.ID())
		}
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			for _, host := range running {
				require.Equal(collect, expected, host.Relays())
			}
		}, p2ptest.Timeout, 10*time.Millisecond)
	}
	waitForRelays(hosts, hosts[16:18], hosts[20:34])

	stops[20]()
	running := slices.Delete(slices.Clone(hosts), 20, 21)
	waitForRelays(running, hosts[16:18], hosts[21:35])

	validators, err := testChain.State.Validators.Advance([]chain.Validator{
		{PublicKey: testChain.State.Validators.At(16).PublicKey, Power: 5},
	})
	require.NoError(t, err)
	for _, host := range running {
		host.SetValidators(validators)
	}
	waitForRelays(running, hosts[16:18], hosts[21:34], hosts[35:])
}
