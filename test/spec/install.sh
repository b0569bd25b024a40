#!/usr/bin/env bash
# Installs spin from Debian's packages. It needs gcc to build its verifiers.
set -euo pipefail
if ! command -v spin >/dev/null; then
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends spin gcc libc6-dev
fi
