#!/usr/bin/env bash
# Starts a local cluster and runs three tenants' circuits on encrypted records.
# Usage: demo.sh, after `make`. KEYLEASE selects another program.
set -euo pipefail
cd "$(dirname "$0")/.."
keylease=${KEYLEASE:-build/bin/keylease}

demo_directory=$(mktemp -d --tmpdir keylease-demo-XXXXXX)
cluster=$demo_directory/cluster
remove_cluster() {
  if [[ -d $cluster ]]; then "$keylease" cluster down "$cluster"; fi
  rm -rf "$demo_directory"
}
trap remove_cluster EXIT

run_keylease() {
  printf '\n$ keylease %s\n' "${*//"$demo_directory"\//}"
  "$keylease" "$@"
}

# Usage: run_tenant TENANT TITLE CIRCUIT INPUT ID_COLUMN
run_tenant() {
  local tenant=$1 title=$2 circuit=$3 input=$4 id_column=$5
  local output=$demo_directory/$circuit.csv
  export KEYLEASE_HOME=$demo_directory/$tenant
  printf '\n== %s: %s\n' "$tenant" "$title"
  run_keylease tenant create "$tenant" --cluster "$cluster" --home "$KEYLEASE_HOME"
  run_keylease circuit register "examples/circuits/$circuit.json"
  run_keylease keys generate
  run_keylease run "$circuit" --input "$input" --id-column "$id_column" --output "$output" --check
  printf '\n$ head -n 4 %s.csv | cut -d, -f 1-6\n' "$circuit"
  head -n 4 "$output" | cut -d, -f 1-6
}

run_keylease cluster up "$cluster" --workers 2 --key-budget 1GB
run_tenant oncology "a logistic risk score" \
  risk_score x=examples/data/breast_cancer.csv sample_id
run_tenant pathology "a matrix-vector product" \
  principal_components x=examples/data/breast_cancer.csv sample_id
run_tenant pharmacy "a rolling sum" \
  weekly_dose dose=examples/data/daily_doses.csv patient_id
run_keylease cluster status "$cluster"

cat <<'END'

Every result was decrypted and is within its stated bound of the cleartext evaluation.
Data: Breast Cancer Wisconsin (Diagnostic), by W. H. Wolberg, W. N. Street and O. L. Mangasarian,
UCI Machine Learning Repository, CC BY 4.0. The doses are random numbers.
END
