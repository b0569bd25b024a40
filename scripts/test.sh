#!/usr/bin/env bash
# Runs the unit tests, and a few networks of real processes, in under ten minutes on two cores.
# With GOFLAGS=-tags=integration it runs every test, including those that need test/*/install.sh or many minutes.
set -euo pipefail
cd "$(dirname "$0")/.."
core_count=$(nproc)

if [[ $(go env GOFLAGS) != *integration* ]]; then
  # Many of these tests wait for timers, so more packages run at once than there are cores.
  go test -short -timeout 30m -p "$((3 + core_count / 6))" ./client/... ./internal/... ./test/shell
  go test -timeout 30m -parallel "$((1 + core_count / 4))" ./test/scenario -run '^Test(Smoke|Localnet)'
  exit
fi

go test -timeout 30m -p "$((2 + core_count / 6))" ./client/... ./internal/...
# These packages occupy every core, so no network runs beside them.
compute_packages='mutation|spec|install|virtual'
go list ./test/... | sed -En "/\/($compute_packages)$/p" | xargs -r go test -timeout 30m
# These start networks of real processes, so few run at once.
go list ./test/... | grep -vE "/(scenario|promises|$compute_packages)$" |
  xargs go test -timeout 30m -p "$((1 + core_count / 12))" -parallel "$((1 + core_count * 3 / 4))"
# These check the product's deadlines in wall time, so each gets the machine to itself.
go test -timeout 30m -parallel "$((1 + core_count * 3 / 4))" ./test/promises
go test -timeout 90m -parallel "$((1 + core_count / 4))" ./test/scenario
