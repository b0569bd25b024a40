//go:build integration

package admin_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// TestRandomCustody is TestRandomAdministration for a native key without a history. Its first replica grows or is lost,
// and every backup dates from before that.
func TestRandomCustody(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			run := &randomRun{
				deployment: newDeployment(t), random: rand.New(rand.NewPCG(seed, 1)),
				cluster: "main", isLost: map[string]bool{"main/b": true, "main/w": true},
			}
			run.isRecording = true
			run.launchWithoutHistory([]int{minorPower, blockingPower}[seed%2])
			defer run.requireNoDoubleSignature()
			[]func(){run.growCluster, run.recoverToSavedCluster, run.growCluster, run.importAgain}[seed%4]()
			for range *episodeCount {
				run.runEpisode()
			}
		})
	}
}

func (r *randomRun) launchWithoutHistory(power int) {
	r.startCluster("main", "a")
	r.Run(writeKeyFile)
	r.addKeyWithoutHistory("main")
	r.configureChainWithKey(r.getStatus("main").Keys[0].PublicKey, power)
	r.Run("haltsafe signer confirm-launch --home $ADMIN --genesis genesis.json")
	r.saveReplicas()
	r.startNodes()
}

// addKeyWithoutHistory imports the key, or reuses it from another chain.
func (r *randomRun) addKeyWithoutHistory(cluster string) {
	r.Export("HOME_FLAG", "--home="+cluster+"/admin")
	r.Run(r.choose(importWithoutHistory+" $HOME_FLAG", `
		haltsafe key import validator-before --format tmkms --key-file consensus.key --no-history --never-reset \
			--chain-id old $HOME_FLAG
		haltsafe key reuse validator=validator-before $HOME_FLAG --chain-id `+chainID+`
		haltsafe signer backup --output "removed-$RANDOM.backup" $HOME_FLAG
		haltsafe key remove validator-before --yes --backup "$(ls -t removed-*.backup | head -1)" $HOME_FLAG`))
}

func (r *randomRun) growCluster() {
	command := r.prepareGrowth("w")
	r.isLost = map[string]bool{"main/a": true}
	r.saveReplicas()
	clear(r.isLost)
	if !r.runInterrupted(command) {
		r.Run(command)
	}
	r.restoreReplicas([]string{"main/a"})
	r.followStatus("main", nil)
}

// importAgain rebuilds a lost cluster from the key file.
func (r *randomRun) importAgain() {
	r.stop("main/a")
	target, _ := r.prepareMove("")
	r.restoreAfter(target, func() {
		r.addKeyWithoutHistory(target)
		r.Run(`haltsafe signer pin --genesis genesis.json $HOME_FLAG
			haltsafe signer credential issue primary standby --key validator --node-home 'nodes/{name}' $HOME_FLAG`)
		r.completeMove(target, "haltsafe signer recover validator --timeout 20s $HOME_FLAG")
	})
}

func (r *randomRun) recoverToSavedCluster() {
	r.stop("main/a")
	target, script := r.prepareMove("signer recover")
	r.restoreAfter(target, func() {
		r.Run(script + " --prepare --credentials nodes")
		r.completeMove(target, script)
	})
}

// restoreAfter calls moveKey, and then restores replicas of target, and the lost cluster, to before that.
func (r *randomRun) restoreAfter(target string, moveKey func()) {
	r.cluster = target
	r.saveReplicas()
	r.cluster = "main"
	r.runf("mkdir earlier; mv %s/?.{backup,data} earlier", target)
	moveKey()
	r.runf("cp -a earlier/* %s", target)
	r.restoreReplicas(r.listReplicas(target)[:1+r.random.IntN(3)])
	r.reviveFormerCluster()
	r.followStatus(target, nil)
}
