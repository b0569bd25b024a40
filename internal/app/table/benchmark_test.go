package table

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
)

// BenchmarkModifyAndHash does the table's share of a block of 3,000 transfers between random accounts.
func BenchmarkModifyAndHash(b *testing.B) {
	for _, recordCount := range []uint64{100_000, 1_000_000} {
		b.Run(fmt.Sprint("records=", recordCount), func(b *testing.B) {
			table, key := New(20, 16), make([]byte, 20)
			for index := range recordCount {
				binary.BigEndian.PutUint64(key, index)
				table.Insert(key)
			}
			table.Hash()
			for b.Loop() {
				for range 6000 {
					binary.BigEndian.PutUint64(key, rand.Uint64N(recordCount))
					table.Modify(table.Insert(key))[0]++
				}
				table.Hash()
			}
		})
	}
}
