package statement

import (
	"slices"
	"testing"
	"time"
)

// BenchmarkHalt reports the simulated load and the age of statements while all of 200 nodes ask.
func BenchmarkHalt(b *testing.B) {
	for b.Loop() {
		c := newMesh(b, 1, 200, 12)
		c.Run(3 * time.Second)
		askedAt, askers := c.Now(), c.nodes[:20]
		setDemand(c.nodes...)
		c.waitForStatements(10*time.Second, askers, c.nodes)
		b.ReportMetric((c.Now() - askedAt).Seconds(), "first-s")
		c.Run(2 * time.Second)
		var ages []time.Duration
		var sampleAge func()
		sampleAge = func() {
			ages = append(ages, c.findOldestAge(askers, c.nodes))
			c.Schedule(50*time.Millisecond, sampleAge)
		}
		sampleAge()
		packets := c.nodes[0].SentPackets
		bytes, checks := c.measureLoad(6*time.Second, c.nodes)
		b.ReportMetric(float64(bytes), "sent-B/s")
		b.ReportMetric(float64(c.nodes[0].SentPackets-packets)/6, "writes/s")
		b.ReportMetric(float64(checks), "checks/s")
		b.ReportMetric(slices.Min(ages).Seconds(), "min-age-s")
		b.ReportMetric(slices.Max(ages).Seconds(), "max-age-s")
		b.ReportMetric(float64(len(c.nodes[0].waves)), "waves")
	}
}
