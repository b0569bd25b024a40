package rpcclient

import (
	"fmt"
	"strings"
)

// SigningHistory is the result of signing_history.
type SigningHistory struct {
	// ClusterID is the signer cluster whose keys are listed, or empty if all validators are.
	ClusterID   string `json:"cluster_id"`
	FirstHeight int64  `json:"first_height"`
	// OwnKeyCount counts the keys with IsOwn that are active or jailed, and SigningKeyCount those with IsSigning.
	OwnKeyCount     int32        `json:"own_key_count"`
	SigningKeyCount int32        `json:"signing_key_count"`
	Keys            []KeyHistory `json:"keys"`
}

// KeyHistory is one key's presence in the recorded commits from FirstHeight on.
type KeyHistory struct {
	Validator Validator `json:"validator"`
	// Blocks has one character per height: '1' signed, '0' missed, '-' not in the validator set.
	Blocks string `json:"blocks"`
	// IsOwn is set for the keys of the node's operator. Only they have Nodes and Missed.
	IsOwn     bool `json:"own"`
	IsSigning bool `json:"signing"`
	// Problem says why the key is not signing.
	Problem string `json:"problem,omitempty"`
	// BlocksUntilJail is the number of further missed blocks that jail the key, or zero if that does not apply.
	BlocksUntilJail int64          `json:"blocks_until_jail,omitempty"`
	Nodes           []NodeReport   `json:"nodes,omitempty"`
	Missed          []MissedBlocks `json:"missed,omitempty"`
}

// NodeReport is what a node last said about itself. ID is empty for an expected node that never answered.
type NodeReport struct {
	ID        string `json:"id"`
	Moniker   string `json:"moniker"`
	IsStandby bool   `json:"standby"`
	IsDown    bool   `json:"down"`
	// Problem says why the node cannot vote.
	Problem string `json:"problem,omitempty"`
	// Missed is set only between nodes.
	Missed []MissedBlocks `json:"missed,omitempty"`
}

// GetRole returns "primary" or "standby".
func (r NodeReport) GetRole() string {
	if r.IsStandby {
		return "standby"
	}
	return "primary"
}

// MissedBlocks is a run of heights that a key missed for one reason.
type MissedBlocks struct {
	FirstHeight int64  `json:"first_height"`
	LastHeight  int64  `json:"last_height"`
	Reason      string `json:"reason"`
}

// AppendMissedBlock extends the last of runs if it can.
func AppendMissedBlock(runs []MissedBlocks, height int64, reason string) []MissedBlocks {
	if last := len(runs) - 1; last >= 0 && runs[last].LastHeight == height-1 && runs[last].Reason == reason {
		runs[last].LastHeight = height
		return runs
	}
	return append(runs, MissedBlocks{FirstHeight: height, LastHeight: height, Reason: reason})
}

// DescribeReplicaState turns Replica.State into a phrase.
func DescribeReplicaState(state string) string {
	if missing, isFenced := strings.CutPrefix(state, "fenced: "); isFenced {
		return fmt.Sprintf("waiting for %s", missing)
	}
	return state
}
