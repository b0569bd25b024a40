#!/usr/bin/env bash
# Fuzzes every parser, starting from its seed corpus. Usage: scripts/fuzz.sh [FUZZTIME], such as 10m or 1000x.
set -euo pipefail
cd "$(dirname "$0")/.."
grep -rHoE --include='*_test.go' '^func Fuzz\w+' internal | sed -E 's|^(.*)/[^/]*:func (.*)|./\1 -fuzz=^\2$|' |
  xargs -L 1 -P "$((1 + $(nproc) / 3))" go test -run='^$' -parallel=1 -fuzztime="${1:-10m}"
