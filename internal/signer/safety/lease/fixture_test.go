package lease

import (
	"crypto/sha512"
	"fmt"
	"strings"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	ownEpoch   Epoch = 7_000_123
	otherEpoch Epoch = 8_000_456
)

var ownKey = chain.PublicKey{1}

// fixture is one Holder in ownEpoch, without a replica. Block n has the time of n seconds.
type fixture struct {
	*Holder
	// height is that of the next commit.
	height int64
	window []Commit
}

func signWithSalt(salt uint64, signBytes []byte) chain.Signature {
	return sha512.Sum512(fmt.Append(nil, salt, signBytes))
}

// newFixture returns the first of replicaCount replicas, with an intact log. Its first commit is at firstHeight.
func newFixture(replicaCount int, firstHeight int64) *fixture {
	f := &fixture{Holder: NewHolder(chain.Hash{}, Stop{}), height: firstHeight}
	f.SetReplica(Replica{
		Count: replicaCount, Incarnation: chain.Incarnation{Random: 1}, Epoch: ownEpoch, HasMajority: true, HasRPC: true,
		IsPeerAlive: [...]bool{true, true, true}, Log: LogSummary{IsIntact: true}, SignClaim: signWithSalt,
	})
	for index := 1; index < replicaCount; index++ {
		f.setPeer(index, func(*Message) {})
	}
	return f
}

// setPeer delivers the message of a member of ownEpoch with an intact log, as changed by edit.
func (f *fixture) setPeer(index int, edit func(*Message)) {
	message := Message{
		InitialMember: InitialMember{Generation: 1}, EpochConfig: EpochConfig{Epoch: ownEpoch}, HasMajority: true,
		KnowsNonceClaims: true, Log: LogSummary{IsIntact: true},
	}
	edit(&message)
	f.HandleMessage(index, message)
}

func newPrecommit(symbol rune, height int64) Precommit {
	second := height * int64(time.Second)
	newClaim := func(epoch Epoch) Precommit {
		claim := &SignedClaim{SignBytes: []byte{1}, Signature: signWithSalt(uint64(epoch), []byte{1})}
		return Precommit{IsPresent: true, Timestamp: second + nonceClaimNanosecond, Claim: claim}
	}
	return map[rune]Precommit{
		'T': {IsPresent: true, Timestamp: second + ownEpoch.getTag()},
		't': {IsPresent: true, Timestamp: second + otherEpoch.getTag()},
		'v': {IsPresent: true, Timestamp: second + electionNanosecond},
		'n': {IsPresent: true, Timestamp: second + electionNanosecond, IsNil: true},
		'C': newClaim(ownEpoch), 'c': newClaim(otherEpoch),
	}[symbol]
}

// addCommits returns the observation of one more commit for each symbol:
//
//	T, t  a precommit with the tag of ownEpoch, or of otherEpoch
//	C, c  a nonce claim of ownEpoch, or of otherEpoch
//	v, n  an election vote for a block, or for nil
//	.     no precommit
//	?     a commit that the observation skips
func (f *fixture) addCommits(symbols string) *Observation {
	for _, symbol := range symbols {
		if symbol != '?' {
			precommits := map[chain.PublicKey]Precommit{ownKey: newPrecommit(symbol, f.height)}
			f.window = append(f.window, Commit{Height: f.height, NextBlockTime: f.getTime(), Precommits: precommits})
		}
		f.height++
	}
	observation := &Observation{
		Height: f.height, HasBlocks: true, Commits: f.window, Time: f.getTime(),
		Powers: map[chain.PublicKey]int64{ownKey: 1}, TotalPower: 10,
	}
	f.window = nil
	return observation
}

func (f *fixture) getTime() int64 { return f.height * int64(time.Second) }

func (f *fixture) observeCommits(symbols string) *fixture {
	f.ObserveChain(ownKey, f.addCommits(symbols))
	return f
}

// noteOwnVote puts a vote with the tag of epoch into log.
func noteOwnVote(log *LogSummary, epoch Epoch, height int64) {
	log.HighWaterMark = chain.Position{Height: height, Step: chain.StepPrecommit}
	log.Votes[0].Message = epoch.stampMessage(chain.Message{Position: log.HighWaterMark})
}

func repeatAbsence(count int) string { return strings.Repeat(".", count) }

// describeMessage returns the symbol of what the holder signs in place of a request, or '.' for nothing.
func (f *fixture) describeMessage(height int64, step chain.Step, block chain.BlockID) rune {
	decision := f.DecideRequest(chain.Message{Position: chain.Position{Height: height, Step: step}, Block: block})
	switch signed := (Precommit{IsPresent: true, Timestamp: decision.Message.Block.Time}); {
	case decision.Verdict != VerdictSign:
		return '.'
	case decision.IsUntagged == signed.IsTagged():
		panic(fmt.Sprintf("IsUntagged is %t for timestamp %d", decision.IsUntagged, signed.Timestamp))
	case signed.IsTagged():
		return 'T'
	case signed.IsElectionVote():
		return 'v'
	}
	return 'C'
}

// describeNextHeight returns the symbols for a precommit of a block and of nil, at the height that the chain decides.
func (f *fixture) describeNextHeight() string {
	return string([]rune{
		f.describeMessage(f.height+1, chain.StepPrecommit, chain.BlockID{Hash: chain.Hash{1}}),
		f.describeMessage(f.height+1, chain.StepPrecommit, chain.BlockID{}),
	})
}

// describeAbsence observes blockCount commits without the key, and returns the symbol for a precommit of a block at the
// height that the chain decides after each.
func (f *fixture) describeAbsence(blockCount int) (symbols string) {
	for range blockCount {
		symbols += f.observeCommits(".").describeNextHeight()[:1]
	}
	return symbols
}
