#!/usr/bin/env bash
# Regenerates the Go code of the given .proto files (paths relative to the repository root), or of all of them.
set -euo pipefail
cd "$(dirname "$0")/.."
[ $# -gt 0 ] || mapfile -t files < <(git ls-files 'internal/*.proto')
protoc --plugin=protoc-gen-go="$(go tool -n protoc-gen-go)" \
  --plugin=protoc-gen-go-vtproto="$(go tool -n protoc-gen-go-vtproto)" \
  --go_out=. --go_opt=paths=source_relative \
  --go-vtproto_out=. --go-vtproto_opt=paths=source_relative,features=marshal+unmarshal+unmarshal_unsafe+size \
  "${@:-${files[@]}}"
