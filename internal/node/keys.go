package node

import (
	"errors"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/consensus"
	"github.com/haltsafe/haltsafe/internal/monitor"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
)

// maxKeyCount is the most keys that a node serves.
const maxKeyCount = 1024

// ownKey is what the node tracks about one of its keys.
type ownKey struct {
	address chain.Address
	// requestTimes has an entry per open request.
	requestTimes     map[chain.Message]time.Duration
	misses           monitor.MissLog
	missedBlockCount uint64
}

// openSigner succeeds without a credential: the node then only follows the chain.
func (n *node) openSigner() (err error) {
	if n.launchSignatures, err = n.store.LoadLaunchSignatures(); err != nil {
		return err
	}
	n.signer, err = client.NewMultiplexer(n.home, n.env, client.MultiplexerOptions{
		Standby: n.config.Standby, ChainID: n.genesis.ChainID, MaxKeyCount: maxKeyCount,
		GetNodeCloneTime: func() time.Time { return n.host.GetCloneTime() },
		Deliver:          n.handleSignerOutput, Hooks: n.hooks.Signer,
		Links: proofenc.LinkSource{LoadAfter: n.loadLinkAfter, LoadRetained: n.loadRetainedLink},
	})
	if err == nil {
		n.setKeys(n.signer.ListKeys())
		n.observeLaunchSignatures()
	}
	return err
}

// setKeys keeps the state of the keys that stay. It requires the mutex once the node runs.
func (n *node) setKeys(publicKeys []chain.PublicKey) {
	keys := make(map[chain.PublicKey]*ownKey, len(publicKeys))
	for _, publicKey := range publicKeys {
		if keys[publicKey] = n.signing.keys[publicKey]; keys[publicKey] == nil {
			keys[publicKey] = &ownKey{address: publicKey.Address(), requestTimes: map[chain.Message]time.Duration{}}
		}
	}
	n.signing.publicKeys, n.signing.keys = publicKeys, keys
}

// listKeys returns the node's keys in ascending order. The caller must not change the slice.
func (n *node) listKeys() []chain.PublicKey {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.signing.publicKeys
}

func (n *node) listAddresses() (addresses []chain.Address) {
	for _, key := range n.listKeys() {
		addresses = append(addresses, key.Address())
	}
	return addresses
}

// listEndorsements returns an error along with the others if a key has none. A key keeps its earlier endorsement if its
// new credential lacks one, as does that of a cluster to which the key has yet to migrate.
func (n *node) listEndorsements(nodeKey chain.PublicKey) ([]*chain.Endorsement, error) {
	endorsements := n.signer.ListEndorsements(nodeKey)
	keys := n.signer.ListKeys()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, key := range keys {
		isOfKey := func(endorsement *chain.Endorsement) bool { return endorsement.Validator == key }
		if earlier := n.endorsements[key.Address()]; earlier != nil && !slices.ContainsFunc(endorsements, isOfKey) {
			endorsements = append(endorsements, earlier)
		}
	}
	if len(endorsements) < len(keys) {
		return endorsements,
			errors.New("the signer credential has no endorsement; replace it with `haltsafe signer credential issue`")
	}
	return endorsements, nil
}

// setEndorsements requires the mutex once the node runs.
func (n *node) setEndorsements(endorsements []*chain.Endorsement) {
	n.endorsements = make(map[chain.Address]*chain.Endorsement, len(endorsements))
	for _, endorsement := range endorsements {
		n.endorsements[endorsement.Validator.Address()] = endorsement
	}
}

// reloadKeys follows a change of the credentials.
func (n *node) reloadKeys() {
	keys := n.signer.ListKeys()
	endorsements, err := n.listEndorsements(chain.PublicKey(n.host.ID()))
	if err = errors.Join(err, n.announceEndorsements(endorsements)); err != nil {
		n.env.Logger.Error("peers do not know every key of this node", "error", err)
	}
	n.env.Logger.Info("signer credentials have changed", "key_count", len(keys))
	n.runLocked(func() {
		n.setKeys(keys)
		n.setEndorsements(endorsements)
		n.enqueueEvent(consensus.SetKeys{Keys: keys})
		n.enqueueTick()
	})
}

// announceEndorsements tells the mesh which validators this node belongs to.
func (n *node) announceEndorsements(endorsements []*chain.Endorsement) error {
	n.network.SetEndorsements(endorsements)
	return n.host.SetEndorsements(endorsements)
}
