#!/usr/bin/env bash
# Fails if server code takes a thread, a clock, random numbers or a socket from anywhere but its
# Runtime, which a simulation could not replace, or has a lock that the compiler cannot check.
set -euo pipefail
cd "$(dirname "$0")/.."

server_directories=(src/{net,plan,scheduler,store,metadata,coordinator,gateway,worker})
exceptions=(
  # Adapters for libraries and programs that a simulation replaces as a whole.
  src/net/pki.cc src/net/grpc/rpc.cc src/net/node_host.cc src/gateway/compiler_process.cc
  src/net/grpc/channel_sockets.cc src/net/grpc/validated_tls_files.cc src/metadata/etcd_process.h
)
patterns=(
  'std::(j?thread|async|this_thread)\b' '\bpthread_create\b' '\b(u|nano)?sleep\('
  '::now\(' 'CLOCK_(MONOTONIC|REALTIME|BOOTTIME)' 'gettimeofday' 'absl::Now\('
  '(^|[^.>_[:alnum:]])(GetUnixMilliseconds|GenerateRandomBytes|GenerateNonzeroNumber|GenerateJobId)\('
  'std::random_device' '<(sys/socket\.h|sys/epoll\.h|poll\.h|asio[/.])'
  'std::(recursive_|shared_)?mutex\b'
)

if git grep --line-number --extended-regexp "${patterns[@]/#/-e}" -- \
  "${server_directories[@]/%//*.cc}" "${server_directories[@]/%//*.h}" "${exceptions[@]/#/:!}"; then
  echo "These lines bypass the Runtime of src/runtime/runtime.h, or need absl::Mutex." >&2
  exit 1
fi
