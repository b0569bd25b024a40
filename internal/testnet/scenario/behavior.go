package scenario

// Behavior is the `behavior` field of a misbehave event.
type Behavior string

// The behaviors of the file format.
const (
	FalseAttestation    Behavior = "false_attestation"
	FloodChallenges     Behavior = "flood_challenges"
	FalseReachability   Behavior = "false_reachability"
	Withhold            Behavior = "withhold"
	BadShards           Behavior = "bad_shards"
	InvalidTransactions Behavior = "invalid_transactions"
	ReorderTransactions Behavior = "reorder_transactions"
	ForgeProofs         Behavior = "forge_proofs"
)

// Behaviors lists every Behavior.
var Behaviors = [...]Behavior{
	FalseAttestation, FloodChallenges, FalseReachability, Withhold,
	BadShards, InvalidTransactions, ReorderTransactions, ForgeProofs,
}
