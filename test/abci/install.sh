#!/usr/bin/env bash
# Installs CometBFT's abci-cli, whose kvstore is the external application of the tests.
set -euo pipefail
cd "$(dirname "$0")/../.."
GOBIN="$PWD/.tools/bin" go install github.com/cometbft/cometbft/abci/cmd/abci-cli@v0.38.27
