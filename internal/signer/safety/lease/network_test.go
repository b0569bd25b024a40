package lease_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// The key's share of the power, in percent: one that the chain can do without, and one that it needs.
const (
	smallPower = 10
	largePower = 40
)

var (
	testKey = signertest.NewKey("stock", true)
	// polkaBlock is the only block that an honest node precommits.
	polkaBlock = chaintest.NewBlockID("X")
	otherBlock = chaintest.NewBlockID("Y")
)

// network is a stock chain with any number of copies of one key's signer, which run the production replica. It fails
// the test on two messages for one slot.
type network struct {
	*signertest.World
	t     *testing.T
	power int64
	// height is that of the latest block. commits has the canonical commits of the heights below it.
	height  int64
	commits []lease.Commit
	signed  map[chain.Position][]chain.Message
	// clockOffset is how far the nodes' clocks are ahead of the signers'.
	clockOffset time.Duration
	claimFloor  lease.ClaimFloor
	// totalPower is zero if the validators are unknown.
	totalPower int64
	// nodeID is that of the node that sends the next requests.
	nodeID uint64
	// reachesPeerPort is that of the next requests.
	reachesPeerPort bool
	// isHalted is that of the next observations.
	isHalted bool
	// connections has those of the latest requests to each process, which can still get a reply.
	connections map[*signertest.Process][]replication.ConnectionID
}

func newNetwork(t *testing.T, power int64) *network {
	n := &network{World: signertest.NewWorld(t), t: t, power: power, signed: map[chain.Position][]chain.Message{}}
	n.totalPower = 100
	n.Signatures = map[chain.Message][]chain.Signature{}
	n.connections = map[*signertest.Process][]replication.ConnectionID{}
	n.CheckSignature = func(message chain.Message) {
		for _, earlier := range n.signed[message.Position] {
			require.Equal(t, earlier, message, "double signature at %v", message.Position)
		}
		if !slices.Contains(n.signed[message.Position], message) {
			n.signed[message.Position] = append(n.signed[message.Position], message)
		}
	}
	return n
}

// startGenerated returns a cluster whose new key has signed blockCount blocks.
func (n *network) startGenerated(blockCount int) *signertest.Cluster {
	cluster := n.NewCluster("main", 3, false, testKey)
	cluster.Initialize(protocol.Initialize{Generated: true})
	require.Zero(n.t, n.followChain(blockCount, cluster))
	return cluster
}

func (n *network) startImported(name string) *signertest.Cluster {
	cluster := n.NewCluster(name, 3, false, testKey)
	cluster.Initialize(protocol.Initialize{})
	return cluster
}

type disk = [][]byte

func copyDisks(cluster *signertest.Cluster) (disks []disk) {
	for _, replica := range cluster.Replicas {
		disks = append(disks, replica.Disk)
	}
	return disks
}

// startCopy runs disks on machines that look like the original's, and that do not reach them.
func (n *network) startCopy(original *signertest.Cluster, disks []disk, restoreSign string) *signertest.Cluster {
	copied := new(*original)
	copied.Replicas = slices.Clone(original.Replicas)
	for index := range disks {
		copied.Replicas[index] = copied.Start(index, "home", disks[index], restoreSign)
	}
	n.Advance(time.Second)
	return copied
}

func (n *network) stopCluster(cluster *signertest.Cluster) {
	for _, process := range n.Processes {
		if process.Cluster == cluster {
			process.Stop()
		}
	}
}

// restartCluster stops every replica before it starts any from disks.
func (n *network) restartCluster(cluster *signertest.Cluster, disks []disk, restoreSign string) *signertest.Cluster {
	n.stopCluster(cluster)
	return n.startCopy(cluster, disks, restoreSign)
}

// commitBlock adds a block, which holds the key's precommit with timestamp for the one before, unless that is zero.
func (n *network) commitBlock(timestamp int64) {
	if n.height > 0 {
		precommit := lease.Precommit{IsPresent: timestamp != 0, Timestamp: timestamp}
		precommit.IsNil = precommit.IsPresent &&
			slices.ContainsFunc(n.listPrecommits(n.height), func(vote chain.Message) bool { return vote.Block.IsNil() })
		for _, vote := range n.listPrecommits(n.height) {
			if signatures := n.Signatures[vote]; lease.IsNonceClaimTimestamp(timestamp) && vote.Block.Time == timestamp {
				signature := signatures[int(n.height/2)%len(signatures)]
				precommit.Claim = &lease.SignedClaim{SignBytes: vote.SignBytes(testKey.ChainID), Signature: signature}
			}
		}
		precommits := map[chain.PublicKey]lease.Precommit{testKey.PublicKey: precommit}
		if n.power == 0 {
			precommits = nil
		}
		n.commits = append(n.commits, lease.Commit{Height: n.height, NextBlockTime: int64(n.Now), Precommits: precommits})
	}
	n.height++
}

func (n *network) listPrecommits(height int64) []chain.Message {
	return n.signed[chain.Position{Height: height, Step: chain.StepPrecommit}]
}

// commitSigned adds a block with the key's last precommit, if any.
func (n *network) commitSigned() {
	var timestamp int64
	for _, precommit := range n.listPrecommits(n.height) {
		timestamp = precommit.Block.Time
	}
	n.commitBlock(timestamp)
}

