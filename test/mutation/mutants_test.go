//go:build integration

package mutation_test

const (
	simulator   = "testnet/simulator"
	replication = "signer/replication"
	safety      = "signer/safety"
	lease       = safety + "/lease"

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
	noSignerLockRule = edit{safety + "/record.go", "case lock.Height == request.Height &&", "case false &&"}
	noLockAdoption   = []edit{
		{"consensus/signer.go", "if lock.Height == m.height.number {", "if false {"},
		{"consensus/signer.go", "if signed.Height == m.height.number && signed.Step == chain.StepPrecommit {", "if false {"},
	}
	trustListedMachine = edit{
		safety + "/key.go", "members[p.Index] == p.Member", "members[p.Index].Identity == p.Member.Identity",
	}
	fixedLeader    = edit{replication + "/accept.go", "if key.signer == nil {", "if r.config.Index != 0 {"}
	signFromMemory = insertAfter(safety+"/vote.go", "entry := k.record.Add(request)", "k.NoteDurable(entry)")
)

func insertAfter(file, statement, added string) edit {
	return edit{file, statement, statement + "; " + added}
}

// skipStatement disables the statement that follows text.
func skipStatement(file, text string) edit { return edit{file, text + "\n", text + "\n//"} }

func withoutReadBack(field string) edit {
	return insertAfter("consensus/signer.go", "key.record = &record", "record."+field+" = nil")
}

