package load

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
)

const (
	resubmitTimeout = 5 * time.Second
	retryDelay      = 250 * time.Millisecond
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

// sender is an account with uncommitted transfers, in nonce order.
type sender struct {
	account int
	pending []*submission
}

// endpointQueue holds what is to be sent to one node. One request is in
// flight at a time, which keeps each sender's transfers in order.
type endpointQueue struct {
	queued     []*submission
	nextSendAt time.Time
	isBusy     bool
	isDown     bool
}

// request is one broadcast_tx_batch call with its outcome.
type request struct {
	endpoint    int
	submissions []*submission
	codes       []uint32
	err         error
}

// dispatcher decides what goes to which node and when. It has no clock or I/O.
type dispatcher struct {
	random *rand.Rand
	queues []endpointQueue
	// sendInterval spaces the requests to one node, which bounds the total at
	// about a thousand a second.
	sendInterval time.Duration
	// accountEndpoints holds the node that each account submits to.
	accountEndpoints []int32
	senders          map[int]*sender
	pending          map[TransactionID]*submission
	counts           Counts
}

func newDispatcher(seed int64, accountCount, endpointCount int, start time.Time) *dispatcher {
	dispatcher := &dispatcher{
		random:           rand.New(rand.NewPCG(uint64(seed), 1)),
		queues:           make([]endpointQueue, endpointCount),
		sendInterval:     min(max(time.Duration(endpointCount)*time.Millisecond, 2*tickInterval), 500*time.Millisecond),
		accountEndpoints: make([]int32, accountCount),
		senders:          map[int]*sender{},
		pending:          map[TransactionID]*submission{},
	}
	for index := range dispatcher.queues {
		dispatcher.queues[index].nextSendAt = start.Add(dispatcher.sendInterval * time.Duration(index) / time.Duration(endpointCount))
	}
	for account := range dispatcher.accountEndpoints {
		dispatcher.accountEndpoints[account] = int32(dispatcher.random.IntN(endpointCount))
	}
	return dispatcher
}

// selectOtherEndpoint returns a random running node other than current, or current if there is none.
func (dispatcher *dispatcher) selectOtherEndpoint(current int32) int32 {
	isCandidate := func(index int32) bool { return index != current && !dispatcher.queues[index].isDown }
	count := int32(len(dispatcher.queues))
	// Random probes first: a scan alone would favor the node after a range of failed ones.
	for range 8 {
		if index := dispatcher.random.Int32N(count); isCandidate(index) {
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

func (dispatcher *dispatcher) enqueue(endpoint int32, submissions ...*submission) {
	if queue := &dispatcher.queues[endpoint]; !queue.isDown {
		queue.queued = append(queue.queued, submissions...)
	}
}

func (dispatcher *dispatcher) addArrival(now time.Time, added arrival) {
	active := dispatcher.senders[added.Sender]
	if endpoint := &dispatcher.accountEndpoints[added.Sender]; active == nil && dispatcher.queues[*endpoint].isDown {
		*endpoint = dispatcher.selectOtherEndpoint(*endpoint)
	}
	created := &submission{encoded: added.encoded, submittedAt: now}
	if added.Defect == "" {
		if active == nil {
			active = &sender{account: added.Sender}
			dispatcher.senders[added.Sender] = active
		}
		created.sender, active.pending = active, append(active.pending, created)
		dispatcher.pending[added.ID] = created
	}
	dispatcher.enqueue(dispatcher.accountEndpoints[added.Sender], created)
}

func (dispatcher *dispatcher) addDuplicate(original arrival) {
	dispatcher.counts.Duplicates++
	dispatcher.enqueue(dispatcher.selectOtherEndpoint(dispatcher.accountEndpoints[original.Sender]), &submission{encoded: original.encoded})
}

// markCommitted ends the retries of a transfer.
func (dispatcher *dispatcher) markCommitted(id TransactionID) {
	committed := dispatcher.pending[id]
	if committed == nil {
		return
	}
	delete(dispatcher.pending, id)
	committed.isCommitted = true
	owner := committed.sender
	for len(owner.pending) > 0 && owner.pending[0].isCommitted {
		owner.pending = owner.pending[1:]
	}
	if len(owner.pending) == 0 {
		delete(dispatcher.senders, owner.account)
	}
}

// resubmitOverdue moves each sender whose node is down, or whose oldest
// transfer is overdue, to another node, and resubmits from that transfer on.
func (dispatcher *dispatcher) resubmitOverdue(now time.Time) {
	for account, active := range dispatcher.senders {
		endpoint := &dispatcher.accountEndpoints[account]
		if !dispatcher.queues[*endpoint].isDown && now.Sub(active.pending[0].submittedAt) < resubmitTimeout {
			continue
		}
		if *endpoint = dispatcher.selectOtherEndpoint(*endpoint); dispatcher.queues[*endpoint].isDown {
			active.pending[0].submittedAt = time.Time{} // overdue as soon as any node is back
			continue
		}
		for _, overdue := range active.pending {
			overdue.submittedAt = now
		}
		dispatcher.counts.Resubmitted += len(active.pending)
		dispatcher.enqueue(*endpoint, active.pending...)
	}
}

// takeRequests returns the requests that are due.
func (dispatcher *dispatcher) takeRequests(now time.Time) (requests []*request) {
	for index := range dispatcher.queues {
		queue := &dispatcher.queues[index]
		if queue.isBusy || len(queue.queued) == 0 || now.Before(queue.nextSendAt) {
			continue
		}
		taken, size := &request{endpoint: index}, 0
		for ; len(queue.queued) > 0 && size < maxRequestBytes && len(taken.submissions) < rpcclient.MaxBatchTransactions; queue.queued = queue.queued[1:] {
			next := queue.queued[0]
			if next.sender == nil || !next.isCommitted && int(dispatcher.accountEndpoints[next.sender.account]) == index {
				taken.submissions, size = append(taken.submissions, next), size+len(next.encoded)
			}
		}
		if len(queue.queued) == 0 {
			queue.queued, queue.nextSendAt = nil, now.Add(dispatcher.sendInterval)
		}
		if queue.isBusy = len(taken.submissions) > 0; queue.isBusy {
			requests = append(requests, taken)
		}
	}
	return requests
}

// handleResponse queues refused transfers again. After a failed request the
// node counts as down until markUp.
func (dispatcher *dispatcher) handleResponse(now time.Time, finished *request) {
	queue := &dispatcher.queues[finished.endpoint]
	queue.isBusy = false
	if finished.err != nil {
		queue.isDown, queue.queued = true, nil
		dispatcher.counts.Unanswered += len(finished.submissions)
		dispatcher.resubmitOverdue(now)
		return
	}
	var refused []*submission
	for index, code := range finished.codes {
		// A used nonce means that the transfer is committed, though its block has not been read yet.
		if finished.submissions[index].sender != nil && code != transaction.CodeOK && code != transaction.CodeNonceUsed {
			refused = append(refused, finished.submissions[index])
		}
	}
	if len(refused) > 0 {
		dispatcher.counts.Refused += len(refused)
		queue.queued, queue.nextSendAt = slices.Concat(refused, queue.queued), now.Add(retryDelay)
	}
}

func (dispatcher *dispatcher) markUp(endpoint int) { dispatcher.queues[endpoint].isDown = false }
