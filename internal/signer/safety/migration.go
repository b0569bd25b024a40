package safety

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

var errUnknownPredecessor = errors.New("the predecessor of the claim has become obsolete since its verification")

// GetMigration returns the progress in moving the key.
func (k *KeyState) GetMigration() protocol.Migration { return k.migration }

// GetHandoverPhase returns the phase of the handover that gives this cluster the heights of group.
func (k *KeyState) GetHandoverPhase(group *Group) protocol.HandoverPhase {
	if k.migration.Claim.GetSequence() != group.GetSequence()+1 {
		return protocol.HandoverNone
	}
	return k.migration.Handover.GetPhase()
}

// GetCustody returns what the proofs of a migration are verified against.
func (k *KeyState) GetCustody() proof.Custody {
	return proof.Custody{ChainID: k.key.ChainID, GenesisHash: k.chain.genesisHash, Claims: k.claims}
}

// MigrationOrdered is an administrator's order to sign Claim, which names the target. The chain is at Height.
type MigrationOrdered struct {
	Claim  *chain.Claim
	Height int64
	// CarriedDigest is that of the CarriedClaims which the target holds.
	CarriedDigest chain.Hash
}

func (e MigrationOrdered) apply(k *KeyState) error {
	// A committed successor takes effect only later. Until then this cluster may sign under a handover, which the next
	// migration would replace; and a rival of that successor, which cannot commit, serves for a handover.
	inForce := k.claims.GetInForce(e.Height)
	if inForce == nil || inForce.ClusterID != k.process.ClusterID {
		return errors.New("the claim in force does not name this cluster")
	}
	if err := k.checkNextClaim(e.Claim, inForce.Sequence+1); err != nil {
		return err
	}
	if k.hasSignedMigration(e.Claim.Sequence) {
		return k.checkSameMigration(e.Claim)
	}
	if k.AwaitsPendingClaims() {
		return errors.New("the log is new or restored, and has not received the pending claims of both other replicas")
	}
	if e.CarriedDigest != k.chain.GetCarriedClaims().Digest {
		return errors.New("the pending claims of other validators have changed since the target received them")
	}
	k.migration = protocol.Migration{Claim: k.SignAsReplica(e.Claim)}
	k.save()
	return nil
}

func (k *KeyState) hasSignedMigration(minSequence uint64) bool {
	return k.migration.Signed && k.migration.Claim.Sequence >= minSequence
}

func (k *KeyState) checkSameMigration(claim *chain.Claim) error {
	if stored := k.migration.Claim; !stored.HasSameContent(claim) {
		return fmt.Errorf("another claim %d, for cluster %v, is already signed", stored.Sequence, stored.ClusterID)
	}
	return nil
}

// MigrationSigned is a fully signed claim from an administrator, at the source or the target. Nodes submit it from
// there.
type MigrationSigned struct{ Claim *chain.Claim }

func (e MigrationSigned) apply(k *KeyState) error {
	claim := e.Claim
	if err := k.checkClaimOfKey(claim); err != nil {
		return err
	}
	if latest := k.latest.GetSequence(); claim.Sequence < latest {
		return fmt.Errorf("claim %d is obsolete: the chain has claim %d", claim.Sequence, latest)
	}
	if stored := k.migration.Claim; k.hasSignedMigration(claim.Sequence) {
		// An interrupted command can leave two claims for one target, which list different processes of it.
		isAlternative := stored.Sequence == claim.Sequence && stored.ClusterID == claim.ClusterID &&
			!stored.HasSameContent(claim)
		if !isAlternative || k.migration.HasBegunHandover() {
			return k.checkSameMigration(claim)
		}
	}
	k.migration = protocol.Migration{Claim: claim, Signed: true}
	k.save()
	if !k.mayReceive(claim) {
		k.notify(NoticeKeyReleased, fmt.Sprintf("claim %d names cluster %v", claim.Sequence, claim.ClusterID))
	}
	return nil
}

// adoptHandoverClaim stores claim, and reports whether it has replaced another with the same sequence and machines,
// for which a handover had begun. Such claims arise when a rolled-back cluster repeats a migration, and attesters
// treat them as one.
func (k *KeyState) adoptHandoverClaim(claim *chain.Claim) (hasReplaced bool, err error) {
	stored := k.migration.Claim
	hasReplaced = k.migration.HasBegunHandover() && k.migration.Handover.GetPhase() != protocol.HandoverActive &&
		!stored.HasSameContent(claim) && stored.Sequence == claim.Sequence &&
		protocol.HashTarget(stored) == protocol.HashTarget(claim)
	if hasReplaced {
		k.migration = protocol.Migration{}
	}
	return hasReplaced, MigrationSigned{claim}.apply(k)
}

