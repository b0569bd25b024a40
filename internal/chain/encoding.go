package chain

import "fmt"

// MustMarshal encodes a vtprotobuf message. Generated encoders fail only on a programming error.
func MustMarshal(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return encoded
}
