package load

import (
	"math/rand/v2"
	"time"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
)

const (
	// tickInterval is the resolution of arrival times.
	tickInterval      = 10 * time.Millisecond
	maxAmount         = 1000
	maxFee            = 10
	maxDuplicateDelay = 30 * time.Second
)

var defects = [...]Defect{DefectBadSignature, DefectOverdraft, DefectTruncated, DefectWrongChain}

// arrival is a signed transaction with its description.
type arrival struct {
	Transfer
	encoded []byte
}

// generator turns the seed into arrivals. It has no clock and does not depend
// on the chain, so the load is an open loop.
type generator struct {
	*Sampler
	config      *Config
	domain      transaction.Domain
	wrongDomain transaction.Domain
	nextNonces  []uint64
	// memoSource makes memos incompressible, so that a transaction's size is its cost on a link.
	memoSource *rand.ChaCha8

	tick int64
	// The credits carry fractions of an arrival over to the next tick.
	validCredit, invalidCredit, duplicateCredit float64
	invalidCount                                int
	duplicatesByTick                            map[int64][]arrival
}

func newGenerator(config *Config) *generator {
	traffic := &config.Traffic
	return &generator{
		Sampler:          NewSampler(traffic, config.Seed),
		config:           config,
		domain:           transaction.NewDomain(config.ChainID),
		wrongDomain:      transaction.NewDomain(config.ChainID + "-other"),
		nextNonces:       make([]uint64, traffic.Accounts),
		memoSource:       rand.NewChaCha8([32]byte{}),
		duplicatesByTick: map[int64][]arrival{},
	}
}

// getNextOffset returns the time of the next tick, from time 0.
func (g *generator) getNextOffset() time.Duration {
	return time.Duration(g.tick) * tickInterval
}

// generateTick returns the new transactions of the next tick, and the earlier
// ones that are due again. Arrival times are the scheduled ones, so a late
// generator shows as latency.
func (g *generator) generateTick(start time.Time) (arrivals, duplicates []arrival) {
	traffic, offset := &g.config.Traffic, g.getNextOffset()
	expectedCount := g.GetRate(offset) * tickInterval.Seconds()
	arrivalNs := start.Add(offset).UnixNano()
	for g.validCredit += expectedCount; g.validCredit >= 1; g.validCredit-- {
		created := g.createTransfer(arrivalNs, "")
		arrivals = append(arrivals, created)
		for g.duplicateCredit += traffic.Duplicate; g.duplicateCredit >= 1; g.duplicateCredit-- {
			dueTick := g.tick + g.random.Int64N(int64(maxDuplicateDelay/tickInterval)+1)
			g.duplicatesByTick[dueTick] = append(g.duplicatesByTick[dueTick], created)
		}
	}
	for g.invalidCredit += expectedCount * traffic.Invalid; g.invalidCredit >= 1; g.invalidCredit-- {
		arrivals = append(arrivals, g.createTransfer(arrivalNs, defects[g.invalidCount%len(defects)]))
		g.invalidCount++
	}
	duplicates = g.duplicatesByTick[g.tick]
	delete(g.duplicatesByTick, g.tick)
	g.tick++
	return arrivals, duplicates
}

func (g *generator) drawMemo() []byte {
	memo := make([]byte, min(max(0, g.DrawSize()-transaction.TransferSize), transaction.MaxMemoSize))
	_, _ = g.memoSource.Read(memo) // It never fails.
	return memo
}

// createTransfer draws a transfer. An invalid one carries the sender's next
// nonce without using it up, so its defect is its only fault.
func (g *generator) createTransfer(arrivalNs int64, defect Defect) (created arrival) {
	created.Transfer = Transfer{
		ArrivalNs: arrivalNs, Sender: g.DrawAccount(), Recipient: g.DrawAccount(), Defect: defect,
		Amount: 1 + g.random.Uint64N(maxAmount), Fee: 1 + g.random.Uint64N(maxFee),
	}
	memo, truncatedShare := g.drawMemo(), g.random.Float64()
	created.Nonce = g.nextNonces[created.Sender]
	domain := g.domain
	switch defect {
	case "":
		g.nextNonces[created.Sender]++
	case DefectOverdraft:
		created.Amount += app.MaxSupply / 2
	case DefectWrongChain:
		domain = g.wrongDomain
	}
	accounts := g.config.Accounts
	unsigned := transaction.Transaction{
		Kind: transaction.KindTransfer, Nonce: created.Nonce, Fee: created.Fee,
		Target: accounts.addresses[created.Recipient], Amount: created.Amount, Memo: memo,
	}
	created.encoded = unsigned.Sign(domain, accounts.privateKeys[created.Sender][:])
	switch defect {
	case DefectBadSignature:
		// The lowest bit of the scalar: the signature stays well-formed, so only the curve equation exposes it.
		created.encoded[len(created.encoded)-32] ^= 1
	case DefectTruncated:
		created.encoded = created.encoded[:1+int(truncatedShare*float64(len(created.encoded)-1))]
	}
	created.ID = computeTransactionID(created.encoded)
	return created
}