// RetirementRequested gives up, during a halt, the heights that remain before the target's claim is in force. It may
// come from a node.
type RetirementRequested struct {
	Request *proof.RetirementRequest
	// Height is the highest that the chain is known to have reached. IsHalted is the report of the key's nodes.
	Height   int64
	IsHalted bool
	// Certificates justify the key's round and lock.
	Certificates []protocol.Certificate
}

func (e RetirementRequested) apply(k *KeyState) error {
	request := e.Request.Get()
	if request.Claim.ClusterID == k.process.ClusterID {
		return errors.New("a key retires only with a claim that names another cluster")
	}
	// The group is the previous one if the chain has committed one more block since the handover began.
	group := k.findGroup(request.Claim.Sequence - 1)
	if group == nil {
		return errUnknownPredecessor
	}
	// A clone's retirement says nothing about the original.
	if !protocol.IsSameReplica(group.claim.GetMember(k.process.Index), k.process.Member) ||
		k.isVetoed {
		return fmt.Errorf("claim %d does not list this machine", group.GetSequence())
	}
	retirement, err := e.buildRetirement(k, group)
	if err != nil {
		return err
	}
	hasReplaced, err := k.adoptHandoverClaim(request.Claim)
	if err != nil {
		return err
	}
	// A process that the other claim lists may have signed since, so this history is no longer complete.
	if hasReplaced {
		retirement.Member = false
		retirement.State = protocol.StateRestored
	}
	retirement.AfterStored = retirement.AfterStored || request.Receipt != nil
	// A confirmation ends every earlier halt proof, and the validators of the receipt's height refuse a new one. Those of
	// a restored replica's current height may not.
	retirement.Height = cmp.Or(request.StorageHeight, retirement.Height)
	if len(request.Earlier) > 0 {
		retirement.Seen = nil
	}
	for _, earlier := range request.Earlier {
		retirement.Seen = append(retirement.Seen, earlier.Process)
	}
	retirement.Signature = k.process.SignAsReplica(proof.GetRetirementSignBytes(k.GetCustody(), request.Claim, retirement))
	k.migration.Retirement = &retirement
	k.statements = statements{}
	k.retireGroups(group)
	// A source whose target was lost may have resumed since an earlier retirement.
	k.leaveGroup(group, "the key was retired again")
	k.save()
	return nil
}

func (e RetirementRequested) buildRetirement(k *KeyState, group *Group) (protocol.Retirement, error) {
	retirement := protocol.Retirement{
		Index: k.process.Index, Process: k.process.Member.Incarnation.Random, ProtectionState: k.record.state,
		Missing: k.missing, State: k.getLogState(group), Member: group.IsMember(), Height: e.Height,
		Certificates: e.Certificates,
	}
	switch earlier := k.migration.Retirement; {
	case earlier == nil || k.migration.Claim.Sequence != group.GetSequence()+1:
		if !e.IsHalted || e.Height < group.firstHeight {
			return retirement, fmt.Errorf("the key's nodes report no halt under claim %d", group.GetSequence())
		}
	case earlier.Process == retirement.Process:
		return *earlier, nil
	case k.provenance <= protocol.ProvenanceRestored:
		// Since an earlier process retired, one from an older backup may have signed.
		retirement.Height = earlier.Height
	default:
		retirement.Height = earlier.Height
		retirement.State = min(earlier.State, protocol.StateIntact)
	}
	var isComplete bool
	retirement.AttesterState, isComplete = k.chain.exportRecent(retirement.Height)
	if !isComplete {
		retirement.State = protocol.StateRestored
	}
	return retirement, nil
}

// closeRetiredHeights raises the mark above the heights that a target has signed under a handover, once they have
// passed. If this cluster's own claim has won, those signatures would otherwise look like a rollback of its log.
func (k *KeyState) closeRetiredHeights() {
	first := chain.Position{Height: k.latest.firstHeight}
	if k.migration.Retirement != nil && k.provenHeight >= first.Height && first.Compare(k.GetHighWaterMark()) > 0 {
		k.record.merge(protocol.ProtectionState{HighWaterMark: first})
		k.save()
	}
}

// HandoverReceived merges the source's final record at the target. It may come from a node. The target signs only once
// the handover is active, that is, once no restored source can complete a halt proof.
type HandoverReceived struct{ Handover *proof.Handover }

