#!/usr/bin/env bash
# Deploys a cluster from a topology file onto three network namespaces, and partitions them while
# metadata nodes restart. Usage: multi_host_test.sh PROGRAM_DIRECTORY EXAMPLE_DIRECTORY
#
# The test runs in private namespaces, so it touches no network of the machine, and its processes
# end with it. It exits with 77 (skipped) where it cannot create them.
set -euo pipefail

isolate=(unshare --map-root-user --net --mount --pid --fork --kill-child --mount-proc)
if [[ "${KEYLEASE_TEST_ISOLATED:-}" != 1 ]]; then
  "${isolate[@]}" sh -c 'ip link add type bridge && ip link add type veth' || exit 77
  KEYLEASE_TEST_ISOLATED=1 exec "${isolate[@]}" bash "$0" "$@"
fi

programs=$1
PATH=$programs:$PATH
examples=$2
hosts=(1 2 3)
directory=$(mktemp --directory)
declare -A pids
write_count=0

clean_up() {
  local status=$?
  kill -KILL "${pids[@]}" 2>/dev/null || true
  wait 2>/dev/null
  if ((status != 0)); then tail --lines=20 "$directory"/*.log; fi
  rm -rf "$directory"
}
trap clean_up EXIT
cd "$directory"

create_network() {
  touch hosts resolv.conf
  mount --bind hosts /etc/hosts
  mount --bind resolv.conf /etc/resolv.conf
  mount -t tmpfs tmpfs /run
  ip link set lo up
  ip link add switch type bridge
  ip address add 192.0.2.254/24 dev switch
  ip link set switch up
  for host in "${hosts[@]}"; do
    echo "192.0.2.$host host-$host.test" >>hosts
    ip netns add "host-$host"
    ip link add "port-$host" type veth peer name eth0 netns "host-$host"
    ip link set "port-$host" master switch up
    ip -netns "host-$host" address add "192.0.2.$host/24" dev eth0
    ip -netns "host-$host" link set eth0 up
    ip -netns "host-$host" link set lo up
  done
}

write_topology() {
  local separator=""
  echo "{\"format_version\": 1, \"data_root\": \"$directory/data\","
  echo '"worker_defaults": {"key_budget": "128MiB", "thread_count": 1}, "nodes": ['
  for host in "${hosts[@]}"; do
    for role in metadata store coordinator gateway worker; do
      echo "$separator{\"name\": \"$role-$host\", \"role\": \"$role\", \"host\": \"host-$host.test\"}"
      separator=,
    done
  done
  echo ']}'
}

# systemd looks for a unit's program in fixed directories. Any message counts as a failure.
verify_units() {
  local messages
  messages=$(unshare --mount sh -c 'mount --bind "$0" /usr/local/sbin && systemd-analyze verify "$@"' \
    "$programs" installed/*/*.service 2>&1 | grep keylease || true)
  echo "$messages"
  [[ -z $messages ]]
}

# Runs the ExecStart line of a node's unit from the root directory, as systemd does. The argument is
# the node's name, ROLE-HOST.
start_node() {
  local command
  read -ra command < <(sed -n "s|/etc/keylease|$directory/installed|; s/^ExecStart=//p" \
    "installed/$1/keylease-$1.service")
  ip netns exec "host-${1#*-}" env --chdir=/ "${command[@]}" 2>>"$1.log" &
  pids[$1]=$!
}

restart_with_empty_disk() {
  kill -KILL "${pids[$1]}"
  wait "${pids[$1]}" 2>/dev/null || true
  rm -rf "data/$1"
  start_node "$1"
}

# Drops the packets from the first host to the second. `del` as the third argument restores them.
block_route() {
  ip -netns "host-$1" route "${3:-add}" blackhole "192.0.2.$2/32"
}

# Blocks, or with `del` restores, both directions between a host and the other two.
isolate_host() {
  for other in "${hosts[@]}"; do
    if [[ $other == "$1" ]]; then continue; fi
    block_route "$1" "$other" "${2:-add}"
    block_route "$other" "$1" "${2:-add}"
  done
}

wait_for_detail() {
  local deadline=$((SECONDS + 120))
  until keylease cluster status cluster | grep "^$1 .*$2"; do
    ((SECONDS < deadline))
    sleep 0.2
  done
}

# Each tenant is one confirmed write.
confirm_write() {
  write_count=$((write_count + 1))
  keylease tenant create "tenant-$write_count" --cluster cluster --home "home-$write_count"
}

check_writes() {
  keylease cluster init cluster
  local listed_count
  listed_count=$(keylease tenant list --cluster cluster | grep --count '^tenant-')
  echo "$listed_count of $write_count confirmed writes are present"
  ((listed_count == write_count))
}

create_network
write_topology >topology.json
keylease cluster configure cluster --topology topology.json
cp --recursive cluster/nodes installed
if command -v systemd-analyze; then verify_units; fi
for node in installed/*; do start_node "${node##*/}"; done
keylease cluster init cluster
confirm_write
export KEYLEASE_HOME=home-1
keylease circuit register "$examples/circuits/weekly_dose.json"
keylease keys generate --parameters small

echo "A cut-off member that restarts empty waits, and the majority keeps writing."
isolate_host 1
restart_with_empty_disk metadata-1
wait_for_detail metadata-1 "waiting for the other two"
confirm_write
isolate_host 1 del
check_writes

echo "An emptied member forms no quorum with one that missed a write."
isolate_host 3
confirm_write
block_route 1 2
block_route 2 1
restart_with_empty_disk metadata-2
block_route 2 3 del
block_route 3 2 del
wait_for_detail metadata-2 "waiting for the other two"
wait_for_detail metadata-3 "no quorum"
isolate_host 1 del
check_writes

echo "A member rejoins while its packets to one peer are dropped."
block_route 3 1
restart_with_empty_disk metadata-3
confirm_write
block_route 3 1 del
check_writes

keylease run weekly_dose --input "dose=$examples/data/daily_doses.csv" --id-column patient_id \
  --output out.csv --check
