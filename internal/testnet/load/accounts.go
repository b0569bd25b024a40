package load

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
)

// initialBalance lasts the busiest sender for days.
const initialBalance = 100_000_000_000

// Accounts are the funded accounts of a run. Their keys derive from the seed,
// so they protect nothing.
type Accounts struct {
	privateKeys [][ed25519.PrivateKeySize]byte
	addresses   []transaction.Address
}

// NewAccounts derives count accounts from seed, on all cores.
func NewAccounts(seed int64, count int) *Accounts {
	accounts := &Accounts{make([][ed25519.PrivateKeySize]byte, count), make([]transaction.Address, count)}
	var workers sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for worker := range workerCount {
		workers.Go(func() {
			for index := worker * count / workerCount; index < (worker+1)*count/workerCount; index++ {
				keySeed := sha256.Sum256(fmt.Appendf(nil, "haltsafe/load/%d/%d", seed, index))
				privateKey := ed25519.NewKeyFromSeed(keySeed[:])
				accounts.privateKeys[index] = [ed25519.PrivateKeySize]byte(privateKey)
				accounts.addresses[index] = transaction.DeriveAddress([32]byte(privateKey[ed25519.SeedSize:]))
			}
		})
	}
	workers.Wait()
	return accounts
}

// NewGenesisState returns the default genesis state with the accounts funded.
// They are sorted by address, which scatters the busy ones over the state as
// on a real chain; adjacent ones would be cheaper to hash.
func (ac *Accounts) NewGenesisState() app.GenesisState {
	sorted := slices.Clone(ac.addresses)
	slices.SortFunc(sorted, func(a, b transaction.Address) int { return bytes.Compare(a[:], b[:]) })
	genesis := app.NewGenesisState()
	genesis.AccountGroups = []app.AccountGroup{{Balance: initialBalance, Addresses: concatenateAddresses(sorted)}}
	return genesis
}

func concatenateAddresses(addresses []transaction.Address) []byte {
	concatenated := make([]byte, 0, len(addresses)*transaction.AddressSize)
	for index := range addresses {
		concatenated = append(concatenated, addresses[index][:]...)
	}
	return concatenated
}
