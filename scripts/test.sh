#!/usr/bin/env bash
# Runs the tests. With GOFLAGS=-tags=integration it adds those that need test/*/install.sh or many minutes.
set -euo pipefail
cd "$(dirname "$0")/.."
go test -timeout 30m ./client/... ./internal/...
# These packages start networks of real processes, so few run at once.
go list ./test/... | grep -v /test/scenario$ | xargs go test -timeout 30m -p "$((1 + $(nproc) / 8))"
# The scenarios have windows of wall time, so they get the machine to themselves.
go test -timeout 90m -parallel "$((1 + $(nproc) / 4))" ./test/scenario