func (e HandoverReceived) apply(k *KeyState) error {
	handover := e.Handover.Get()
	// A cluster that recovers the key from a lost target takes its place, like replicas that have moved.
	if !k.mayReceive(handover.Claim) {
		return fmt.Errorf("handover is for cluster %v, and this is %v", handover.Claim.ClusterID, k.process.ClusterID)
	}
	if k.findGroup(handover.Claim.Sequence-1) == nil {
		return errUnknownPredecessor
	}
	if _, err := k.adoptHandoverClaim(handover.Claim); err != nil {
		return err
	}
	stored := k.migration.Handover
	if stored.GetPhase() == protocol.HandoverActive {
		if stored.Supplement == nil && handover.Supplement != nil {
			k.migration.Handover = new(*stored)
			k.migration.Handover.Supplement = handover.Supplement
			k.mergeRetirements(handover.ListRecords())
		}
		return nil
	}
	k.mergeRetirements(handover.ListRecords())
	if stored != nil && stored.Receipt != nil {
		handover.Stored = true
		handover.Receipt, handover.StorageHeight = stored.Receipt, stored.StorageHeight
	}
	k.storeHandover(handover)
	return nil
}

// StorageProven shows the target that more than 2/3 have stored the claim of its handover.
type StorageProven struct {
	Storage *proof.Storage
	// SignAsValidator signs with the consensus key, and is nil on a witness.
	SignAsValidator func(signBytes []byte) chain.Signature
}

func (e StorageProven) apply(k *KeyState) error {
	phase := k.migration.Handover.GetPhase()
	if phase == protocol.HandoverNone || !k.migration.Claim.HasSameContent(e.Storage.Claim()) {
		return nil
	}
	k.storage = e.Storage
	if phase == protocol.HandoverActive {
		k.extendCoverage()
		return nil
	}
	signReceipt := k.signAsReplica
	// The source knows no replica key of a cluster that replaces the target. Its witness gets the receipts from a node.
	if k.migration.Claim.ClusterID != k.process.ClusterID {
		if e.SignAsValidator == nil {
			return nil
		}
		signReceipt = func(signBytes []byte) chain.ClaimSignature {
			return chain.ClaimSignature{Signer: k.key.PublicKey, Signature: e.SignAsValidator(signBytes)}
		}
	}
	handover := new(*k.migration.Handover)
	handover.Uncontested = e.Storage.IsUncontested(handover.GetRetiredHeight())
	// The source may have confirmed against the first receipt.
	if !handover.Stored {
		handover.StorageHeight = e.Storage.GetHeight()
	}
	handover.Stored = true
	if handover.Uncontested {
		handover.UncontestedReceipt = new(signReceipt(proof.GetUncontestedSignBytes(k.GetCustody(), handover)))
	}
	handover.Receipt = new(signReceipt(proof.GetReceiptSignBytes(k.GetCustody(), handover.Claim, handover.StorageHeight)))
	k.storeHandover(handover)
	return nil
}

// storeHandover replaces an inactive handover. If the new one is active, the target inherits the source's state.
func (k *KeyState) storeHandover(handover *protocol.Handover) {
	k.migration.Handover = handover
	k.save()
	if handover.GetPhase() != protocol.HandoverActive {
		return
	}
	k.extendCoverage()
	state, isComplete := protocol.StateContinuous, true
	for _, retirement := range handover.Retirements {
		state = min(state, retirement.State)
		isComplete = isComplete && retirement.Member
	}
	// Under a claim that omits a replica, each of the other two has accepted every signed vote.
	if predecessor := handover.Claims.Latest; protocol.CountMachines(predecessor) < len(predecessor.Members) {
		for _, retirement := range handover.Retirements {
			state = max(state, min(retirement.State, protocol.StateIntact))
		}
	}
	if handover.Claim.ClusterID != k.process.ClusterID {
		state = protocol.StateRestored
	}
	if state <= protocol.StateRestored || k.provenance <= protocol.ProvenanceRestored && !k.coversClaim(handover.Claim) {
		k.provenance = protocol.ProvenanceRestored
	} else {
		k.provenance = protocol.ProvenanceComplete
	}
	// The source may have signed until now, so attestations to an earlier nonce prove nothing.
	k.renewNonce()
	k.effects.MustJoin = true
	members, group := handover.Claim.Members, k.findGroup(handover.Claim.Sequence-1)
	if isComplete && k.process.IsListedIn(members) && group.membership == MembershipNone {
		membership := MembershipResumed
		if state == protocol.StateContinuous {
			membership = MembershipContinuous
		}
		k.enterGroup(group, membership, listIncarnations(members), "handover")
	}
}

func (k *KeyState) mergeRetirements(retirements []protocol.Retirement) {
	// Before any merge: what a rolled-back source misses may be a signature of this target.
	for _, retirement := range retirements {
		k.noteMissing(retirement.Missing)
	}
	for _, retirement := range retirements {
		k.chain.MergeReplica(retirement.AttesterState)
		k.effects.Certificates = append(k.effects.Certificates, retirement.Certificates...)
		k.record.merge(retirement.ProtectionState)
		if retirement.Missing == (chain.Position{}) {
			k.repairRecord(retirement.ProtectionState, retirement.State)
		}
	}
	k.save()
}
