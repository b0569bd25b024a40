#!/usr/bin/env bash
# Unpacks Debian's Prometheus into .tools/prometheus. Installing the package would start a service.
set -euo pipefail
command -v jq >/dev/null && command -v curl >/dev/null || { apt-get update -qq && apt-get install -y -qq jq curl; }
target="$(dirname "$0")/../../.tools/prometheus"
if [[ ! -x "$target/usr/bin/prometheus" ]]; then
  mkdir -p "$target"
  cd "$target"
  apt-get update -qq
  apt-get download -qq prometheus
  dpkg-deb --extract prometheus_*.deb .
  rm prometheus_*.deb
fi
