package p2p_test

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/overlay"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

// keepFirstSeed leaves each host only the first as its seed.
func keepFirstSeed(_ int, options *p2p.Options) {
	options.Seeds = options.Seeds[:min(1, len(options.Seeds))]
}

func runHosts(t *testing.T, hosts []*p2p.Host) (stops []func()) {
	for _, host := range hosts {
		stops = append(stops, p2ptest.RunInBackground(t, host.Run))
	}
	return stops
}

// endorseByAll makes the host a node of every validator of testChain, the lightest first.
func endorseByAll(options *p2p.Options, testChain *chaintest.Chain) {
	var endorsements []*chain.Endorsement
	for index := testChain.State.Validators.Len() - 1; index >= 0; index-- {
		p2ptest.Endorse(options, testChain.Keys[testChain.State.Validators.At(index).PublicKey])
		endorsements = append(endorsements, options.Endorsement)
	}
	options.Endorsement, options.FurtherEndorsements = endorsements[0], endorsements[1:]
}

func TestJoinMeshThroughFullSeed(t *testing.T) {
	t.Parallel()
	hosts := p2ptest.NewHosts(t, overlay.MaxDegree+10, keepFirstSeed)
	runHosts(t, hosts)
	waitUntil(t, func() bool {
		return !slices.ContainsFunc(hosts, func(host *p2p.Host) bool {
			return len(host.Peers()) < 6 || len(host.Peers()) > overlay.MaxDegree
		})
	})
}

func TestRejoinMeshWhenSeedIsGone(t *testing.T) {
	t.Parallel()
	var restartedOptions p2p.Options
	hosts := p2ptest.NewHosts(t, 3, keepFirstSeed, func(index int, options *p2p.Options) {
		if index == 2 {
			options.Private, options.AddressBookPath = true, filepath.Join(t.TempDir(), "peers")
			restartedOptions = *options
		}
	})
	stops := runHosts(t, hosts)
	waitUntil(t, func() bool { return len(hosts[2].Peers()) == 2 })
	stops[0]()
	stops[2]()
	restarted := startHost(t, restartedOptions)
	waitUntil(t, func() bool { return isConnected(restarted, hosts[1]) })
}

func TestSentryInheritsPowerWhileConnected(t *testing.T) {
	t.Parallel()
	testChain := chaintest.NewChain(5, 7, 11)
	hosts := p2ptest.NewHosts(t, 3, keepFirstSeed, func(index int, options *p2p.Options) {
		options.Validators = testChain.State.Validators
		if index == 2 {
			endorseByAll(options, testChain)
			options.Private, options.PersistentPeers, options.Seeds = true, options.Seeds, nil
		}
	})
	sentry, stranger, guarded := hosts[0], hosts[1], hosts[2]
	stops := runHosts(t, hosts)
	waitUntil(t, func() bool { return stranger.GetPeerPower(sentry.ID()) == 23 })
	require.EqualValues(t, 23, sentry.GetPower())
	require.Len(t, guarded.Peers(), 1)
	require.False(t, guarded.IsPublic())
	_, err := guarded.ResolveValidators(stranger.ID(), sentry.GetCredential())
	require.ErrorContains(t, err, "invalid signature", "the appointment names another sentry")
	stops[2]()
	waitUntil(t, func() bool { return isConnected(stranger, sentry) && stranger.GetPeerPower(sentry.ID()) == 0 })
}

func TestCredentialProvesHeaviestKeys(t *testing.T) {
	t.Parallel()
	testChain := chaintest.NewChain(append(slices.Repeat([]int64{1}, 200), slices.Repeat([]int64{1000}, 60)...)...)
	hosts := p2ptest.NewHosts(t, 2, keepFirstSeed, func(index int, options *p2p.Options) {
		options.Validators = testChain.State.Validators
		if index == 0 {
			endorseByAll(options, testChain)
		}
	})
	const expectedPower = 60*1000 + 66
	owner, verifier, encoded := hosts[0], hosts[1], hosts[0].GetCredential()
	validators, err := verifier.ResolveValidators(owner.ID(), encoded)
	require.NoError(t, err)
	require.EqualValues(t, expectedPower, overlay.SumPower(testChain.State.Validators, validators...))
	runHosts(t, hosts)
	waitUntil(t, func() bool { return verifier.GetPeerPower(owner.ID()) == expectedPower })

	_, err = verifier.ResolveValidators(verifier.ID(), encoded)
	require.ErrorContains(t, err, "invalid signature", "the credential names another node")
	forged := slices.Clone(encoded)
	forged[len(forged)-40] ^= 1
	_, err = verifier.ResolveValidators(owner.ID(), forged)
	require.ErrorContains(t, err, "invalid signature", "the last key has not signed")
	_, err = verifier.ResolveValidators(owner.ID(), slices.Concat(encoded, encoded))
	require.ErrorContains(t, err, "limit is")
}

