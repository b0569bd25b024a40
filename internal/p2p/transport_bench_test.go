package p2p_test

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

func readCPUNanoseconds(b *testing.B) int64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkSingleMessage reports the CPU time of both ends for a message that shares its write with no other.
func BenchmarkSingleMessage(b *testing.B) {
	for _, size := range []int{200, 4 << 10, 32 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			hosts, received, payload := p2ptest.NewHosts(b, 2), make(chan struct{}, 1), make([]byte, size)
			for _, host := range hosts {
				host.Register(1, p2p.Limits{MaxMessageBytes: size}, func(p2p.ID, []byte) error {
					received <- struct{}{}
					return nil
				})
			}
			p2ptest.Start(b, hosts...)
			initialTime := readCPUNanoseconds(b)
			for b.Loop() {
				hosts[0].Send(hosts[1].ID(), 1, payload)
				<-received
			}
			b.ReportMetric(float64(readCPUNanoseconds(b)-initialTime)/float64(b.N), "cpu-ns/op")
		})
	}
}
