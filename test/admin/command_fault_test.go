//go:build integration

package admin_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/test/shell"
)

var faultSeed = flag.Uint64("fault-seed", 1, "seed of TestEveryChainCommandKeepsItsRulesUnderFaults")

// chainCommand needs a chain. Package admin tests the other commands under the same conditions.
type chainCommand struct {
	// prepare returns the command's script.
	prepare func(*deployment) string
	// cluster has the fault, and signs after the command.
	cluster string
	// registryFilter is a jq filter that holds for each of the cluster's registries after a success. It is empty for a
	// statement, which no replica passes on to another.
	registryFilter string
	// isSigning means that the key signs before the command, and so must after a failure.
	isSigning bool
}

var chainCommands = map[string]chainCommand{
	"grow":           {prepareGrow, "main", ".cluster.members | length == 3", true},
	"migrate":        {prepareMigrate, "next", `any(.keys[]; .name == "validator")`, true},
	"recover":        {prepareRecover, "next", `any(.keys[]; .name == "validator" and .activated)`, false},
	"resume":         {prepareResume, "main", "any(.claim_floors[]; .height > $height)", false},
	"confirm-launch": {prepareConfirmLaunch, "main", "", false},
	"confirm-moved":  {prepareConfirmMoved, "main", "", false},
}

// startClusterWithOlderHome keeps a copy of the admin home from before every change, as CLUSTER/older.
func (d *deployment) startClusterWithOlderHome(cluster string, replicas ...string) {
	d.startCluster(cluster, replicas...)
	d.runf("cp -a %s/{admin,older}", cluster)
}

func prepareGrow(d *deployment) string {
	d.startClusterWithOlderHome("main", "a")
	d.launchChain(minorPower)
	return d.prepareGrowth("w")
}

func prepareMigrate(d *deployment) string {
	d.startClusterWithOlderHome("main", replicaNames...)
	d.launchChain(minorPower)
	d.startClusterWithOlderHome("next", replicaNames...)
	return migrateToNext + " --timeout $TIMEOUT"
}

func prepareRecover(d *deployment) string {
	d.startCluster("main", "a")
	d.launchChain(minorPower)
	d.stop("main/a")
	d.startClusterWithOlderHome("next", replicaNames...)
	return "haltsafe signer recover --home main/admin --to $NEW_ADMIN --credentials nodes --timeout $TIMEOUT"
}

func prepareResume(d *deployment) string {
	d.isStock = true
	d.startClusterWithOlderHome("main", replicaNames...)
	d.launchChain(blockingPower)
	d.stop("main/a", "main/b", "main/w")
	d.start("main/a", "main/b", "main/w")
	getHaltedHeight := d.watchHalt()
	shell.WaitUntil(d.t, "the chain is halted", func() bool { return getHaltedHeight() != "" })
	d.Export("FLOOR", d.Run("jq '.claim_floors[].height // 0' main/a/config/registry.json"))
	return "haltsafe signer resume --home $ADMIN --chain-id " + chainID + " --height " + getHaltedHeight()
}

func prepareConfirmLaunch(d *deployment) string {
	d.startClusterWithOlderHome("main", replicaNames...)
	d.Run(writeKeyFile + "; " + importWithoutHistory + " --home $ADMIN")
	d.configureChainWithKey(d.getStatus("main").Keys[0].PublicKey, quorumPower)
	d.start("outsider", "primary", "standby")
	d.waitForStatus(`90.0%\s+restored`)
	return "haltsafe signer confirm-launch --home $ADMIN --genesis genesis.json"
}

func prepareConfirmMoved(d *deployment) string {
	d.startClusterWithOlderHome("main", replicaNames...)
	d.launchChain(blockingPower)
	d.moveReplicas("main/a", "main/b", "main/w")
	d.waitForStatus(`\$ haltsafe signer confirm-moved`)
	return "haltsafe signer confirm-moved --home $ADMIN"
}

const useOlderHomes = "ADMIN=main/older NEW_ADMIN=next/older; "

// commandFaultCase is one command under one condition.
type commandFaultCase struct {
	*deployment
	chainCommand
	condition string
	random    *rand.Rand
}

// injectFault returns the faulty replica as CLUSTER/NAME, or "".
func (c commandFaultCase) injectFault(cluster string) (replica string, repair func()) {
	replica = cluster + "/" + replicaNames[c.random.IntN(len(replicaNames))]
	switch c.condition {
	case "site cut":
		return cluster + "/b", c.cutSite(cluster)
	case "full disk":
		return replica, c.fillDisk(replica)
	case "hung disk":
		return replica, c.hangDisk(replica)
	}
	return "", func() {}
}

