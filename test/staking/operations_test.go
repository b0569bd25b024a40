package staking

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
	"github.com/haltsafe/haltsafe/test/shell"
)

// generateKey sets KEY and PUBLIC_KEY to a new key in ADMIN, and gives the node of the same name its credential.
func generateKey(t *testing.T, user *shell.Shell, name string) chain.Address {
	user.Export("KEY", name)
	var key chain.PublicKey
	output := user.Run("haltsafe key generate $KEY --home $ADMIN --chain-id $CHAIN_ID")
	require.NoError(t, key.UnmarshalText([]byte(publicKeyPattern.FindString(output))))
	user.Export("PUBLIC_KEY", key.String())
	user.Run("haltsafe signer credential issue $KEY --home $ADMIN --key $KEY --node-home $KEY")
	return key.Address()
}

// startNode sets RPC to the new node.
func startNode(user *shell.Shell, home string, hostIndex int, flags string) (kill func()) {
	user.Run(fmt.Sprintf("haltsafe node init --home %s --p2p %s:26656 --rpc %[2]s:26657 %s", home, user.GetHost(hostIndex),
		flags))
	user.Export("RPC", user.GetHost(hostIndex)+":26657")
	return user.Start(home, "haltsafe node start --home "+home)
}

func waitForBlocks(t *testing.T, user *shell.Shell) {
	node, heights := rpcclient.New(user.Run("echo $RPC")), map[int64]bool{}
	shell.WaitUntil(t, "three blocks commit", func() bool {
		if status, err := node.GetStatus(t.Context()); err == nil && !status.SyncInfo.CatchingUp {
			heights[status.SyncInfo.LatestBlockHeight] = true
		}
		return len(heights) > 3
	})
}

func TestLaunchRotationAndRelaunchByTheManual(t *testing.T) {
	t.Parallel()
	const page, joinFlags = "chain-operations.md", `--genesis genesis.json --seed "$(haltsafe node address --home bob)"`
	user := shell.New(t, testnettest.BuildBinary(t))
	launch := shell.ReadCodeBlocks(t, page, "Launch with independent operators")
	user.Export("CHAIN_ID", "launch-1")
	for index, name := range []string{"bob", "alice"} {
		user.Run(fmt.Sprintf("haltsafe signer init --dir %s-signer --replica a=%s:26680", name, user.GetHost(index)))
		user.Export("ADMIN", name+"-signer/admin")
		user.Export([]string{"GONE", "VALIDATOR"}[index], generateKey(t, user, name).String())
		user.Start(name+"-signer", "haltsafe signer start --home "+name+"-signer/a")
		user.Run(`rm -f owner.json; echo "$(haltsafe tx keygen --key-file owner.json)=90000000" >> balances.txt`)
		user.Run(launch[0])
		user.Run("cp owner.json $KEY-owner.json")
	}
	_, err := user.Try("CHAIN_ID=other-1; " + launch[1])
	require.ErrorContains(t, err, "alice.entry: transaction is signed for another chain ID")
	user.Run(launch[1])
	user.Run("for ADMIN in *-signer/admin; do " + launch[2] + "done")
	killBob := startNode(user, "bob", 0, "--genesis genesis.json")
	killAlice := startNode(user, "alice", 1, joinFlags)
	waitForBlocks(t, user)

	generateKey(t, user, "rotated")
	killRotated := startNode(user, "rotated", 2, joinFlags)
	waitForBlocks(t, user)
	user.Export("SCRIPT", shell.ReadCodeBlocks(t, page, "A consensus key has leaked")[0])
	user.Run(`timeout 120 bash -euc "$SCRIPT"`)
	waitForBlocks(t, user)
	killAlice()
	waitForBlocks(t, user)
	user.Run("haltsafe tx vote-block-size $GONE --bytes 8388608 --key-file bob-owner.json --node $RPC")
	user.Export("VALIDATORS", user.Run("echo $VALIDATOR"))
	user.Run(shell.ReadCodeBlocks(t, page, "Change the block size")[0])
	readBlockSize := shell.ReadCodeBlocks(t, page, "Change the block size")[1]
	shell.WaitUntil(t, "the block size changes", func() bool { return user.Run(readBlockSize) == "8388608" })
	buyer := user.Run("haltsafe tx keygen --key-file buyer.json")
	user.Export("NEW_OWNER", buyer)
	user.Run(shell.ReadCodeBlocks(t, page, "Change the commission or owner")[0])
	const customer = "34750F98BD59FCFC946DA45AAABE933BE154A4B5"
	user.Run("haltsafe tx transfer " + customer + " 123 --key-file owner.json --node $RPC")
	require.Zero(t, runQuery[client.Validator](t, user, "validator $VALIDATOR").MissedBlockCount)

	killBob()
	killRotated()
	user.Export("NODE", "rotated")
	user.Export("NEW_CHAIN_ID", "launch-2")
	for _, step := range shell.ReadCodeBlocks(t, page, "Relaunch under a new chain ID") {
		user.Run(step)
	}
	startNode(user, "next-node", 3, "--genesis next-genesis.json")
	waitForBlocks(t, user)
	require.EqualValues(t, 123, runQuery[client.Account](t, user, "account "+customer).Balance)
	require.Equal(t, "8388608", user.Run(readBlockSize))
	validators := user.Run("haltsafe query validators --node $RPC")
	require.Regexp(t, `"alice" +50000000 +50 +7.5% `, validators)
	require.Regexp(t, `"bob" +50000000 +0 +5% .*jailed`, validators)
	require.Contains(t, user.Run("haltsafe query validators --node $RPC --json"), buyer)
	require.Equal(t, user.Run("echo $VALIDATOR"),
		runQuery[client.Validator](t, user, "validator $VALIDATOR").ConsensusAddress.String())
	_, err = user.Try("haltsafe tx transfer $VALIDATOR 5 --key-file owner.json --node $RPC")
	require.ErrorContains(t, err, "recipient is a consensus address")
}
