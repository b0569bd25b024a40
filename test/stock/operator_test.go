//go:build integration

package stock

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/admin"
	"github.com/haltsafe/haltsafe/test/shell"
)

var (
	publicKeyPattern     = regexp.MustCompile(`[A-Za-z0-9+/]{43}=`)
	resumeCommandPattern = regexp.MustCompile(`signer resume --chain-id ` + chainID + `( --height \d+| --never-reset)?`)
)

func (n *network) parseKey(output string) (key chain.PublicKey) {
	require.NoError(n.t, key.UnmarshalText([]byte(publicKeyPattern.FindString(output))))
	return key
}

func (n *network) generateKey(name string) chain.PublicKey {
	return n.parseKey(n.Run("haltsafe key generate --home cluster/admin --chain-id $CHAIN_ID --stock " + name))
}

// importFileKey imports the key file of the first node as "validator", without its history.
func (n *network) importFileKey(directory string) chain.PublicKey {
	return n.parseKey(n.Run("haltsafe key import validator --chain-id $CHAIN_ID --stock --format cometbft " +
		"--key-file node0/config/priv_validator_key.json --no-history --never-reset --home " + directory + "/admin"))
}

func (n *network) attachValidator(directory, replica, address, flags string) {
	n.Run(fmt.Sprintf("haltsafe signer attach --home %s/admin --key validator --replica %s --privval %s %s",
		directory, replica, address, flags))
}

func (n *network) startAttachedNode(attached *node) {
	attached.privvalAddress = "tcp://" + attached.host + ":26659"
	n.attachValidator("cluster", "a", attached.privvalAddress, "--rpc "+attached.getRPCURL())
	n.startNode(attached)
}

// startOtherValidators gives key a quarter of the power, and the rest to the key files of the second and third node.
// Beside a single validator with over two thirds, the first node would get many blocks too late to precommit them.
func (n *network) startOtherValidators(key chain.PublicKey) []chain.PublicKey {
	keys := []chain.PublicKey{key, n.getFileKey(n.nodes[1]), n.getFileKey(n.nodes[2])}
	n.writeGenesis(keys, 2, 3, 3)
	n.startNode(n.nodes[1])
	n.startNode(n.nodes[2])
	return keys
}

// startTwoValidators gives the first node a generated key in the signer. The second signs with its key file.
func (n *network) startTwoValidators(ownPower, otherPower int) []chain.PublicKey {
	keys := []chain.PublicKey{n.generateKey("validator"), n.getFileKey(n.nodes[1])}
	n.writeGenesis(keys, ownPower, otherPower)
	n.startAttachedNode(n.nodes[0])
	n.startNode(n.nodes[1])
	n.waitForSignatures("both validators sign", keys...)
	return keys
}

// getStatus returns the cluster's status as it is printed, and decoded.
func (n *network) getStatus() (text string, status admin.Status) {
	text, _ = n.Try("haltsafe signer status --home cluster/admin --json") // fails unless it is ready
	require.NoError(n.t, json.Unmarshal([]byte(text), &status))
	return text, status
}

func (n *network) waitForStatus(pattern string) {
	shell.WaitUntil(n.t, "the status matches "+pattern, func() bool {
		text, status := n.getStatus()
		return !status.Ready && regexp.MustCompile(pattern).MatchString(text)
	})
}

// followStatus does what the status prints until keys sign. It returns the number of nodes that it restarted.
func (n *network) followStatus(description string, keys ...chain.PublicKey) (restartCount int) {
	n.t.Helper()
	areSigning := n.newSignatureCondition(keys)
	shell.WaitUntil(n.t, description, func() bool {
		text, status := n.getStatus()
		if command := resumeCommandPattern.FindString(text); command != "" {
			n.t.Log(n.Try("haltsafe " + command + " --home cluster/admin"))
		}
		for _, replica := range status.Replicas {
			if replica.ReplicaStatus == nil {
				continue
			}
			for _, attachment := range replica.Attachments {
				index := slices.IndexFunc(n.nodes, func(node *node) bool { return node.privvalAddress == attachment.Address })
				if attachment.NeedsRestart {
					require.False(n.t, status.Ready)
					n.nodes[index].kill()
					n.startNode(n.nodes[index])
					restartCount++
				}
			}
		}
		return areSigning()
	})
	return restartCount
}
