// The time, memory and error of one bootstrap on the plan executor.
#pragma once

#include <nlohmann/json.hpp>

#include "ckks/bootstrap/bootstrap_design.h"
#include "ckks/keys/resident_key.h"
#include "ckks/keys/sparse_secret.h"

namespace keylease::bench {

struct BootstrapBenchmarkOptions {
  size_t ring_degree = ckks::kSparseSecretRingDegree;
  ckks::BootstrapOptions bootstrap;
  size_t thread_count = 1;
  ckks::KeyStorage key_storage = ckks::kDefaultKeyStorage;
  int round_count = 7;
};

// Returns one level of named figures. Every result is decrypted; one outside the bound is
// VERIFICATION_FAILED.
absl::StatusOr<nlohmann::ordered_json> RunBootstrapBenchmark(
    const BootstrapBenchmarkOptions& options);

}  // namespace keylease::bench
