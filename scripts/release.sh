#!/usr/bin/env bash
# Builds static release archives and their checksums. Usage: scripts/release.sh [OUTPUT_DIRECTORY [ARCHITECTURE...]]
set -euo pipefail
output_directory=$(realpath -m "${1:-dist}")
architectures=("${@:2}")
[ ${#architectures[@]} -gt 0 ] || architectures=(amd64 arm64)
cd "$(dirname "$0")/.."
version=$(git describe --tags --match 'v*' --always --dirty)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p "$output_directory"

for architecture in "${architectures[@]}"; do
  name="haltsafe-$version-linux-$architecture"
  mkdir "$staging_directory/$name"
  CGO_ENABLED=0 GOOS=linux GOARCH=$architecture go build -buildvcs=true -trimpath -ldflags=-s -o "$staging_directory/$name/haltsafe" ./cmd/haltsafe
  cp -r LICENSE README.md CHANGELOG.md docs deploy scenarios "$staging_directory/$name"
  tar -czf "$output_directory/$name.tar.gz" --owner=0 --group=0 -C "$staging_directory" "$name"
done
cd "$output_directory"
sha256sum "haltsafe-$version"-*.tar.gz | tee SHA256SUMS
