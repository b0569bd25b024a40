package statement

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/identity"
	"github.com/haltsafe/haltsafe/internal/mesh/identity/identitytest"
	"github.com/haltsafe/haltsafe/internal/mesh/meshtest"
	"github.com/haltsafe/haltsafe/internal/node/core"
)

// connectStranger returns a validator's node that has started a wave, and its peer without stake.
func connectStranger(t testing.TB, validatorCount int) (c *cluster, target, stranger *testNode) {
	c = newCluster(t, 1, validatorCount)
	target, stranger = c.addNode(0), c.addNode()
	c.Connect(target.Node, stranger.Node, time.Millisecond)
	c.Run(2 * time.Second)
	target.Call(target.startWave)
	c.Run(time.Second)
	target.checkCount = 0
	return c, target, stranger
}

// inventStatement returns a statement for the node's last wave, of an invented node with keys. All its signatures are
// valid, except those of the keys from forgedIndex on.
func (n *testNode) inventStatement(number, forgedIndex int, keys []chain.PublicKey) *signedStatement {
	invented := &mesh.Mesh{Self: n.Mesh.Self}
	binary.BigEndian.PutUint32(invented.Self.ID[:], uint32(number))
	encoded := slices.Clone(invented.Self.ID[:])
	for index, key := range keys {
		endorsement := identitytest.Endorse(invented, key)
		if index >= forgedIndex {
			endorsement.CredentialSignature[0] ^= 1
		}
		encoded = append(encoded, endorsement.Encode()...)
	}
	signer, _ := n.directory.Decode(encoded)
	roots := []chain.Hash{n.waves[len(n.waves)-1].root}
	body := encodeBody(roots, false, make([]core.Statement, len(keys)))
	signature := meshtest.ComputeSignature(signer.Node, n.getStatementSignBytes(signer, body))
	return &signedStatement{signer, append(signature[:], body...), roots}
}

func (n *testNode) sendToPeer(statements []*signedStatement) {
	n.Call(func() { n.sendStatements(n.Mesh.GetPeers()[0], KindForwardedStatements, statements) })
}

func inventKeys(count int) (keys []chain.PublicKey) {
	for index := range count {
		keys = append(keys, chain.PublicKey{3, byte(index >> 8), byte(index)})
	}
	return keys
}

func TestKeysWithoutStakeAreLimitedInTotalForEachWave(t *testing.T) {
	c, target, stranger := connectStranger(t, 4)
	const keyCount = 2 * identity.MaxOutsiderKeys
	for number := range maxOutsiders {
		stranger.sendToPeer([]*signedStatement{stranger.inventStatement(number, keyCount, inventKeys(keyCount))})
		c.Run(5 * time.Millisecond)
	}
	c.Run(time.Second)
	require.Empty(t, c.Closures)
	require.Positive(t, target.checkCount)
	require.Less(t, target.checkCount, 2*maxOutsiderKeys)
}

func TestForgedEndorsementsOfValidatorsCostFewChecks(t *testing.T) {
	c, target, stranger := connectStranger(t, 50)
	var statements []*signedStatement
	for number := range 20 {
		keys := append(inventKeys(50), c.state.Validators.At(number).PublicKey)
		statements = append(statements, stranger.inventStatement(number, 50, keys))
	}
	stranger.sendToPeer(statements)
	c.Run(time.Second)
	require.NotEmpty(t, c.Closures)
	require.LessOrEqual(t, target.checkCount, 3*len(statements))
}

func TestStatementsOfClosedConnectionDoNotWait(t *testing.T) {
	c, target, stranger := connectStranger(t, 4)
	var statements []*signedStatement
	for number := range 1000 {
		forged := stranger.inventStatement(0, 1, inventKeys(1))
		binary.BigEndian.PutUint32(forged.encoded, uint32(number))
		statements = append(statements, forged)
	}
	stranger.sendToPeer(statements)
	c.Run(time.Second)
	require.NotEmpty(t, c.Closures)
	require.Empty(t, target.queue)
}

// BenchmarkItemsOfLargeIdentity handles one message of 2 MiB, whose items all name an identity of 1,024 keys.
func BenchmarkItemsOfLargeIdentity(b *testing.B) {
	c, target, stranger := connectStranger(b, 200)
	statement := stranger.inventStatement(0, 0, inventKeys(identity.MaxKeys))
	message := []byte{KindForwardedStatements}
	stranger.Call(func() {
		peer, root := stranger.Mesh.GetPeers()[0], statement.roots[0][:]
		signature := statement.encoded[:signatureBytes]
		signed := slices.Concat(signature, []byte{maxRoots}, slices.Repeat(root, maxRoots), []byte{0})
		for ; len(message) < 2<<20; signed = slices.Concat(signature, []byte{0}) {
			message = stranger.appendItem(message, peer, statement.signer, signed)
		}
	})
	c.Run(2 * time.Second)
	for b.Loop() {
		require.NoError(b, topic{target.Protocol}.HandleMessage(target.Mesh.GetPeers()[0], message))
	}
}
