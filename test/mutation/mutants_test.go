//go:build integration

package mutation_test

const (
	simulator   = "testnet/simulator"
	replication = "signer/replication"

	doubleSignature = ": double signature: "
	twoSigners      = ": two signers: "
	fork            = ": fork: "
	stall           = ": stall: "
	missedBlock     = ": missed block: "
	// A test that drives replicas directly reports conflictingRelease, or any other failed assertion.
	conflictingRelease = "double signature"
	assertion          = "Error:"
)

var (
	noSignerLockRule = edit{"signer/protection/record.go", "case violatesLock(", "case false && violatesLock("}
	noLockAdoption   = []edit{
		{"consensus/signer.go", "if lock.Height == machine.height.number {", "if false {"},
		{"consensus/signer.go", "if signed.Height == height.number && signed.Step == chain.StepPrecommit {", "if false {"},
	}
	trustListedMachine = edit{
		"signer/replication/membership.go", "claim.ClusterID == replica.config.ClusterID && replica.isListedProcess(claim.Members) {",
		"claim.ClusterID == replica.config.ClusterID && claim.GetMember(replica.config.Index).Identity == replica.config.Identity {",
	}
	trustLog = edit{
		"signer/replication/replica.go", "key.latest = replica.newGroup(key, nil)",
		"key.latest = replica.newGroup(key, nil); key.latest.isMember = key.initialized",
	}
	fixedLeader    = edit{"signer/replication/accept.go", "if key.signer == nil {", "if key.signer == nil || replica.config.Index != 0 {"}
	signFromMemory = edit{
		"signer/replication/accept.go", "entry.State = slot{group: group, proposition: *proposition}",
		"entry.State = slot{group: group, proposition: *proposition}; entry.State.held[replica.config.Index] = true",
	}
)

func withoutReadBack(field string) edit {
	return edit{"consensus/signer.go", "machine.signer.record = &record", "record." + field + " = nil; machine.signer.record = &record"}
}

