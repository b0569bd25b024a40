// Package conditions is the memory that a localnet's supervisor shares with its
// children: the faults in force, and each child's progress. Children consult it
// on every socket write and flush, so a fault reaches hundreds of processes at
// the same instant without waking any of them.
package conditions

import (
	"errors"
	"fmt"
	"math/bits"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// MaxLinkRules is the number of cuts and delays that can be in force at once.
const MaxLinkRules = 64

// Process is the shared state of one process.
type Process struct {
	// Written by the supervisor.

	// PoweredOff silences all of the process's connections.
	PoweredOff atomic.Bool
	// ClockOffset is added to the wall clock, in nanoseconds.
	ClockOffset atomic.Int64
	// FlushTime replaces the disk's flush time if it is positive, in nanoseconds.
	FlushTime atomic.Int64
	// BitsPerSecond caps each direction of the process's link if it is positive.
	BitsPerSecond atomic.Int64
	// FlushFails makes every flush fail and lose its data.
	FlushFails atomic.Bool
	// CloneIndex is the index of the process's running clone. Index 0 is never a clone, so it means none.
	CloneIndex atomic.Int32
	// DialsClones makes the process connect to a clone instead of its original.
	DialsClones atomic.Bool
	// EquivocationCount is the number of equivocate events in force for an outsider's node.
	EquivocationCount atomic.Int32
	// Misbehaviors is indexed like scenario.Behaviors.
	Misbehaviors [len(scenario.Behaviors)]Misbehavior
	// sideA and sideB have one bit for each link rule that has the process on that side.
	sideA, sideB atomic.Uint64

	// Written by the process.

	// Height is the last height that a node applied.
	Height atomic.Int64
	// SentBytes and WriteCount total what a node wrote to its peers' sockets, over all of its runs.
	SentBytes, WriteCount atomic.Int64
	// PeerCount is the number of a node's open connections to its peers.
	PeerCount atomic.Int64
	// Uplink queues what the process sends. Each of its peers adds to Downlink.
	Uplink, Downlink LinkQueue

	// Written by signers, in entry n-1 for validator n.

	// Prevote and Precommit are the highest PackRound values for which the key was handed that vote.
	Prevote, Precommit atomic.Int64

	// Written by nodes, in entry n-1 for validator n.

	// claimSequence is that of the latest custody claim. claimHeights has the first
	// height in force of the last few, indexed by sequence modulo its length.
	claimSequence atomic.Int64
	claimHeights  [16]atomic.Int64
}

// Misbehavior is the state of one behavior of one node.
type Misbehavior struct {
	// EventCount is the number of misbehave events in force. The node adds to ActionCount each time that it acts on one.
	EventCount, ActionCount atomic.Int64
}

// GetMisbehavior returns the entry of a valid behavior.
func (p *Process) GetMisbehavior(behavior scenario.Behavior) *Misbehavior {
	return &p.Misbehaviors[slices.Index(scenario.Behaviors[:], behavior)]
}

// RecordClaim notes that the validator's claim with the given sequence is in force from height on.
func (p *Process) RecordClaim(sequence uint64, height int64) {
	if int64(sequence) > p.claimSequence.Load() {
		p.claimHeights[sequence%uint64(len(p.claimHeights))].Store(height)
		StoreMaximum(&p.claimSequence, int64(sequence))
	}
}

// GetClaimInForce returns the sequence of the validator's claim at a recent height, or 0 before its first.
func (p *Process) GetClaimInForce(height int64) uint64 {
	sequence := uint64(p.claimSequence.Load())
	for sequence > 0 && p.claimHeights[sequence%uint64(len(p.claimHeights))].Load() > height {
		sequence--
	}
	return sequence
}

const roundBits = 24

// PackRound combines a height and a round into one ordered value.
func PackRound(height int64, round int32) int64 { return height<<roundBits | int64(round) }

// header holds one bit per link rule in each mask.
type header struct {
	active, cut, oneWay atomic.Uint64
	extraDelays         [MaxLinkRules]atomic.Int64
	recordedHeight      atomic.Int64
	decidedHeight       atomic.Int64
	releasedKeyCount    atomic.Int64
}

// Table is a mapping of the shared memory. It stays mapped until the process exits,
// because connections that outlive their owner may still read it.
type Table struct {
	file      *os.File
	header    *header
	processes []Process
	ruleMutex sync.Mutex
}

const (
	headerSize  = int(unsafe.Sizeof(header{}))
	processSize = int(unsafe.Sizeof(Process{}))
)

// Create allocates a table for processCount processes.
func Create(processCount int) (*Table, error) {
	descriptor, err := unix.MemfdCreate("haltsafe-conditions", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create shared memory: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "conditions")
	if err := file.Truncate(int64(headerSize + processCount*processSize)); err != nil {
		return nil, errors.Join(fmt.Errorf("size shared memory for %d processes: %w", processCount, err), file.Close())
	}
	return Open(file)
}

// NewPrivate returns a table that no other process shares. It has no File.
func NewPrivate(processCount int) *Table {
	return &Table{header: new(header), processes: make([]Process, processCount)}
}

// Open maps the table whose File the caller inherited.
func Open(file *os.File) (*Table, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, fmt.Errorf("open shared memory: %w", err)
	}
	size := int(info.Size())
	if size <= headerSize || (size-headerSize)%processSize != 0 {
		return nil, fmt.Errorf("shared memory has %d bytes, expected %d plus a multiple of %d", size, headerSize, processSize)
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes of shared memory: %w", size, err)
	}
	return &Table{
		file:      file,
		header:    (*header)(unsafe.Pointer(&memory[0])),
		processes: unsafe.Slice((*Process)(unsafe.Pointer(&memory[headerSize])), (size-headerSize)/processSize),
	}, nil
}

