package load

import (
	"math"
	"math/rand/v2"
	"sort"
	"time"
)

const defaultSize = 200

// Sampler draws from the distributions of a Traffic.
type Sampler struct {
	traffic *Traffic
	random  *rand.Rand
	// zipfWeights and sizeWeights are cumulative.
	zipfWeights, sizeWeights []float64
}

// NewSampler returns a sampler whose draws depend only on seed.
func NewSampler(traffic *Traffic, seed int64) *Sampler {
	return &Sampler{
		traffic: traffic,
		random:  rand.New(rand.NewPCG(uint64(seed), 0)),
		zipfWeights: accumulateWeights(traffic.Accounts, func(rank int) float64 {
			return math.Pow(float64(rank+1), -traffic.Zipf)
		}),
		sizeWeights: accumulateWeights(len(traffic.Bytes), func(index int) float64 { return traffic.Bytes[index][1] }),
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

// GetRate returns the transactions per second at offset from time 0.
func (s *Sampler) GetRate(offset time.Duration) float64 {
	rate := s.traffic.PerSecond
	for _, burst := range s.traffic.Bursts {
		if offset >= burst.At.Duration() && offset < (burst.At+burst.For).Duration() {
			rate = burst.PerSecond
		}
	}
	return rate
}

func (s *Sampler) drawWeighted(weights []float64) int {
	return sort.SearchFloat64s(weights, s.random.Float64()*weights[len(weights)-1])
}

// DrawAccount returns the index of an account.
func (s *Sampler) DrawAccount() int {
	if hot := s.traffic.Hot; hot.Accounts > 0 && s.random.Float64() < hot.Share {
		return s.random.IntN(hot.Accounts)
	}
	return s.drawWeighted(s.zipfWeights)
}

// DrawSize returns the size of a transaction in bytes.
func (s *Sampler) DrawSize() int {
	if len(s.sizeWeights) == 0 {
		return defaultSize
	}
	return int(s.traffic.Bytes[s.drawWeighted(s.sizeWeights)][0])
}
