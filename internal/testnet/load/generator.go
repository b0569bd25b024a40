package load

import (
	"math"
	"math/rand/v2"
	"sort"
	"time"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
)

const (
	// tickInterval is the resolution of arrival times.
	tickInterval      = 10 * time.Millisecond
	defaultSize       = 200
	maxAmount         = 1000
	maxFee            = 10
	maxDuplicateDelay = 30 * time.Second
)

var (
	defects     = [...]Defect{DefectBadSignature, DefectOverdraft, DefectTruncated, DefectWrongChain}
	memoPadding = make([]byte, transaction.MaxMemoSize)
)

// arrival is a signed transaction with its description.
type arrival struct {
	Transfer
	encoded []byte
}

// generator turns the seed into arrivals. It has no clock and does not depend
// on the chain, so the load is an open loop.
type generator struct {
	config      *Config
	domain      transaction.Domain
	wrongDomain transaction.Domain
	random      *rand.Rand
	// zipfWeights and sizeWeights are cumulative.
	zipfWeights []float64
	sizeWeights []float64
	nextNonces  []uint64

	tick int64
	// The credits carry fractions of an arrival over to the next tick.
	validCredit, invalidCredit, duplicateCredit float64
	invalidCount                                int
	duplicatesByTick                            map[int64][]arrival
}

func newGenerator(config *Config) *generator {
	traffic := &config.Traffic
	return &generator{
		config:           config,
		domain:           transaction.NewDomain(config.ChainID),
		wrongDomain:      transaction.NewDomain(config.ChainID + "-other"),
		random:           rand.New(rand.NewPCG(uint64(config.Seed), 0)),
		zipfWeights:      accumulateWeights(traffic.Accounts, func(rank int) float64 { return math.Pow(float64(rank+1), -traffic.Zipf) }),
		sizeWeights:      accumulateWeights(len(traffic.Bytes), func(index int) float64 { return traffic.Bytes[index][1] }),
		nextNonces:       make([]uint64, traffic.Accounts),
		duplicatesByTick: map[int64][]arrival{},
	}
}

func accumulateWeights(count int, getWeight func(int) float64) []float64 {
	weights, total := make([]float64, count), 0.0
	for index := range weights {
		total += getWeight(index)
		weights[index] = total
	}
	return weights
}

// getNextOffset returns the time of the next tick, from time 0.
func (generator *generator) getNextOffset() time.Duration {
	return time.Duration(generator.tick) * tickInterval
}

func (generator *generator) getRate(offset time.Duration) float64 {
	rate := generator.config.Traffic.PerSecond
	for _, burst := range generator.config.Traffic.Bursts {
		if offset >= burst.At.Duration() && offset < (burst.At+burst.For).Duration() {
			rate = burst.PerSecond
		}
	}
	return rate
}

// generateTick returns the new transactions of the next tick, and the earlier
// ones that are due again. Arrival times are the scheduled ones, so a late
// generator shows as latency.
func (generator *generator) generateTick(start time.Time) (arrivals, duplicates []arrival) {
	traffic, offset := &generator.config.Traffic, generator.getNextOffset()
	expectedCount := generator.getRate(offset) * tickInterval.Seconds()
	arrivalNs := start.Add(offset).UnixNano()
	for generator.validCredit += expectedCount; generator.validCredit >= 1; generator.validCredit-- {
		created := generator.createTransfer(arrivalNs, "")
		arrivals = append(arrivals, created)
		for generator.duplicateCredit += traffic.Duplicate; generator.duplicateCredit >= 1; generator.duplicateCredit-- {
			dueTick := generator.tick + generator.random.Int64N(int64(maxDuplicateDelay/tickInterval)+1)
			generator.duplicatesByTick[dueTick] = append(generator.duplicatesByTick[dueTick], created)
		}
	}
	for generator.invalidCredit += expectedCount * traffic.Invalid; generator.invalidCredit >= 1; generator.invalidCredit-- {
		arrivals = append(arrivals, generator.createTransfer(arrivalNs, defects[generator.invalidCount%len(defects)]))
		generator.invalidCount++
	}
	duplicates = generator.duplicatesByTick[generator.tick]
	delete(generator.duplicatesByTick, generator.tick)
	generator.tick++
	return arrivals, duplicates
}

func (generator *generator) drawWeighted(weights []float64) int {
	return sort.SearchFloat64s(weights, generator.random.Float64()*weights[len(weights)-1])
}

func (generator *generator) drawAccount() int {
	if hot := generator.config.Traffic.Hot; hot.Accounts > 0 && generator.random.Float64() < hot.Share {
		return generator.random.IntN(hot.Accounts)
	}
	return generator.drawWeighted(generator.zipfWeights)
}

func (generator *generator) drawMemo() []byte {
	size := defaultSize
	if len(generator.sizeWeights) > 0 {
		size = int(generator.config.Traffic.Bytes[generator.drawWeighted(generator.sizeWeights)][0])
	}
	return memoPadding[:min(max(0, size-transaction.TransferSize), len(memoPadding))]
}

// createTransfer draws a transfer. An invalid one carries the sender's next
// nonce without using it up, so its defect is its only fault.
func (generator *generator) createTransfer(arrivalNs int64, defect Defect) (created arrival) {
	created.Transfer = Transfer{
		ArrivalNs: arrivalNs, Sender: generator.drawAccount(), Recipient: generator.drawAccount(), Defect: defect,
		Amount: 1 + generator.random.Uint64N(maxAmount), Fee: 1 + generator.random.Uint64N(maxFee),
	}
	memo, truncatedShare := generator.drawMemo(), generator.random.Float64()
	created.Nonce = generator.nextNonces[created.Sender]
	domain := generator.domain
	switch defect {
	case "":
		generator.nextNonces[created.Sender]++
	case DefectOverdraft:
		created.Amount += app.MaxSupply / 2
	case DefectWrongChain:
		domain = generator.wrongDomain
	}
	accounts := generator.config.Accounts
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