// The numbers are those of the TestCounterexample tests. spec/README.md maps each to its tests, mutants and models.
var mutants = []mutant{
	{"01 a mark without a lock", append([]edit{noSignerLockRule}, noLockAdoption...), simulator, "Counterexample01", ": broken lock: "},
	{"01 a replica without a lock", []edit{noSignerLockRule}, replication, "Counterexample01", assertion},
	{"02 trust the disk at start", []edit{trustListedMachine}, simulator, "QuickSeeds", doubleSignature},
	{"02 a replica starts unfenced", []edit{trustLog}, replication, "Counterexample02", conflictingRelease},
	{"03 merge nothing that is in flight", []edit{
		{"signer/replication/membership.go", "entry.State.held[peer.index], entry.State.refused[peer.index] = false, false", "_ = entry"},
		{"signer/replication/membership.go", "	join.Epoch = group.epoch", `
		if entry := key.Find(key.Mark); entry != nil && !entry.State.held[replica.config.Index] {
			join.History.Mark.Step--
		}
		join.Epoch = group.epoch`},
	}, replication, "Counterexample03", assertion},
	{"04 merge adopts the peers' messages", []edit{
		{"signer/protocol/stock.go", "type StockJoin struct {", "type StockJoin struct {\nLast *Vote"},
		{"signer/replication/membership.go", "	join.Epoch = group.epoch", "join.Last = key.getLastVote()"},
		{"signer/replication/membership.go", "	group.epoch = first.Epoch\n", `
	for _, vote := range []*protocol.Vote{first.Last, second.Last} {
		if vote != nil && key.Find(vote.Position) == nil {
			replica.acceptVote(key, group, &protocol.Proposition{Vote: *vote, ProofOfLockRound: -1})
		}
	}
`},
	}, replication, "Counterexample04", assertion},
	{"05 unordered incarnations", []edit{
		{"signer/replication/membership.go", "if order < 0 || !replica.admitMachine", "if !replica.admitMachine"},
		{"signer/replication/membership.go", "if order > 0 {", "if order != 0 {"},
	}, replication, "Counterexample05", conflictingRelease},
	{"06 no cross-check of incarnation tables", []edit{{
		"signer/replication/membership.go", "if first.Table[secondIndex] != second.Table[secondIndex] || second.Table[firstIndex] != first.Table[firstIndex] {", "if false {",
	}}, replication, "Counterexample06", assertion},
	{"07 halt proof on a live chain", []edit{
		{"signer/session/attester.go", "if !session.isHalted() {", "if false {"},
	}, simulator, "Counterexample07", doubleSignature},
	{"08 no commit in the record", []edit{withoutReadBack("Commit")}, simulator, "Counterexample08/commit", stall},
	{"08 no round certificate in the record", []edit{withoutReadBack("RoundCertificate")}, simulator, "Counterexample08/round_with", stall},
	{"08 no polka in the record", []edit{withoutReadBack("Polka")}, simulator, "Counterexample08/polka", stall},
	{"09 an intact key trusts its lock", []edit{{
		"signer/replication/custody.go", "key.ApplyHaltProof(proof.Height, proof.Round)", "key.ApplyHaltProof(proof.Height, proof.Round); key.Burn.LockUnknown = key.restored",
	}}, simulator, "Counterexample09", fork},
	{"10 grace path at a third", []edit{{
		"signer/session/tally.go", "set.validators.HasQuorum(set.intact)", "set.validators.HasQuorum(set.total) && set.validators.ExceedsOneThird(set.intact)",
	}}, simulator, "Counterexample10", fork},
	{"11 restored is not durable", []edit{{"signer/replication/log.go", "Restored: key.restored,", ""}}, simulator, "Counterexample11", fork},
	{"12 fenced keys cannot attest", []edit{{
		"signer/replication/custody.go", "if key.Stock || key.signer == nil {", "if key.Stock || key.signer == nil || !key.latest.isMember {",
	}}, simulator, "Counterexample12/at_genesis", stall},
	{"12 burns are attested", []edit{{
		"signer/session/attester.go", "	if history.Lock.Height == height {", `
	if history.Burn.Height == height {
		attestation.HighMark = chain.Position{Height: height + 1, Step: chain.StepSkip}
	}
	if history.Lock.Height == height {`,
	}}, simulator, "Counterexample12/one_after_another", stall},
	{"13 claims without a sequence number", []edit{{"chain/claimtable.go", "claim.Sequence != expected {", "false {"}}, simulator, "Counterexample13", stall},
	{"14 migration only copies the record", []edit{{
		"signer/replication/membership.go", "	if claim != nil && claim.ClusterID != replica.config.ClusterID {", "if true {\nreturn true\n}\nif claim != nil {",
	}}, simulator, "Counterexample14/after_a_live_migration", twoSigners},
	{"14 attesters forget a pending claim", []edit{{"signer/session/asker.go", "if isPromised ||", "if false && isPromised ||"}},
		simulator, "Counterexample14/with_a_node", twoSigners},
	{"15 a leader, in the simulator", []edit{fixedLeader}, simulator, "QuickSeeds", missedBlock},
	{"15 a leader", []edit{fixedLeader}, replication, "Counterexample15", assertion},
	{"16 sign from memory, in the simulator", []edit{signFromMemory}, simulator, "QuickSeeds", ": release before durability: "},
	{"16 sign from memory", []edit{signFromMemory}, replication, "Counterexample16", assertion},
	{"17 the first requests each load the record", []edit{{
		"signer/replication/nodes.go", "	for index := range frame.Requests {\n", `
	stored := *node.key
	for index := range frame.Requests {
		if stored.Mark.Height == 0 {
			node.key = new(stored)
		}
`,
	}}, replication, "Counterexample17", conflictingRelease},
	{"a cluster without custody attests", []edit{{
		"signer/session/attester.go", "return !isCustodian(reply.KeyStatus, sequence) })", "return false })",
	}}, simulator, "ClusterWithoutCustody", doubleSignature},
	{"a claim on one replica counts as stored", []edit{{
		"signer/session/attester.go", "attestation.Pending[index].AskedHeight = protocol.NotStored", "_ = index",
	}}, simulator, "ClaimOnOneReplica", twoSigners},
	{"a merge ignores an earlier ask", []edit{{
		"signer/replication/memory.go", "if !slices.ContainsFunc(other.Pending, claim.IsSameClaim) {", "if false {",
	}}, replication, "PeerProofKeepsAskBeforeClaim", assertion},
	{"no lock rule in the signer", []edit{noSignerLockRule}, simulator, "QuickSeeds", ": broken lock: "},
	{"no burned rounds", []edit{{"signer/protection/record.go", "case record.Burn.Covers(message.Height, message.Round):", "case false:"}},
		simulator, "QuickSeeds", doubleSignature},
	{"skips end no round", []edit{{"consensus/tally.go", "if group.Step != chain.StepPrevote {", "if group.Step == chain.StepPrecommit {"}},
		simulator, "Counterexample12/at_genesis", stall},
	{"no late precommit", []edit{{"consensus/rules.go", "machine.precommitDecidedBlock()", ""}}, simulator, "QuickSeeds", missedBlock},
}