// These mutants do more than force a condition of the safety core, or show that the simulator detects one that does.
// The numbers are those of the TestCounterexample tests.
var mutants = []mutant{
	{
		"01 a mark without a lock",
		append([]edit{noSignerLockRule}, noLockAdoption...),
		simulator,
		"Counterexample01",
		": broken lock: ",
	},
	{"02 trust the disk at start", []edit{trustListedMachine}, simulator, "QuickSeeds", doubleSignature},
	{"02 a replica starts unfenced", []edit{trustListedMachine}, replication, "Counterexample02", conflictingRelease},
	{
		"03 keep the acknowledgements of a replaced peer",
		[]edit{skipStatement(safety+"/membership.go", "if entry.group == group {")},
		replication,
		"Counterexample03",
		assertion,
	},
	{"03 merge nothing that is in flight", []edit{insertAfter(safety+"/membership.go", "join.Provenance = k.provenance", `
	if entry := k.record.Find(join.ProtectionState.HighWaterMark); entry != nil && !entry.isHeld[k.process.Index] {
		join.ProtectionState.HighWaterMark.Step--
	}`)}, replication, "Counterexample03", assertion},
	{"04 merge adopts the peers' messages", []edit{
		{"signer/protocol/frames.go", "type Join struct {", "type Join struct {\nLast *SignPayload"},
		insertAfter(safety+"/membership.go", "join.Provenance = k.provenance", "join.Last = k.GetLastVote()"),
		insertAfter(safety+"/membership.go", `"peer proof")`, `
	for _, vote := range []*protocol.SignPayload{first.Last, second.Last} {
		if vote != nil && k.record.Find(vote.Position) == nil {
			k.NoteDurable(k.record.Add(&protocol.AcceptRequest{SignPayload: *vote}))
		}
	}`),
	}, replication, "Counterexample04", assertion},
	{"05 unordered incarnations", []edit{
		{safety + "/membership.go", "|| order < 0 ", ""}, {safety + "/membership.go", "if order > 0 {", "if order != 0 {"},
	}, replication, "Counterexample05", conflictingRelease},
	{
		"06 no cross-check of incarnations",
		[]edit{{safety + "/membership.go", "if first.Incarnations != second.Incarnations ||", "if"}},
		replication,
		"Counterexample06",
		assertion,
	},
	{"07 halt proof on a live chain", []edit{
		{safety + "/attestation.go", "!read.IsHalted ||", ""}, {safety + "/halt.go", "if e.Nonce != k.nonce {", "if true {"},
	}, simulator, "Counterexample07", assertion},
	{"08 no commit in the record", []edit{withoutReadBack("Commit")}, simulator, "Counterexample08/commit", stall},
	{
		"08 no round certificate in the record",
		[]edit{withoutReadBack("RoundCertificate")},
		simulator,
		"Counterexample08/round_with",
		stall,
	},
	{"08 no polka in the record", []edit{withoutReadBack("Polka")}, simulator, "Counterexample08/polka", stall},
	{"09 an intact key trusts its lock", []edit{{
		safety + "/halt.go", "LockUnknown: true", "LockUnknown: k.provenance != protocol.ProvenanceComplete",
	}}, simulator, "Counterexample09", fork},
	{
		"10 grace path at a third",
		[]edit{
			{
				"signer/proof/threshold.go",
				"return 3*weight > ",
				"return 3*p.SumAttested() > 2*p.Total && 3*(p.Continuous+p.Intact) > p.Total || 3*weight > ",
			},
		},
		simulator,
		"Counterexample10",
		fork,
	},
	{
		"11 restored is not durable",
		[]edit{{safety + "/log.go", "case wire.GetRestored():", "case false:"}},
		simulator,
		"Counterexample11",
		fork,
	},
	{"12 fenced keys cannot attest", []edit{{
		replication + "/attest.go", "if request.VetoOnly ||", "if !key.GetLatestGroup().IsMember() ||",
	}}, simulator, "Counterexample12/at_genesis", stall},
	{"12 fenced rounds are attested", []edit{{
		safety + "/attestation.go", "	// A claim that one replica of a majority lacks", `
	if history.FencedRounds.Height == read.Height.Number() {
		attestation.HighMark = chain.Position{Height: read.Height.Number() + 1, Step: chain.StepSkip}
	}
	//`,
	}}, simulator, "Counterexample12/one_after_another", stall},
	{
		"13 claims without a sequence number",
		[]edit{{"chain/claimtable.go", "claim.Sequence != expected {", "false {"}},
		simulator,
		"Counterexample13",
		stall,
	},
	{"14 migration only copies the record", []edit{{
		safety + "/custody.go", "isListed(group *Group) bool {", "isListed(group *Group) bool {\nreturn true",
	}, {safety + "/halt.go", "if e.Nonce != k.nonce {", "if true {"}},
		simulator, "Counterexample14/after_a_live_migration", twoSigners},
	{"14 attesters forget a pending claim", []edit{{"signer/proof/halt.go", "len(entry.Pending) == 0", "true"}},
		simulator, "Counterexample14/with_a_node", twoSigners},
	{"15 a leader, in the simulator", []edit{fixedLeader}, simulator, "QuickSeeds", missedBlock},
	{"15 a leader", []edit{fixedLeader}, replication, "Counterexample15", assertion},
	{
		"16 sign from memory, in the simulator",
		[]edit{signFromMemory},
		simulator,
		"QuickSeeds",
		": release before durability: ",
	},
	{"16 sign from memory", []edit{signFromMemory}, replication, "Counterexample16", assertion},
	{"17 the first requests each load the record", []edit{{
		replication + "/nodes.go", "	for index := range frame.Requests {\n", `
	stored := *node.key.KeyState
	for index := range frame.Requests {
		node.key = new(*node.key)
		node.key.KeyState = new(stored)
`,
	}}, replication, "Counterexample17", conflictingRelease},
	{"21 a veto in place of machine identity", []edit{{safety + "/custody.go", "(!group.claim.IsBound() ||", "(true ||"}},
		replication, "Counterexample21", conflictingRelease},
	{"25 certificates are stored unverified", []edit{insertAfter(replication+"/chainstate.go", "isNew := false", `
	for _, certificate := range frame.frame.Certificates {
		r.storeCertificate(state, certificate)
	}`)}, replication, "Counterexample25", assertion},
	{"a cluster without custody attests", []edit{{safety + "/attestation.go", " && k.mayAttest(group)", ""}},
		replication, "OnlyAfterTakeOver", assertion},
	{"a claim on one replica counts as stored", []edit{{
		safety + "/attestation.go", "attestation.Pending[index].AskedHeight = protocol.NotStored", "_ = index",
	}}, replication, "CountsOnlyOnMajority", assertion},
	{
		"no new nonce after leaving a group",
		[]edit{{safety + "/group.go", "k.renewNonce()", ""}},
		replication,
		"FromBeforeLeaving",
		assertion,
	},
	{
		"no new nonce after a handover",
		[]edit{{safety + "/migration.go", "k.renewNonce()", ""}},
		replication,
		"FromBeforeActivation",
		assertion,
	},
	{
		"no new nonce after a move",
		[]edit{skipStatement(safety+"/statements.go", "may have signed until now.")},
		replication,
		"MovedReplicas",
		assertion,
	},
	{
		"no mark against stale claims",
		[]edit{skipStatement(safety+"/custody.go", "from before them.")},
		replication,
		"CompletedLog",
		assertion,
	},
	{
		"a peer proof ignores a restored peer",
		[]edit{{safety + "/membership.go", "min(first.Provenance,", "max(first.Provenance,"}},
		replication,
		"InheritsWorseProvenance",
		assertion,
	},
	{
		"a retirement is reported before it is durable",
		[]edit{{replication + "/status.go", "status.Migration.Retirement = key.durableRetirement", ""}},
		replication,
		"OnlyOnceDurable",
		assertion,
	},
	{
		"a read is answered before it is durable",
		[]edit{
			{
				replication + "/nodes.go",
				"r.runWhenDurable(func() { r.sendFrame(node.connection, frame) })",
				"r.sendFrame(node.connection, frame)",
			},
		},
		replication,
		"WaitForDurability",
		assertion,
	},
	{
		"a record is attested before it is durable",
		[]edit{{replication + "/attest.go", "r.runWhenDurable(func() { handle(reply) })", "handle(reply)"}},
		replication,
		"WaitForDurability",
		assertion,
	},
	{"frames of a reverted process count", []edit{{replication + "/revert.go", "number <= p.highestNumber", "false"}},
		replication, "RevertedReplica", assertion},
	{"a silent replica stays a member", []edit{{replication + "/revert.go", "if silentProcess == 0 ||", "if true ||"}},
		replication, "NoPeerHeard", conflictingRelease},
	{"no grace period", []edit{{"signer/session/recovery/prover.go", "p.context.Now >= p.graceEnd", "true"}},
		"signer/session", "WaitsForGracePeriod", assertion},
	{"a fenced process hides from its clone", []edit{{"signer/session/recovery/veto.go", "status.Fence != nil", "false"}},
		"signer/session", "TwoFencedProcesses", assertion},
	{
		"a lock of a minority is read back",
		[]edit{{"signer/session/readback.go", "!isBinding(cluster, history.Lock)", "false"}},
		"signer/session",
		"LockOfMinority",
		assertion,
	},
	{
		"a halt proof opens the first window",
		[]edit{{safety + "/grant.go", "membership == MembershipResumed", "membership == MembershipNone"}},
		replication, "CloneThatHearsNoVeto", assertion,
	},
	{
		"attesters refuse no grant",
		[]edit{{safety + "/attesterstate.go", "s.listUnstoredGrants(challenge.Grants)", "challenge.Grants[:0]"}},
		simulator, "CloneThatHearsNoVeto", doubleSignature,
	},
	{"no lock rule in the signer", []edit{noSignerLockRule}, simulator, "QuickSeeds", ": broken lock: "},
	{"no fenced rounds", []edit{{safety + "/record.go", ".Covers(message.Height, message.Round):", ".Height < 0:"}},
		simulator, "QuickSeeds", doubleSignature},
	{
		"skips end no round",
		[]edit{{"consensus/tally.go", "if group.Step != chain.StepPrevote {", "if group.Step == chain.StepPrecommit {"}},
		simulator,
		"Counterexample12/at_genesis",
		stall,
	},
	{
		"no late precommit",
		[]edit{{"consensus/rules.go", "m.precommitDecidedBlock()", ""}},
		simulator,
		"QuickSeeds",
		missedBlock,
	},
	{"a displaced process renews the lease", []edit{{
		lease + "/renewal.go",
		"own.Members[index] == other.Members[index] && other.Members[ownIndex] == own.Members[ownIndex]", "true",
	}}, lease, "InterruptedRenewalSimulation", conflictingRelease},
	{
		"a process offers its lease to several epochs",
		[]edit{{lease + "/renewal.go", "h.renewal.reservedFor == 0 && h.replica.HasMajority", "h.replica.HasMajority"}},
		lease, "LeaseHasOneHeir", conflictingRelease,
	},
	{
		"a retired process renews the lease", []edit{{lease + "/renewal.go", "h.replica.IsRetired || next", "next"}},
		lease, "RetiredProcessesRenewNoLease", conflictingRelease,
	},
	{
		"a silent process renews the lease beside a lost log",
		[]edit{{lease + "/renewal.go", "(!mayBeReverted ||", "(true || mayBeReverted ||"}},
		lease, "RevertedProcessRenewsNoLease", conflictingRelease,
	},
	{
		"a renewal has no boundary",
		[]edit{{lease + "/renewal.go", "Boundary: boundary}", "Boundary: Boundary{ShownLock: boundary.ShownLock}}"}},
		lease, "RenewalPassesVotesAndLock", conflictingRelease,
	},
}