// File returns the descriptor that children inherit.
func (t *Table) File() *os.File { return t.file }

// GetProcess returns the shared state of the process with the given index.
func (t *Table) GetProcess(index int) *Process { return &t.processes[index] }

// RecordedHeight is the highest height whose block details some node has written to the history.
func (t *Table) RecordedHeight() *atomic.Int64 { return &t.header.recordedHeight }

// DecidedHeight is the highest height that any node has decided.
func (t *Table) DecidedHeight() *atomic.Int64 { return &t.header.decidedHeight }

// ReleasedKeyCount counts the times that a migration's source has given up a key.
func (t *Table) ReleasedKeyCount() *atomic.Int64 { return &t.header.releasedKeyCount }

// StoreMaximum sets target to value unless it is already higher.
func StoreMaximum(target *atomic.Int64, value int64) {
	for current := target.Load(); current < value && !target.CompareAndSwap(current, value); {
		current = target.Load()
	}
}

// LinkRule cuts or delays the traffic between two sets of process indexes.
type LinkRule struct {
	A, B []int
	Cut  bool
	// ExtraDelay is added to each affected direction.
	ExtraDelay time.Duration
	// OneWay restricts the rule to traffic from A to B.
	OneWay bool
}

// AddLinkRule puts rule in force atomically, and returns the function that removes it.
func (t *Table) AddLinkRule(rule LinkRule) (remove func(), err error) {
	t.ruleMutex.Lock()
	defer t.ruleMutex.Unlock()
	slot := bits.TrailingZeros64(^t.header.active.Load())
	if slot == MaxLinkRules {
		return nil, fmt.Errorf("%d cuts and delays are already in force, which is the limit", MaxLinkRules)
	}
	mask := uint64(1) << slot
	for index := range t.processes {
		t.processes[index].sideA.And(^mask)
		t.processes[index].sideB.And(^mask)
	}
	for _, index := range rule.A {
		t.processes[index].sideA.Or(mask)
	}
	for _, index := range rule.B {
		t.processes[index].sideB.Or(mask)
	}
	setBits(&t.header.cut, mask, rule.Cut)
	setBits(&t.header.oneWay, mask, rule.OneWay)
	t.header.extraDelays[slot].Store(int64(rule.ExtraDelay))
	t.header.active.Or(mask)
	return sync.OnceFunc(func() { t.header.active.And(^mask) }), nil
}

func setBits(word *atomic.Uint64, mask uint64, value bool) {
	if value {
		word.Or(mask)
	} else {
		word.And(^mask)
	}
}

// GetLinkState returns whether traffic from one process to another is dropped, and its extra delay.
func (t *Table) GetLinkState(from, to int) (isCut bool, extraDelay time.Duration) {
	sender, receiver := &t.processes[from], &t.processes[to]
	rules := t.header.active.Load()
	if rules != 0 {
		forward := sender.sideA.Load() & receiver.sideB.Load()
		backward := sender.sideB.Load() & receiver.sideA.Load() &^ t.header.oneWay.Load()
		rules &= forward | backward
	}
	isCut = rules&t.header.cut.Load() != 0 || sender.PoweredOff.Load() || receiver.PoweredOff.Load()
	for ; rules != 0; rules &= rules - 1 {
		extraDelay += time.Duration(t.header.extraDelays[bits.TrailingZeros64(rules)].Load())
	}
	return isCut, extraDelay
}
