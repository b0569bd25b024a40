// Package virtualnet runs functions as the processes of a scenario's layout, in virtual time, with its link model and
// a CPU model. A localnet runs whole nodes and signers on it; a test can run any component alone.
// It needs scripts/virtual-go.sh. See docs/testing/virtual-time.md.
package virtualnet