// showChain is an RPC of process whose latest block is at height.
func (n *network) showChain(process *signertest.Process, height int64) {
	for _, running := range n.Processes {
		running.SetWatchedKeys(map[protocol.KeyID]bool{testKey.ID(): true})
		running.SetClaimFloors(map[protocol.KeyID]lease.ClaimFloor{testKey.ID(): n.claimFloor})
	}
	process.ObserveChain(n.Now, testKey.ChainID, &lease.Observation{
		Height: height, HasBlocks: height > 0, Commits: n.commits[max(0, height-1-lease.WindowSize):max(0, height-1)],
		Powers: map[chain.PublicKey]int64{testKey.PublicKey: n.power}, TotalPower: n.totalPower, Time: int64(n.Now),
		IsHalted: n.isHalted,
	})
	process.Step()
}

// sendVote returns the outcome, which is updated with each reply.
func (n *network) sendVote(
	process *signertest.Process,
	position chain.Position,
	block chain.BlockID,
) *protocol.Outcome {
	outcome := new(protocol.Outcome)
	connection := process.Open(func(frame *protocol.ReplicaFrame) {
		if frame.Vote != nil {
			*outcome = frame.Vote.Outcome
		}
	})
	block.Time = int64(n.Now + n.clockOffset)
	request := protocol.VoteRequest{ID: 1}
	request.StockNode, request.ReachesPeerPort = n.nodeID, n.reachesPeerPort
	request.Message = chain.Message{Position: position, Block: block}
	if position.Step == chain.StepProposal {
		request.POLRound = -1
	}
	// As in package privval, the frame is not encoded, which would drop ReachesPeerPort.
	if !process.IsStopped {
		process.HandleNodeFrame(n.Now, connection, &protocol.NodeFrame{
			Key:      testKey.ID(),
			Control:  &protocol.NodeControl{Hello: &protocol.Hello{}},
			Requests: []protocol.VoteRequest{request},
		})
		process.Step()
	}
	n.connections[process] = append(n.connections[process], connection)
	if open := n.connections[process]; len(open) > 2 {
		process.CloseConnection(open[0])
		n.connections[process] = open[1:]
	}
	return outcome
}

// voteAt is a node of process that has reached height. It returns the outcomes of its prevote and its precommit.
func (n *network) voteAt(
	process *signertest.Process,
	height int64,
	block chain.BlockID,
) (outcomes [2]protocol.Outcome) {
	n.showChain(process, height-1)
	for index, step := range []chain.Step{chain.StepPrevote, chain.StepPrecommit} {
		outcome := n.sendVote(process, chain.Position{Height: height, Step: step}, block)
		n.Settle()
		outcomes[index] = *outcome
	}
	return outcomes
}

var (
	bothSigned  = [2]protocol.Outcome{protocol.OutcomeSigned, protocol.OutcomeSigned}
	bothHeld    = [2]protocol.Outcome{protocol.OutcomeFenced, protocol.OutcomeFenced}
	bothRefused = [2]protocol.Outcome{protocol.OutcomeRefused, protocol.OutcomeRefused}
)

// followChain commits blockCount blocks, for which the first replica of each cluster votes. It returns the number
// of them at which the first cluster missed a vote.
func (n *network) followChain(blockCount int, clusters ...*signertest.Cluster) (missedCount int) {
	for range blockCount {
		for index, cluster := range clusters {
			if n.voteAt(cluster.Replicas[0], n.height+1, polkaBlock) != bothSigned && index == 0 {
				missedCount++
			}
		}
		n.commitSigned()
		n.Advance(100 * time.Millisecond)
	}
	return missedCount
}

func (n *network) getStatus(cluster *signertest.Cluster) *protocol.KeyStatus {
	return cluster.Replicas[0].GetKeyStatus(n.Now, testKey.ID())
}

func newResumeCommand(halt *lease.Halt) protocol.Command {
	return protocol.Command{Key: testKey.ID(), StockCommand: protocol.StockCommand{Resume: &lease.Resume{Halt: halt}}}
}

// resumeKey returns the answer of the first replica, after every node has shown its votes.
func (n *network) resumeKey(cluster *signertest.Cluster, halt *lease.Halt) error {
	if halt != nil {
		halt.CoversEveryNode = true
	}
	defer n.Settle()
	return cluster.Replicas[0].RunCommand(newResumeCommand(halt))
}

// deliverFirstFrame delivers the oldest frame between the ends of link.
func (n *network) deliverFirstFrame(link signertest.Envelope) {
	n.Deliver(slices.IndexFunc(n.InFlight, func(first signertest.Envelope) bool {
		return first.From == link.From && first.To == link.To
	}))
}

// migrateKey does what the administrator's command does, and returns the lease that it passed on.
func (n *network) migrateKey(source, target *signertest.Cluster, token uint64) *lease.Transfer {
	retire := protocol.Command{Key: testKey.ID(), Retire: &protocol.Retire{}}
	retire.LeaseReleaseToken = token
	var history protocol.ProtectionState
	var leaseReleases []*lease.LeaseRelease
	for _, replica := range source.Replicas {
		require.NoError(n.t, replica.RunCommand(retire))
		status := replica.GetKeyStatus(n.Now, testKey.ID())
		history = history.Merge(status.ProtectionState)
		leaseReleases = append(leaseReleases, status.Lease.GetLeaseRelease())
	}
	members := protocol.ListMembers(target.GetStatuses(testKey), nil)
	initialize := protocol.Command{
		Key:        testKey.ID(),
		Initialize: &protocol.Initialize{Members: members, History: &history},
	}
	initialize.Transfer = lease.CombineLeaseReleases(token, leaseReleases)
	for _, replica := range target.Replicas {
		require.NoError(n.t, replica.RunCommand(initialize))
	}
	n.Settle()
	return initialize.Transfer
}
