#!/usr/bin/env bash
# Installs CometBFT's abci-cli, whose kvstore is the external application of the tests, and its engine.
set -euo pipefail
cd "$(dirname "$0")/../.."
GOBIN="$PWD/.tools/bin" go install github.com/cometbft/cometbft/abci/cmd/abci-cli@v0.38.27
GOBIN="$PWD/.tools/cometbft/v0.38.27" go install github.com/cometbft/cometbft/cmd/cometbft@v0.38.27