func (c commandFaultCase) listScripts(script string) []string {
	switch c.condition {
	case "older home":
		return []string{useOlderHomes + script}
	case "twice":
		return []string{script, useOlderHomes + script}
	case "concurrent":
		others := []string{"credential rotate a", "credential observer on-call --output on-call", "set-operator jisoo"}
		other := others[c.random.IntN(len(others))]
		return []string{script, fmt.Sprintf("haltsafe signer %s --home %s/older", other, c.cluster)}
	}
	return []string{script}
}

// tryCommand takes it for a success if a launch is refused because an earlier attempt has started the chain.
func (c commandFaultCase) tryCommand(script string) error {
	output, err := c.Try(script)
	c.logf("%s: %s %v", script, output, err)
	if err != nil && strings.Contains(err.Error(), "has already reached height") {
		return nil
	}
	return err
}

func (c commandFaultCase) requireEnforcement() {
	for _, name := range replicaNames {
		if c.registryFilter != "" {
			c.runf("jq -e --argjson height ${FLOOR:-0} '%s' %s/config/registry.json",
				c.registryFilter, c.processes[c.cluster+"/"+name].home)
		}
	}
	if c.isStock {
		c.followStatus(c.cluster, nil) // A resume can ask for the restart of a node.
	}
	c.waitForPrecommit()
	require.NotEmpty(c.t, c.readSignatures(c.cluster))
}

func (c commandFaultCase) checkRules(faultyCluster string) {
	scripts := c.listScripts(c.prepare(c.deployment))
	faultyReplica, repair := c.injectFault(faultyCluster)
	c.Export("TIMEOUT", "2m")
	// A migration waits for every replica of its target.
	if c.condition == "site cut" && faultyCluster == "next" && c.isSigning {
		c.Export("TIMEOUT", "20s")
	}
	results := make([]error, len(scripts))
	var commands sync.WaitGroup
	for index, script := range scripts {
		commands.Go(func() { results[index] = c.tryCommand(script) })
	}
	commands.Wait()
	switch {
	case results[0] == nil:
		if c.registryFilter == "" {
			require.NotEqual(c.t, "site cut", c.condition, "replica b lacks a statement that succeeded")
			screen, _ := c.Try("haltsafe signer status --home $ADMIN")
			require.NotContains(c.t, screen, "$ haltsafe signer confirm-")
		}
		c.requireEnforcement()
	case faultyReplica != "":
		message := strings.TrimPrefix(results[0].Error(), scripts[0])
		require.Regexp(c.t, `replica `+strings.TrimPrefix(faultyReplica, faultyCluster+"/")+`\b`, message)
	default:
		require.Contains(c.t, results, nil)
	}
	// The only replica of a cluster that has not grown cannot sign with a hung log.
	if isOnlyReplica := c.cluster == "main" && faultyReplica == "main/a"; c.isSigning && !isOnlyReplica {
		c.waitForPrecommit()
	}
	repair()
	c.Export("TIMEOUT", "2m")
	for index, err := range results {
		if err != nil {
			require.NoError(c.t, c.tryCommand(scripts[index]), "repetition after: %v", err)
		}
	}
	c.requireEnforcement()
	c.waitForReplicas(c.cluster)
	c.requireNoDoubleSignature()
}

// A success is enforced by every replica, and the key signs. A failure names the faulty replica and stops no key, and
// a repetition after the repair succeeds. No slot is signed twice.
func TestEveryChainCommandKeepsItsRulesUnderFaults(t *testing.T) {
	t.Parallel()
	seeds := rand.New(rand.NewPCG(*faultSeed, 0))
	for index, condition := range []string{"hung disk", "full disk", "site cut", "older home", "concurrent", "twice"} {
		runCase := func(name string, command chainCommand, faultyCluster string) {
			random := rand.New(rand.NewPCG(seeds.Uint64(), 0))
			t.Run(condition+"/"+name, func(t *testing.T) {
				d := newDeployment(t)
				d.isRecording = true
				commandFaultCase{d, command, condition, random}.checkRules(faultyCluster)
			})
		}
		for _, name := range slices.Sorted(maps.Keys(chainCommands)) {
			runCase(name, chainCommands[name], chainCommands[name].cluster)
		}
		if isReplicaFault := index < 3; isReplicaFault {
			runCase("migrate from", chainCommands["migrate"], "main")
		}
	}
}

func TestChangeOfOperatorKeepsPreparedGrowth(t *testing.T) {
	d := newDeployment(t)
	d.startCluster("main", "a")
	command := d.prepareGrowth("w")
	for _, operator := range []string{"first", "second"} {
		d.Run("haltsafe signer set-operator --home $ADMIN " + operator)
		require.Len(t, d.getStatus("main").Replicas, 1)
		d.Run("haltsafe signer status --home main/b --json | jq -e '.replicas | length == 3'")
		d.Run(command + " --prepare main")
	}
	d.Run(command)
	d.Run(`jq -e '.cluster.operator == "second"' main/w/config/registry.json`)
}
