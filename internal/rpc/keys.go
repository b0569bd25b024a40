package rpc

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
)

// signingWindowBlocks is the number of consecutive missed blocks from which a key counts as not signing.
const signingWindowBlocks = 2

// stakingTable is the built-in application's view of some validators. It is empty for an external one.
type stakingTable struct {
	byKey  map[chain.PublicKey]app.ValidatorView
	params app.Params
}

func (s *Server) loadStakingTable(listed []chain.Validator, includesJailed bool) (table stakingTable) {
	var keys []chain.PublicKey
	for _, validator := range listed {
		keys = append(keys, validator.PublicKey)
	}
	if application, isBuiltIn := s.backend.Application.(*app.Application); isBuiltIn {
		table.byKey, table.params = application.DescribeValidators(keys, includesJailed)
	}
	return table
}

func (t stakingTable) countBlocksUntilJail(key chain.PublicKey) int64 {
	if validator, found := t.byKey[key]; found && !validator.Jailed {
		return t.params.MaxMissedBlocks + 1 - validator.MissedBlockCount
	}
	return 0
}

// JailStatus says whether a key is jailed, and which share of max_missed_blocks it has used.
type JailStatus struct {
	IsJailed  bool
	UsedShare float64
}

// ListJailStatuses returns that of each key.
func (s *Server) ListJailStatuses(keys []chain.PublicKey) []JailStatus {
	listed, statuses := make([]chain.Validator, len(keys)), make([]JailStatus, len(keys))
	for index, key := range keys {
		listed[index].PublicKey = key
	}
	table := s.loadStakingTable(listed, false)
	for index, key := range keys {
		validator := table.byKey[key]
		statuses[index] = JailStatus{
			IsJailed: validator.Jailed, UsedShare: float64(validator.MissedBlockCount) / float64(table.params.MaxMissedBlocks+1),
		}
	}
	return statuses
}

// appendJailed adds the jailed validators to listed, for which t was loaded.
func (t stakingTable) appendJailed(listed []chain.Validator) []chain.Validator {
	jailed := maps.Clone(t.byKey)
	for _, validator := range listed {
		delete(jailed, validator.PublicKey)
	}
	compareKeys := func(a, b chain.PublicKey) int { return slices.Compare(a[:], b[:]) }
	for _, key := range slices.SortedFunc(maps.Keys(jailed), compareKeys) {
		listed = append(listed, chain.Validator{PublicKey: key, Address: key.Address()})
	}
	return listed
}

func getClusterID(state *chain.State, key chain.PublicKey) string {
	if claim := state.Claims.Get(key).Latest; claim != nil {
		return claim.ClusterID.String()
	}
	return ""
}

// findOwnKeys returns the keys that the clusters of this node's keys have claimed. A key has no claim
// until one of its nodes has run, and is then recognized by its owner.
func (s *Server) findOwnKeys(state *chain.State, staking stakingTable, listed []chain.Validator) (own []chain.Address) {
	nodeKeys, clusterIDs, owners := map[chain.PublicKey]bool{}, map[string]bool{}, map[app.Address]bool{}
	for _, key := range s.backend.ListKeys() {
		nodeKeys[key], clusterIDs[getClusterID(state, key)] = true, true
	}
	var unclaimed []chain.Validator
	for _, validator := range listed {
		switch claimant := getClusterID(state, validator.PublicKey); {
		case nodeKeys[validator.PublicKey] || clusterIDs[claimant] && claimant != "":
			own = append(own, validator.Address)
			owners[staking.byKey[validator.PublicKey].Owner] = true
		case claimant == "":
			unclaimed = append(unclaimed, validator)
		}
	}
	for _, validator := range unclaimed {
		if owner := staking.byKey[validator.PublicKey].Owner; owners[owner] && owner != (app.Address{}) {
			own = append(own, validator.Address)
		}
	}
	return own
}

// describeNodes adds the roles that never answered, and explains the missed blocks of key. A signer
// with several replicas implies a standby.
func (s *Server) describeNodes(
	key *rpcclient.KeyHistory,
	claim *chain.Claim,
	address chain.Address,
	firstHeight int64,
) {
	key.Nodes = s.backend.Monitor.ListNodes(address)
	hasRole := func(isStandby bool) bool {
		return slices.ContainsFunc(
			key.Nodes,
			func(node rpcclient.NodeReport) bool { return node.IsStandby == isStandby },
		)
	}
	if !hasRole(false) {
		key.Nodes = slices.Insert(key.Nodes, 0, rpcclient.NodeReport{IsDown: true})
	}
	if !hasRole(true) && claim != nil && len(claim.Members) > 1 {
		key.Nodes = append(key.Nodes, rpcclient.NodeReport{IsStandby: true, IsDown: true})
	}
	var reported []rpcclient.MissedBlocks
	for index := range key.Nodes {
		reported = append(reported, key.Nodes[index].Missed...)
		key.Nodes[index].Missed = nil
	}
	for offset, block := range key.Blocks {
		if block != '0' {
			continue
		}
		height, reason := firstHeight+int64(offset), "no running node of the key has a record of this height"
		index := slices.IndexFunc(reported, func(run rpcclient.MissedBlocks) bool {
			return run.FirstHeight <= height && height <= run.LastHeight
		})
		if index >= 0 {
			reason = reported[index].Reason
		}
		key.Missed = rpcclient.AppendMissedBlock(key.Missed, height, reason)
	}
}

// isSigning relies on statements during a halt, when no commit is recorded.
func isSigning(status Status, address chain.Address, blocks string) bool {
	index, isActive := status.State.Validators.IndexOf(address)
	if status.IsHalted || len(blocks) == 0 {
		return isActive && status.ReadySigners.Has(index)
	}
	return isActive && slices.Contains([]byte(blocks[max(0, len(blocks)-signingWindowBlocks):]), '1')
}

func describeKeyProblem(key *rpcclient.KeyHistory, validator app.ValidatorView, isClaimed bool) string {
	runningIndex := slices.IndexFunc(key.Nodes, func(node rpcclient.NodeReport) bool { return !node.IsDown })
	switch {
	case validator.Tombstoned:
		return "tombstoned for conflicting votes"
	case validator.Jailed:
		return fmt.Sprintf("jailed; its owner can unjail it from height %d", validator.JailedUntilHeight)
	case key.IsSigning:
		return ""
	case key.Validator.VotingPower == 0:
		return "not in the validator set"
	case runningIndex >= 0 && strings.HasSuffix(key.Blocks, "0"):
		return cmp.Or(key.Nodes[runningIndex].Problem, key.Missed[len(key.Missed)-1].Reason)
	case runningIndex >= 0:
		return cmp.Or(key.Nodes[runningIndex].Problem, "it has not voted yet")
	case !isClaimed:
		return "no node has ever run for this key"
	case key.IsOwn:
		return "none of its nodes answers"
	}
	return "not voting"
}
