//go:build virtualtime

package virtual

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// workKinds holds the name of each unit of Work, and its cost in nanoseconds on one core of a 2.1 GHz Xeon. Lower a
// cost only if a profile of real processes shows it.
var workKinds = [WorkKindCount]workKind{
	SocketCall:          {"socket_call", 30_000},
	Packet:              {"packet", 2_000},
	SocketKilobyte:      {"socket_kilobyte", 700},
	FileKilobyte:        {"file_kilobyte", 3_000},
	HashedKilobyte:      {"hashed_kilobyte", 1_100},
	CodedKilobyte:       {"coded_kilobyte", 1_200},
	HashedTransaction:   {"hashed_transaction", 400},
	MerkleLeaf:          {"merkle_leaf", 450},
	CopiedKilobyte:      {"copied_kilobyte", 500},
	TableLookup:         {"table_lookup", 50},
	CheckedTransaction:  {"checked_transaction", 2_000},
	ExecutedTransaction: {"executed_transaction", 2_200},
	Signing:             {"signing", 25_000},
	SingleSignature:     {"single_signature", 60_000},
	SignatureBatch:      {"signature_batch", 280_000},
	HintedSignature:     {"hinted_signature", 8_500},
	UnhintedSignature:   {"unhinted_signature", 18_500},
	Handshake:           {"handshake", 600_000},
	MeshEvent:           {"mesh_event", 4_000},
	LaneEntry:           {"lane_entry", 2_000},
	PooledTransaction:   {"pooled_transaction", 600},
	AcceptedTransaction: {"accepted_transaction", 3_000},
}

type workKind struct {
	name       string
	serverCost time.Duration
}

func (w Work) String() string { return workKinds[w].name }

// Costs holds the CPU time of each unit of Work.
type Costs [WorkKindCount]time.Duration

// ServerCosts are those of workKinds.
var ServerCosts = func() (costs Costs) {
	for work, kind := range workKinds {
		if kind.name == "" {
			panic(fmt.Sprintf("work %d has no row in workKinds", work))
		}
		costs[work] = kind.serverCost
	}
	return costs
}()

// SmallCosts are fitted to the one-core machines of docs/performance.md, whose packets pass through a tunnel.
var SmallCosts = func() Costs {
	costs := ServerCosts.scaleBy(2)
	costs[Packet] = 70 * time.Microsecond
	return costs
}()

func (c Costs) scaleBy(factor float64) Costs {
	for work := range c {
		c[work] = time.Duration(factor * float64(c[work]))
	}
	return c
}

// ParseCosts applies a comma-separated list to costs, in order. An item is "none", "server", "small", "scale=FACTOR"
// or "WORK=DURATION".
func ParseCosts(costs Costs, text string) (_ Costs, err error) {
	for item := range strings.SplitSeq(text, ",") {
		name, value, _ := strings.Cut(item, "=")
		switch index := slices.IndexFunc(workKinds[:], func(kind workKind) bool { return kind.name == name }); {
		case item == "none":
			costs = Costs{}
		case item == "server":
			costs = ServerCosts
		case item == "small":
			costs = SmallCosts
		case name == "scale":
			var factor float64
			factor, err = strconv.ParseFloat(value, 64)
			costs = costs.scaleBy(factor)
		case index >= 0:
			costs[index], err = time.ParseDuration(value)
		default:
			names := make([]string, len(workKinds))
			for work, kind := range workKinds {
				names[work] = kind.name
			}
			err = fmt.Errorf("expected none, server, small, scale or one of %v", names)
		}
		if err == nil && slices.Min(costs[:]) < 0 {
			err = fmt.Errorf("%s makes a cost negative", value)
		}
		if err != nil {
			return costs, fmt.Errorf("CPU cost %q: %w", item, err)
		}
	}
	return costs, nil
}
