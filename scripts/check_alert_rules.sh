#!/usr/bin/env bash
# Checks deploy/alerts.yml with promtool, and that the servers export every metric in it.
# Usage: check_alert_rules.sh BUILD_DIRECTORY
set -euo pipefail
cd "$(dirname "$0")/.."
tool_directory=$1/promtool

# Installing Debian's package would start a Prometheus server, so only promtool is extracted.
if [[ ! -x $tool_directory/usr/bin/promtool ]]; then
  mkdir -p "$tool_directory"
  (
    cd "$tool_directory"
    apt-get download --quiet prometheus || { apt-get update --quiet && apt-get download --quiet prometheus; }
    dpkg-deb --fsys-tarfile prometheus_*.deb | tar --extract ./usr/bin/promtool
  )
fi
"$tool_directory/usr/bin/promtool" check rules deploy/alerts.yml
"$tool_directory/usr/bin/promtool" test rules tests/deployment/alerts_test.yml

for metric in $(grep --only-matching --perl-regexp 'keylease_\K\w+' deploy/alerts.yml); do
  if ! git grep --quiet "\"${metric%_bucket}\"" -- src apps; then
    echo "deploy/alerts.yml uses keylease_$metric, which no server exports." >&2
    exit 1
  fi
done
