#!/usr/bin/env bash
# Checks deploy/alerts.yml with promtool, and that the servers export every metric in it.
# Usage: check_alert_rules.sh BUILD_DIRECTORY
set -euo pipefail
cd "$(dirname "$0")/.."
tool_directory=$1/promtool

scripts/extract_promtool.sh "$1"
"$tool_directory/usr/bin/promtool" check rules deploy/alerts.yml
"$tool_directory/usr/bin/promtool" test rules tests/deployment/alerts_test.yml

for metric in $(grep --only-matching --perl-regexp 'keylease_\K\w+' deploy/alerts.yml); do
  if ! git grep --quiet "\"${metric%_bucket}\"" -- src apps; then
    echo "deploy/alerts.yml uses keylease_$metric, which no server exports." >&2
    exit 1
  fi
done
