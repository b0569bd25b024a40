#!/usr/bin/env bash
# Runs the tests. With GOFLAGS=-tags=integration it adds those that need test/*/install.sh or many minutes.
set -euo pipefail
cd "$(dirname "$0")/.."
core_count=$(nproc)
go test -timeout 30m -p "$((2 + core_count / 6))" ./client/... ./internal/...
# These packages occupy every core, so no network runs beside them.
compute_packages='mutation|spec|install|virtual'
go list ./test/... | sed -En "/\/($compute_packages)$/p" | xargs -r go test -timeout 30m
# These start networks of real processes, so few run at once.
go list ./test/... | grep -vE "/(scenario|$compute_packages)$" |
  xargs go test -timeout 30m -p "$((1 + core_count / 12))" -parallel "$((1 + core_count * 3 / 4))"
# The scenarios have windows of wall time, so they get the machine to themselves.
go test -timeout 90m -parallel "$((1 + $(nproc) / 4))" ./test/scenario
