package load

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
)

const (
	resubmitTimeout = 5 * time.Second
	// retryDelay doubles with each further refusal in a row, up to resubmitTimeout.
	retryDelay = 250 * time.Millisecond
	// retryBatchSize is the number of transfers with which a refused sender tries again. It doubles with each success.
	retryBatchSize = 32
	// maxRequestsPerNode is the number of connections that an rpcclient.Client keeps open.
	maxRequestsPerNode = 8
	// maxRequestBytes keeps a request's base64 below a node's default body limit.
	maxRequestBytes = 512 << 10
)

// submission is a transaction on its way to a node.
type submission struct {
	encoded []byte
	// The other fields are set for a valid transfer, which is retried until it commits.
	sender      *sender
	submittedAt time.Time
	isCommitted bool
}

// sender is an account with uncommitted transfers.
type sender struct {
	account int
	// pending is in nonce order. Its first sentCount transfers have gone to the sender's node.
	pending   []*submission
	sentCount int
	// request is the sender's one request in flight to that node, which keeps its transfers in order.
	request   *request
	batchSize int
	// retryTime is set while the sender waits after refusalCount refusals in a row. It then moves, if mustMove is set.
	retryTime    time.Time
	refusalCount int
	mustMove     bool
}

// endpointQueue holds what is to be sent to one node.
type endpointQueue struct {
	// senders may hold one more than once, and some that have nothing to send here any more.
	senders []*sender
	// extras are the invalid transactions and the duplicates, which are sent once.
	extras       []*submission
	requestCount int
	isDown       bool
}

// request is one broadcast_tx_batch call with its outcome.
type request struct {
	endpoint    int
	submissions []*submission
	byteCount   int
	codes       []uint32
	err         error
	sendTime    time.Time
	latency     time.Duration
}

func (r *request) isFull() bool {
	return r.byteCount >= maxRequestBytes || len(r.submissions) == rpcclient.MaxBatchTransactions
}

// addSubmissions takes candidates until the request is full, and returns how many it took.
func (r *request) addSubmissions(candidates []*submission) (count int) {
	for ; count < len(candidates) && !r.isFull(); count++ {
		if next := candidates[count]; !next.isCommitted {
			r.submissions = append(r.submissions, next)
			r.byteCount += len(next.encoded)
		}
	}
	return count
}

// dispatcher decides what goes to which node and when. It has no clock or I/O.
type dispatcher struct {
	random *rand.Rand
	queues []endpointQueue
	// accountEndpoints holds the node that each account submits to.
	accountEndpoints []int32
	senders          map[int]*sender
	pending          map[TransactionID]*submission
	counts           Counts
	acceptances      []Acceptance
}

func newDispatcher(seed int64, accountCount, endpointCount int) *dispatcher {
	d := &dispatcher{
		random:           rand.New(rand.NewPCG(uint64(seed), 1)),
		queues:           make([]endpointQueue, endpointCount),
		accountEndpoints: make([]int32, accountCount),
		senders:          map[int]*sender{},
		pending:          map[TransactionID]*submission{},
	}
	for account := range d.accountEndpoints {
		d.accountEndpoints[account] = int32(d.random.IntN(endpointCount))
	}
	return d
}

// selectOtherEndpoint returns a random running node other than current, or current if there is none.
func (d *dispatcher) selectOtherEndpoint(current int32) int32 {
	isCandidate := func(index int32) bool { return index != current && !d.queues[index].isDown }
	count := int32(len(d.queues))
	// Random probes first: a scan alone would favor the node after a range of failed ones.
	for range 8 {
		if index := d.random.Int32N(count); isCandidate(index) {
			return index
		}
	}
	for index := range count {
		if isCandidate(index) {
			return index
		}
	}
	return current
}

func (d *dispatcher) enqueueSender(active *sender) {
	if queue := &d.queues[d.accountEndpoints[active.account]]; !queue.isDown {
		queue.senders = append(queue.senders, active)
	}
}

func (d *dispatcher) enqueueExtra(endpoint int32, encoded []byte) {
	if queue := &d.queues[endpoint]; !queue.isDown {
		queue.extras = append(queue.extras, &submission{encoded: encoded})
	}
}

func (d *dispatcher) addArrival(now time.Time, added arrival) {
	active, endpoint := d.senders[added.Sender], &d.accountEndpoints[added.Sender]
	if active == nil && d.queues[*endpoint].isDown {
		*endpoint = d.selectOtherEndpoint(*endpoint)
	}
	if added.Defect != "" {
		d.enqueueExtra(*endpoint, added.encoded)
		return
	}
	if active == nil {
		active = &sender{account: added.Sender, batchSize: rpcclient.MaxBatchTransactions}
		d.senders[added.Sender] = active
	}
	created := &submission{encoded: added.encoded, sender: active, submittedAt: now}
	active.pending = append(active.pending, created)
	d.pending[added.ID] = created
	d.enqueueSender(active)
}

func (d *dispatcher) addDuplicate(original arrival) {
	d.counts.Duplicates++
	d.enqueueExtra(d.selectOtherEndpoint(d.accountEndpoints[original.Sender]), original.encoded)
}

// markCommitted ends the retries of a transfer.
func (d *dispatcher) markCommitted(id TransactionID) {
	committed := d.pending[id]
	if committed == nil {
		return
	}
	delete(d.pending, id)
	committed.isCommitted = true
	owner := committed.sender
	for len(owner.pending) > 0 && owner.pending[0].isCommitted {
		owner.pending = owner.pending[1:]
		owner.sentCount = max(owner.sentCount-1, 0)
	}
	if len(owner.pending) == 0 {
		delete(d.senders, owner.account)
	}
}

