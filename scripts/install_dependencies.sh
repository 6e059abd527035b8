#!/usr/bin/env bash
# Installs the Debian packages that are missing. Usage: install_dependencies.sh [build|wheel|test]
set -euo pipefail

build_packages=(
  ca-certificates ccache clang-19 cmake make mold ninja-build pkg-config
  etcd-server libabsl-dev libasio-dev libb2-dev libclang-rt-19-dev libcli11-dev libcsv-dev
  libgcrypt20-dev libgrpc++-dev libprotobuf-dev librocksdb-dev libutf8proc-dev
  libspdlog-dev libssl-dev libzstd-dev nlohmann-json3-dev prometheus-cpp-dev protobuf-compiler
  protobuf-compiler-grpc zlib1g-dev libcurl4-openssl-dev libcivetweb-dev libjemalloc2
)
wheel_packages=(python3-dev python3-venv)
test_packages=(
  chromium chromium-driver clang-format-19 clang-tidy-22 g++ git iproute2 openssl
  libbenchmark-dev libclang-rt-22-dev libgmock-dev
  libgtest-dev librapidcheck-dev llvm-19 locales nftables patch spin strace tinyproxy-bin
)

packages=("${build_packages[@]}")
if [[ "$(dpkg --print-architecture)" == amd64 ]]; then
  packages+=(libipsec-mb-dev)
fi
if [[ "${1:-build}" != build ]]; then
  packages+=("${wheel_packages[@]}")
fi
if [[ "${1:-build}" == test ]]; then
  packages+=("${test_packages[@]}")
fi

missing_packages=()
for package in "${packages[@]}"; do
  if [[ "$(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null)" != installed ]]; then
    missing_packages+=("$package")
  fi
done
if ((${#missing_packages[@]} == 0)); then
  exit 0
fi

as_root=(env DEBIAN_FRONTEND=noninteractive)
if ((EUID != 0)); then
  as_root=(sudo "${as_root[@]}")
fi
"${as_root[@]}" apt-get update --quiet
"${as_root[@]}" apt-get install --yes --quiet --no-install-recommends "${missing_packages[@]}"
