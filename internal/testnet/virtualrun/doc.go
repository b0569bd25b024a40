// Package virtualrun runs a scenario in virtual time, and prints what the run costs the host and the virtual machines.
// It needs scripts/virtual-go.sh. See docs/testing/virtual-time.md.
package virtualrun