// resubmitOverdue moves each sender whose node is down, or whose oldest transfer
// is overdue, to another node. It also resumes those whose retry is due.
func (d *dispatcher) resubmitOverdue(now time.Time) {
	for account, active := range d.senders {
		if d.queues[d.accountEndpoints[account]].isDown || now.Sub(active.pending[0].submittedAt) >= resubmitTimeout {
			d.moveSender(now, active)
		} else if !active.retryTime.IsZero() && !now.Before(active.retryTime) {
			d.resumeSender(now, active)
		}
	}
}

func (d *dispatcher) resumeSender(now time.Time, active *sender) {
	if active.mustMove {
		d.moveSender(now, active)
		return
	}
	active.retryTime = time.Time{}
	d.enqueueSender(active)
}

func (d *dispatcher) moveSender(now time.Time, active *sender) {
	endpoint := d.selectOtherEndpoint(d.accountEndpoints[active.account])
	d.accountEndpoints[active.account] = endpoint
	if d.queues[endpoint].isDown {
		active.pending[0].submittedAt = time.Time{} // overdue as soon as any node is back
		return
	}
	for _, overdue := range active.pending {
		overdue.submittedAt = now
	}
	d.counts.Resubmitted += active.sentCount
	active.sentCount = 0
	active.request = nil
	active.mustMove = false
	active.retryTime = time.Time{}
	d.enqueueSender(active)
}

// takeRequest returns all that can be sent to a node now, or nil.
func (d *dispatcher) takeRequest(endpoint int) *request {
	queue := &d.queues[endpoint]
	if queue.requestCount == maxRequestsPerNode || len(queue.senders)+len(queue.extras) == 0 {
		return nil
	}
	taken := &request{endpoint: endpoint}
	queue.extras = queue.extras[taken.addSubmissions(queue.extras):]
	for len(queue.senders) > 0 && !taken.isFull() {
		next := queue.senders[0]
		queue.senders = queue.senders[1:]
		if int(d.accountEndpoints[next.account]) != endpoint || next.request != nil || !next.retryTime.IsZero() {
			continue
		}
		unsent, previousCount := next.pending[next.sentCount:], len(taken.submissions)
		for len(unsent) > 0 && unsent[0].isCommitted {
			unsent = unsent[1:]
			next.sentCount++
		}
		next.sentCount += taken.addSubmissions(unsent[:min(len(unsent), next.batchSize)])
		if len(taken.submissions) > previousCount {
			next.request = taken
		}
	}
	if len(taken.submissions) == 0 {
		return nil
	}
	queue.requestCount++
	return taken
}

// handleResponse lets each sender of the request continue. After a failed request the node counts as down until markUp.
func (d *dispatcher) handleResponse(now time.Time, finished *request) {
	queue := &d.queues[finished.endpoint]
	queue.requestCount--
	d.countOutcomes(finished)
	if finished.err != nil {
		*queue = endpointQueue{requestCount: queue.requestCount, isDown: true}
		d.resubmitOverdue(now)
		return
	}
	for index, code := range finished.codes {
		if finished.submissions[index].sender != nil && isRefusal(code) {
			d.handleRefusal(now, finished, index)
		}
	}
	for _, answered := range finished.submissions {
		if owner := answered.sender; owner != nil && owner.request == finished {
			owner.request = nil
			owner.refusalCount = 0
			owner.batchSize = min(2*owner.batchSize, rpcclient.MaxBatchTransactions)
			d.enqueueSender(owner)
		}
	}
}

// isRefusal is false for a used nonce, which means that the transfer is committed, though its block is not read yet.
func isRefusal(code uint32) bool {
	return code != transaction.CodeOK && code != transaction.CodeNonceUsed
}

// countOutcomes counts the valid transfers of a request as accepted, refused or unanswered.
func (d *dispatcher) countOutcomes(finished *request) {
	_, isRPCError := errors.AsType[*rpctypes.RPCError](finished.err)
	acceptance := Acceptance{SentNs: finished.sendTime.UnixNano(), Latency: finished.latency}
	for index, submitted := range finished.submissions {
		switch {
		case submitted.sender == nil:
		case finished.err != nil && !isRPCError:
			d.counts.Unanswered++
		case isRPCError || isRefusal(finished.codes[index]):
			d.counts.Refused++
		case finished.codes[index] == transaction.CodeOK:
			acceptance.TransferCount++
		}
	}
	if acceptance.TransferCount > 0 {
		d.acceptances = append(d.acceptances, acceptance)
	}
}

// handleRefusal makes a sender repeat its first refused transfer: through another node if its own is unavailable.
func (d *dispatcher) handleRefusal(now time.Time, finished *request, index int) {
	refused := finished.submissions[index]
	owner := refused.sender
	if refused.isCommitted || owner.request != finished {
		return
	}
	owner.request = nil
	owner.sentCount = slices.Index(owner.pending, refused)
	owner.batchSize = retryBatchSize
	owner.mustMove = finished.codes[index] == rpcclient.CodeUnavailable
	owner.retryTime = now.Add(min(retryDelay<<min(owner.refusalCount, 8), resubmitTimeout))
	owner.refusalCount++
	if owner.mustMove && owner.refusalCount == 1 {
		d.moveSender(now, owner)
	}
}

func (d *dispatcher) markUp(endpoint int) { d.queues[endpoint].isDown = false }
