#!/usr/bin/env bash
# Installs the unmodified CometBFT releases that the tests run.
set -euo pipefail
cd "$(dirname "$0")/../.."
for version in v0.37.18 v0.38.27 v0.40.1 v1.0.1; do
  GOBIN="$PWD/.tools/cometbft/$version" go install "github.com/cometbft/cometbft/cmd/cometbft@$version"
done
