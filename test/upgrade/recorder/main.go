// Command recorder runs an unmodified node or signer: recorder node|signer HOME. It appends each signature to
// HOME.signatures, and kills itself at the height in HOME.kill-height: a node after it has applied that block, a
// signer when its precommit of it is durable. The upgrade test builds this file in the released tree too.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"syscall"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/server"
)

type recorder struct {
	platform.NopObserver
	home       string
	signatures *os.File
}

func (r recorder) killAtHeight(height int64) {
	if content, _ := os.ReadFile(r.home + ".kill-height"); string(content) == strconv.FormatInt(height, 10) {
		log.Fatal(syscall.Kill(os.Getpid(), syscall.SIGKILL))
	}
}

func (r recorder) ObserveBlock(applied platform.AppliedBlock) { r.killAtHeight(applied.State.Height) }

func (r recorder) ObserveSignatures(signatures []platform.IssuedSignature) {
	for _, issued := range signatures {
		vote := issued.Message
		_, err := fmt.Fprintf(r.signatures, "%v %d %d %v %X %X\n",
			issued.PublicKey, vote.Height, vote.Round, vote.Step, vote.Block.Hash[:], issued.SignBytes)
		if err != nil {
			log.Fatal(err)
		}
		if vote.Step == chain.StepPrecommit && !vote.Block.IsNil() {
			r.killAtHeight(vote.Height)
		}
	}
}

func readPassphrase() (keystore.Secret, error) { return keystore.ReadSecret(false) }

func main() {
	role, home := os.Args[1], os.Args[2]
	signatures, err := os.OpenFile(home+".signatures", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		log.Fatal(err)
	}
	environment := platform.NewProduction()
	environment.Observer = recorder{home: home, signatures: signatures}
	if role == "node" {
		log.Fatal(node.Run(context.Background(), home, environment))
	}
	log.Fatal(server.Run(context.Background(), home, environment, server.Options{ReadSecret: readPassphrase}))
}
