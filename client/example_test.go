package client_test

import (
	"fmt"
	"log"

	"github.com/haltsafe/haltsafe/client"
)

// A transaction can be signed without a node, and sent later with Client.Commit.
func ExampleKey_Sign() {
	key := client.NewKeyFromSeed([32]byte{1})
	transfer := client.NewTransfer(key.Address(), 100)
	transfer.Nonce, transfer.Fee, transfer.Memo = 0, 1, []byte("rent")
	signed, err := key.Sign("demo-1", transfer)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(len(signed), "bytes")
	// Output: 184 bytes
}