func TestRefuseCredentialThatRepeatsKey(t *testing.T) {
	t.Parallel()
	hosts := p2ptest.NewHosts(t, 1, keepFirstSeed, func(_ int, options *p2p.Options) {
		endorseByAll(options, chaintest.NewChain(1))
	})
	runHosts(t, hosts)
	_, err := hosts[0].ResolveValidators(hosts[0].ID(), slices.Repeat(hosts[0].GetCredential(), 2))
	require.ErrorContains(t, err, "twice")
}

func TestMeshRefusesDisconnectedPeerForMinute(t *testing.T) {
	t.Parallel()
	var log logRecorder
	hosts := p2ptest.NewHosts(t, 2, keepFirstSeed, log.installAt(1))
	runHosts(t, hosts)
	waitUntil(t, func() bool { return isConnected(hosts[0], hosts[1]) })
	hosts[0].Disconnect(hosts[1].ID(), errors.New("invalid batch"))
	log.waitFor(t, "invalid data less than 1m0s ago")
}

func TestChangeKeysWhileRunning(t *testing.T) {
	t.Parallel()
	const keyCount = 300
	testChain := chaintest.NewChain(slices.Repeat([]int64{1}, keyCount)...)
	var endorsed p2p.Options
	hosts := p2ptest.NewHosts(t, 2, keepFirstSeed, func(index int, options *p2p.Options) {
		if options.Validators = testChain.State.Validators; index == 0 {
			endorsed = *options
			endorseByAll(&endorsed, testChain)
		}
	})
	owner, verifier := hosts[0], hosts[1]
	runHosts(t, hosts)
	waitUntil(t, func() bool { return isConnected(verifier, owner) })
	require.ErrorContains(t, verifier.SetEndorsements(endorsed.FurtherEndorsements[:1]), "invalid signature")
	require.Zero(t, verifier.GetPower())
	for _, step := range []struct{ keyCount, provedCount int64 }{{keyCount - 1, 126}, {2, 2}} {
		require.NoError(t, owner.SetEndorsements(endorsed.FurtherEndorsements[:step.keyCount]))
		waitUntil(t, func() bool { return verifier.GetPeerPower(owner.ID()) == step.provedCount })
		require.Equal(t, step.keyCount, owner.GetPower())
	}
}

func TestAppointmentAloneGetsNoSentry(t *testing.T) {
	t.Parallel()
	// Hosts 0 and 1 are a sentry and a validator. Host 2 has stake and appoints both, and so does host 3 without any.
	testChain := chaintest.NewChain(5, 7)
	hosts := p2ptest.NewHosts(t, 4, func(index int, options *p2p.Options) {
		options.Validators = testChain.State.Validators
		if index == 1 || index == 2 {
			p2ptest.Endorse(options, testChain.Keys[testChain.State.Validators.At(index-1).PublicKey])
		}
		if index >= 2 {
			options.Private, options.PersistentPeers, options.Seeds = true, options.Seeds[:2], nil
		}
	})
	runHosts(t, hosts)
	waitUntil(t, func() bool { return len(hosts[0].Peers()) == 3 && len(hosts[1].Peers()) == 3 })
	waitUntil(t, func() bool { return hosts[0].GetSentryService(hosts[2].ID()) == overlay.SentryServiceReserved })
	require.Equal(t, overlay.SentryServiceNone, hosts[0].GetSentryService(hosts[3].ID()))
	require.Equal(t, overlay.SentryServiceNone, hosts[1].GetSentryService(hosts[2].ID()))
}
