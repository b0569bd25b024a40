#!/usr/bin/env bash
# Installs cosmjs. Needs Node.js 20 or later.
set -euo pipefail
cd "$(dirname "$0")"
npm ci --ignore-scripts --no-audit --no-fund
