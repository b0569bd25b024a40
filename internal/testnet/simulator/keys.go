package simulator

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/consensus"
	"github.com/haltsafe/haltsafe/internal/node/core"
)

// maxKeyParts is the most keys into which splitValidators divides one.
const maxKeyParts = 3

// splitValidators divides a key of the first operator, and of some others, into several. Each operator keeps its share
// of the power, so the plan stays inside the fault model.
func (w *world) splitValidators(plan *plan) {
	// Claims under the first rules have no operator ID.
	plan.rules = chain.NewestRules
	for _, epoch := range plan.epochs {
		for index := range epoch.powers {
			epoch.powers[index] *= maxKeyParts
		}
	}
	for index := range plan.operators {
		operator := &plan.operators[index]
		if operator.isByzantine || index > 0 && w.drawPercent(70) {
			continue
		}
		divided, addedCount := operator.validatorIndexes[0], 1+w.random.IntN(maxKeyParts-1)
		for part := range addedCount {
			operator.validatorIndexes = append(operator.validatorIndexes, len(plan.epochs[0].powers))
			for offset := range plan.epochs {
				powers := plan.epochs[offset].powers
				share := powers[divided] / int64(maxKeyParts-part)
				powers[divided] -= share
				plan.epochs[offset].powers = append(powers, share)
			}
		}
	}
}

// groupByNode returns the keys of each node of an operator.
func (w *world) groupByNode(validators []*validator) [][]*validator {
	if w.sharesNodes {
		return [][]*validator{validators}
	}
	return slices.Collect(slices.Chunk(validators, 1))
}

func (n *nodeProcess) serves(validator *validator) bool {
	return slices.Contains(n.validators, validator)
}

// listKeys returns the keys for which the node has a credential.
func (n *nodeProcess) listKeys() (keys []chain.PublicKey) {
	for _, validator := range n.validators {
		if _, isRemoved := n.removedAt[validator]; !isRemoved {
			keys = append(keys, validator.publicKey)
		}
	}
	return keys
}

func (n *nodeProcess) listAddresses() (addresses []chain.Address) {
	for _, key := range n.listKeys() {
		addresses = append(addresses, n.world.validatorsByKey[key].address)
	}
	return addresses
}

// removeKey takes one key from a node for the length of an outage.
func (f *faultInjector) removeKey() {
	node := drawElement(f.scheduler, f.nodes)
	validator := drawElement(f.scheduler, node.validators)
	if _, isRemoved := node.removedAt[validator]; isRemoved {
		return
	}
	f.count(counterKeyRemovals)
	f.tracef(node.name, "loses the credential of %s", validator.name)
	node.removedAt[validator] = f.now
	node.reloadKeys()
	f.scheduleUntilEnd(f.drawOutage(), node.restoreKeys)
}

func (n *nodeProcess) restoreKeys() {
	if len(n.removedAt) > 0 {
		n.world.tracef(n.name, "has all its credentials")
		clear(n.removedAt)
		n.reloadKeys()
	}
}

// reloadKeys has a running node follow its credential. An added key needs new connections.
func (n *nodeProcess) reloadKeys() {
	if !n.isUp {
		return
	}
	keys, previous := n.listKeys(), n.session.ListKeys()
	for _, key := range previous {
		if !slices.Contains(keys, key) {
			n.session.RemoveKey(key)
		}
	}
	for _, key := range keys {
		n.session.AddKey(n.getUptime(), key)
	}
	for endpoint := range n.routes {
		if open := n.connections[endpoint]; open != nil && len(keys) > len(previous) {
			open.breakOff(stopKill)
		}
	}
	n.enqueueEvent(consensus.SetKeys{Keys: keys})
	n.enqueueEvent(core.Tick{Condition: n.getCondition()})
	n.world.scheduleOn(&n.host, 0, n.flush)
}
