#!/usr/bin/env bash
# Runs the tests. Arguments go to `go test`; `-tags integration` adds those that need test/*/install.sh.
set -euo pipefail
cd "$(dirname "$0")/.."
go test -timeout 30m "$@" ./client/... ./internal/...
# Each of these packages starts networks of real processes, so they take the machine in turn.
go test -timeout 30m -p "$((1 + $(nproc) / 16))" "$@" ./test/...
