#!/usr/bin/env bash
# Provides BUILD_DIRECTORY/promtool/usr/bin/promtool, which checks and tests the alert rules.
# Usage: extract_promtool.sh BUILD_DIRECTORY
set -euo pipefail
tool_directory=$1/promtool
[[ ! -x $tool_directory/usr/bin/promtool ]] || exit 0

# Installing Debian's package would start a Prometheus server, so only promtool is extracted.
mkdir -p "$tool_directory"
cd "$tool_directory"
apt-get download --quiet prometheus || { apt-get update --quiet && apt-get download --quiet prometheus; }
dpkg-deb --fsys-tarfile prometheus_*.deb | tar --extract ./usr/bin/promtool
