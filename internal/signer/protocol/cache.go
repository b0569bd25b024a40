package protocol

import "github.com/haltsafe/haltsafe/internal/chain"

// maxCachedMessages bounds a MessageCache, which is emptied when it is full.
const maxCachedMessages = 256

// MessageCache lets the keys of a cluster, which mostly sign the same messages, share a value for each. The zero value
// is empty.
type MessageCache[Value any] struct{ values map[chain.Message]Value }

// GetOrCompute returns the value of message, and calls compute if it has none.
func (c *MessageCache[Value]) GetOrCompute(message chain.Message, compute func() Value) Value {
	value, found := c.values[message]
	if !found {
		if len(c.values)%maxCachedMessages == 0 {
			c.values = map[chain.Message]Value{}
		}
		value = compute()
		c.values[message] = value
	}
	return value
}
