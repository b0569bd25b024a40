#!/usr/bin/env bash
# Installs what the scripts need from Debian's packages. CometBFT comes from test/stock/install.sh.
set -euo pipefail
if ! hash python3 ip nft unshare 2>/dev/null; then
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends python3 iproute2 nftables util-linux
fi
