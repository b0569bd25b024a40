package replication

import (
	"errors"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// maxHandoverCertificateBytes admits a certificate of about 250 signers. Every status of the key repeats it, so a
// larger one is left to the node to upload.
const maxHandoverCertificateBytes = 16 << 10

// signMigrationClaim signs, at the source, the claim that names the target.
func (replica *Replica) signMigrationClaim(key *keyState, claim *chain.Claim) error {
	// A committed successor takes effect only later. Until then this cluster may sign under a handover, which
	// the next migration would replace; and a rival of that successor, which cannot commit, serves for a handover.
	inForce := key.claims.GetInForce(key.getHeight())
	if inForce == nil || inForce.ClusterID != replica.config.ClusterID {
		return errors.New("the claim in force does not name this cluster")
	}
	if err := checkSuccessor(key, inForce, claim); err != nil {
		return err
	}
	if stored := key.migration.Claim; key.migration.Signed && stored.Sequence >= claim.Sequence {
		return checkSameMigration(stored, claim)
	}
	key.migration = protocol.Migration{Claim: replica.signClaim(key, claim, false)}
	replica.saveKey(key)
	return nil
}

func checkSameMigration(stored, claim *chain.Claim) error {
	if !stored.HasSameContent(claim) {
		return fmt.Errorf("another claim %d, for cluster %v, is already signed", stored.Sequence, stored.ClusterID)
	}
	return nil
}

// storeMigrationClaim keeps a fully signed claim, at the source or the target. Nodes submit it from there.
func (replica *Replica) storeMigrationClaim(key *keyState, claim *chain.Claim) error {
	if key.Stock {
		return errors.New("a stock key has no claims")
	}
	if err := checkClaimOfKey(key, claim); err != nil {
		return err
	}
	if latest := key.latest.getSequence(); claim.Sequence < latest {
		return fmt.Errorf("claim %d is obsolete: the chain has claim %d", claim.Sequence, latest)
	}
	if stored := key.migration.Claim; key.migration.Signed && stored.Sequence >= claim.Sequence {
		// An interrupted command can leave two claims for one target, which list different processes of it.
		isAlternative := stored.Sequence == claim.Sequence && stored.ClusterID == claim.ClusterID && !stored.HasSameContent(claim)
		if !isAlternative || key.migration.HasBegunHandover() {
			return checkSameMigration(stored, claim)
		}
	}
	key.migration = protocol.Migration{Claim: claim, Signed: true}
	replica.saveKey(key)
	if claim.ClusterID != replica.config.ClusterID {
		replica.emitEvent(key, EventKeyReleased, fmt.Sprintf("claim %d names cluster %v", claim.Sequence, claim.ClusterID))
	}
	return nil
}

// dropAlternative forgets a handover that has begun for another claim with the same sequence and target machines, and
// reports whether it did. Such claims arise when a rolled-back cluster repeats a migration, and attesters treat them as one.
func (replica *Replica) dropAlternative(key *keyState, claim *chain.Claim) bool {
	stored := key.migration.Claim
	if !key.migration.HasBegunHandover() || key.migration.Handover.IsActive() || stored.HasSameContent(claim) ||
		stored.Sequence != claim.Sequence || protocol.HashTarget(stored) != protocol.HashTarget(claim) {
		return false
	}
	key.migration = protocol.Migration{}
	replica.saveKey(key)
	return true
}

// retireForMigration gives up, during a halt, the heights that remain before the target's claim is in force.
func (replica *Replica) retireForMigration(key *keyState, command *protocol.Retire) error {
	claim := command.Claim
	if claim == nil || claim.ClusterID == replica.config.ClusterID {
		return errors.New("a key of a Haltsafe chain retires only with a claim that names another cluster")
	}
	// The group is the previous one if the chain has committed one more block since the handover began.
	group := key.findGroup(claim.Sequence - 1)
	if group == nil {
		return fmt.Errorf("claim has sequence %d, expected %d", claim.Sequence, key.latest.getSequence()+1)
	}
	if err := checkClaimOfKey(key, claim); err != nil {
		return err
	}
	if err := key.claims.VerifySuccessor(key.ChainID, key.genesisHash, group.claim, claim); err != nil {
		return err
	}
	// A clone's retirement says nothing about the original.
	if !group.claim.IsBound() || !replica.isListedMachine(key, group, replica.config.Index, replica.config.Identity) && !replica.isOmitted(key, group) {
		return fmt.Errorf("claim %d does not list this machine", group.getSequence())
	}
	retirement := protocol.Retirement{
		Index: replica.config.Index, Process: replica.config.Random, History: key.History, Missing: key.missing,
		State: replica.getLogState(key, group), Member: group.isMember, Height: key.getHeight(), HasOwnClaim: key.ownClaimSequence == claim.Sequence,
	}
	switch earlier := key.migration.Retirement; {
	case earlier == nil || key.migration.Claim.Sequence != claim.Sequence:
		if _, isHalted := key.getReport(); !isHalted || retirement.Height < group.firstHeight {
			return fmt.Errorf("the key's nodes report no halt under claim %d", group.getSequence())
		}
	case earlier.Process == retirement.Process:
		retirement = *earlier
	default:
		// Since an earlier process retired, one from an older backup may have signed.
		retirement.Height, retirement.State = earlier.Height, protocol.StateRestored
		if !key.restored {
			retirement.State = min(earlier.State, protocol.StateIntact)
		}
	}
	// A process that the other claim lists may have signed since, so this history is no longer complete.
	if replica.dropAlternative(key, claim) {
		retirement.Member, retirement.State = false, protocol.StateRestored
	}
	if err := replica.storeMigrationClaim(key, claim); err != nil {
		return err
	}
	if !key.isRetired(group) || key.migration.Retirement == nil || key.migration.Retirement.Process != retirement.Process {
		retirement.Certificates = key.listHandoverCertificates(retirement.Height)
		var isComplete bool
		if retirement.Memory, isComplete = key.chain.memory.exportRecent(retirement.Height); !isComplete {
			retirement.State = protocol.StateRestored
		}
	}
	retirement.AfterStored = retirement.AfterStored || command.AfterStored
	if len(command.Seen) > 0 {
		retirement.Seen = command.Seen[:min(len(command.Seen), protocol.MaxReplicas)]
	}
	isNew := key.migration.Retirement == nil
	key.migration.Retirement = &retirement
	replica.retireClaim(key, group)
	replica.saveKey(key)
	if isNew {
		key.isRetirementUnwritten = true
		replica.runWhenDurable(func() {
			key.isRetirementUnwritten = false
			replica.announceStatus(key)
		})
	}
	return nil
}

// listHandoverCertificates returns those that justify the key's round and lock at height.
func (key *keyState) listHandoverCertificates(height int64) []protocol.Certificate {
	return slices.DeleteFunc(key.chain.listCertificates(), func(certificate protocol.Certificate) bool {
		isNeeded := certificate.Kind == protocol.KindPolka && key.Lock.Height >= height ||
			certificate.Kind == protocol.KindRound && key.Mark.Height >= height && key.Mark.Round > 0
		return !isNeeded || len(certificate.Encoded) > maxHandoverCertificateBytes
	})
}

// receiveHandover merges the source's final record at the target. The target signs only once the
// handover is active, that is, once no restored source can complete a halt proof.
func (replica *Replica) receiveHandover(key *keyState, handover *protocol.Handover) error {
	if err := replica.checkHandover(handover); err != nil {
		return err
	}
	// A target that no node has reached yet lacks the genesis hash, and only an administrator can reach it.
	if !key.genesisHash.IsZero() {
		if err := key.claims.VerifySuccessor(key.ChainID, key.genesisHash, handover.Claims.Latest, handover.Claim); err != nil {
			return err
		}
	}
	if err := replica.observeClaims(key, handover.Claims); err != nil {
		return err
	}
	replica.dropAlternative(key, handover.Claim)
	if err := replica.storeMigrationClaim(key, handover.Claim); err != nil {
		return err
	}
	group := key.findGroup(handover.Claim.Sequence - 1)
	if group == nil {
		return nil
	}
	if stored := key.migration.Handover; stored.IsActive() {
		if stored.Supplement != nil || handover.Supplement == nil {
			return nil
		}
		supplemented := *stored
		supplemented.Supplement, key.migration.Handover = handover.Supplement, &supplemented
		return replica.mergeRetirements(key, handover.ListRecords())
	}
	if err := replica.mergeRetirements(key, handover.ListRecords()); err != nil {
		return err
	}
	state, isComplete := protocol.StateContinuous, true
	for _, retirement := range handover.Retirements {
		state, isComplete = min(state, retirement.State), isComplete && retirement.Member
	}
	key.migration.Handover = handover
	if !handover.IsActive() {
		return nil
	}
	key.restored, key.imported = key.restored && !replica.coversClaim(key, handover.Claim) || state <= protocol.StateRestored, false
	// The source may have signed until now, so attestations to an earlier nonce prove nothing.
	replica.renewNonce(key)
	if isComplete && replica.isListedProcess(handover.Claim.Members) && !group.wasMember {
		replica.enterListedGroup(key, group, handover.Claim.Members, state == protocol.StateContinuous, "handover")
	}
	replica.sendJoins(key)
	return nil
}

func (replica *Replica) mergeRetirements(key *keyState, retirements []protocol.Retirement) error {
	replica.saveKey(key)
	// Before any merge: what a rolled-back source misses may be a signature of this target.
	for _, retirement := range retirements {
		replica.noteMissing(key, retirement.Missing)
	}
	for _, retirement := range retirements {
		if err := replica.mergeReplicaMemory(key.chain, retirement.Memory); err != nil {
			return err
		}
		for _, certificate := range retirement.Certificates {
			if certificate.Kind < protocol.CertificateKindCount && certificate.Height <= max(retirement.Height, retirement.Mark.Height)+1 {
				replica.storeCertificate(key.chain, certificate)
			}
		}
		key.Merge(retirement.History)
	}
	key.chain.raiseTop(key.Mark.Height, key.Mark.Round)
	for _, retirement := range retirements {
		if retirement.Missing == (chain.Position{}) {
			replica.repairRecord(key, retirement.History, retirement.State)
		}
	}
	return nil
}

func (replica *Replica) checkHandover(handover *protocol.Handover) error {
	predecessor, claim := handover.Claims.Latest, handover.Claim
	if predecessor == nil || claim == nil || claim.Sequence != predecessor.Sequence+1 {
		return errors.New("handover needs a claim and its predecessor")
	}
	if claim.ClusterID != replica.config.ClusterID {
		return fmt.Errorf("handover is for cluster %v, and this is %v", claim.ClusterID, replica.config.ClusterID)
	}
	var retired [protocol.MaxReplicas]bool
	for index, retirement := range handover.ListRecords() {
		if retirement.Index < 0 || retirement.Index >= min(len(predecessor.Members), len(retired)) {
			return fmt.Errorf("retirement has replica index %d in a cluster of %d", retirement.Index, len(predecessor.Members))
		}
		if err := validateImport(&protocol.Initialize{History: &retirement.History}); err != nil {
			return err
		}
		if _, err := chain.PositionFromProto(retirement.Missing.ToProto()); err != nil {
			return fmt.Errorf("missing signature of retirement %d: %w", index, err)
		}
		retired[retirement.Index] = retired[retirement.Index] || index < len(handover.Retirements)
	}
	if !protocol.IsMajority(countSet(retired), len(predecessor.Members)) || !protocol.AreSimultaneous(handover.Retirements) {
		return fmt.Errorf("handover has retirements of %d replicas of %d, expected a majority that confirm each other", countSet(retired), len(predecessor.Members))
	}
	return nil
}
