package byzantine

import (
	"math/rand/v2"
	"time"

	"github.com/haltsafe/haltsafe/internal/routing"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/testnet/forgery"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

const challengeInterval = time.Millisecond

// newRandom returns a generator for one call of a hook. Hooks run on many goroutines.
func (a *adversary) newRandom() *rand.Rand {
	return rand.New(rand.NewPCG(uint64(a.Seed), a.drawCount.Add(1)))
}

func (a *adversary) falsifyAttestation(payload []byte) []byte {
	if a.PrivateKey == nil {
		return payload
	}
	forged, isAttestation := forgery.FalsifyAttestation(payload, a.executor.State(), a.PrivateKey)
	if isAttestation && a.countIfActive(scenario.FalseAttestation) {
		return forged
	}
	return payload
}

// floodChallenges sends those of one tick.
func (a *adversary) floodChallenges() {
	for range tickInterval / challengeInterval {
		if a.countIfActive(scenario.FloodChallenges) {
			challenge := forgery.NewChallenge(a.executor.State(), a.PublicKey.Address(), a.newRandom())
			a.network.SendMessage(routing.Message{Topic: routing.RecoveryTopic, Payload: challenge, IgnoresLimit: true})
		}
	}
}

func (a *adversary) forgeProofs(honest *protocol.NodeFrame) []*protocol.NodeFrame {
	if a.countIfActive(scenario.ForgeProofs) {
		return forgery.ForgeFrames(honest, a.executor.State(), a.newRandom())
	}
	return []*protocol.NodeFrame{honest}
}
