package chain

import (
	"crypto/sha256"
	"encoding/binary"

	abci "github.com/cometbft/cometbft/abci/types"
)

// HashEvents returns a hash of the events of a block and of its transactions. It leaves out the index flags, which
// an application may take from its node's configuration.
func HashEvents(blockEvents []abci.Event, results []*abci.ExecTxResult) Hash {
	hasher, encoded := sha256.New(), []byte(nil)
	appendNumber := func(value int) { encoded = binary.AppendUvarint(encoded, uint64(value)) }
	appendText := func(text string) {
		appendNumber(len(text))
		encoded = append(encoded, text...)
	}
	writeEvents := func(sourceIndex int, events []abci.Event) {
		for _, event := range events {
			encoded = encoded[:0]
			appendNumber(sourceIndex)
			appendText(event.Type)
			appendNumber(len(event.Attributes))
			for _, attribute := range event.Attributes {
				appendText(attribute.Key)
				appendText(attribute.Value)
			}
			hasher.Write(encoded)
		}
	}
	writeEvents(0, blockEvents)
	for index, result := range results {
		writeEvents(index+1, result.Events)
	}
	return Hash(hasher.Sum(nil))
}
