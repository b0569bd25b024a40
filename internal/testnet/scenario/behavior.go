package scenario

// Behavior is the `behavior` field of a misbehave event.
type Behavior string

// The behaviors of the file format.
const (
	// FalseAttestation makes an outsider attest that its signer never stopped and holds no lock.
	FalseAttestation Behavior = "false_attestation"
	// FloodChallenges broadcasts 1,000 recovery challenges a second.
	FloodChallenges Behavior = "flood_challenges"
	// FalseReachability replays everyone's last statement of reachability as new.
	FalseReachability Behavior = "false_reachability"
	// Withhold votes, but sends none of the node's blocks and forwards nothing.
	Withhold Behavior = "withhold"
	// BadShards proposes recipes that do not give their block, and corrupts the parts that it serves.
	BadShards Behavior = "bad_shards"
	// InvalidTransactions fills blocks with badly signed, empty, repeated or unfunded transactions.
	InvalidTransactions Behavior = "invalid_transactions"
	// ReorderTransactions reverses the transactions of the node's blocks.
	ReorderTransactions Behavior = "reorder_transactions"
	// ForgeProofs sends the signer invented chains, certificates, halt proofs and handovers.
	ForgeProofs Behavior = "forge_proofs"
)

// Behaviors lists every Behavior.
var Behaviors = [...]Behavior{
	FalseAttestation, FloodChallenges, FalseReachability, Withhold,
	BadShards, InvalidTransactions, ReorderTransactions, ForgeProofs,
}
