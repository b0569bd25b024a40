package runner

import (
	"bufio"
	"context"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
)

// measureTraffic records what each node sends to its peers until ctx ends. It leaves out
// a node that does not answer or that restarts meanwhile, since its counters start again.
func (run *run) measureTraffic(ctx context.Context) {
	var readers sync.WaitGroup
	for _, member := range run.network.ListRunningNodes() {
		readers.Go(func() {
			processID := member.Supervised.GetStatus().PID
			before, errBefore := readTraffic(ctx, member)
			<-ctx.Done()
			after, err := readTraffic(ctx, member)
			if errBefore == nil && err == nil && member.Supervised.GetStatus().PID == processID {
				run.network.Record(history.Traffic{
					Node: member.Name, BlockCount: after.BlockCount - before.BlockCount,
					MessageCount: after.MessageCount - before.MessageCount, ByteCount: after.ByteCount - before.ByteCount,
				})
			}
		})
	}
	readers.Wait()
}

// readTraffic sums the node's counters over all channels. It works after ctx has ended.
func readTraffic(ctx context.Context, member *localnet.Member) (history.Traffic, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	traffic := history.Traffic{BlockCount: member.Conditions.Height.Load()}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, member.GetURL()+"/metrics", nil)
	if err != nil {
		return traffic, err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return traffic, err
	}
	defer response.Body.Close()
	sums := map[string]*float64{"haltsafe_p2p_messages_total": &traffic.MessageCount, "haltsafe_p2p_bytes_total": &traffic.ByteCount}
	scanner := bufio.NewScanner(response.Body)
	for scanner.Scan() {
		series, valueText, isSent := strings.Cut(scanner.Text(), `direction="sent"} `)
		if name, _, _ := strings.Cut(series, "{"); isSent && sums[name] != nil {
			value, err := strconv.ParseFloat(valueText, 64)
			if err != nil {
				return traffic, err
			}
			*sums[name] += value
		}
	}
	return traffic, scanner.Err()
}
