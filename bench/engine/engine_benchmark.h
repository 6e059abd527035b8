// Single-thread timings of CKKS operations, for one library or for several in alternation.
#pragma once

#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "bench/engine/library.h"
#include "ckks/keys/resident_key.h"

namespace keylease::bench {

struct EngineBenchmarkOptions {
  std::string parameters;
  ckks::KeyStorage key_storage = ckks::kDefaultKeyStorage;
  // Each operation is timed in this many rounds, in which the libraries take turns.
  int round_count = 7;
};

// Returns Keylease's medians in seconds with hybrid keys, such as `rotate_top_level_s`, and the
// inputs and results of the roofline. `libraries` has the median, minimum and maximum of Keylease
// with each kind of key, and of each of `peers`.
// Every result is decrypted and compared; a wrong one is VERIFICATION_FAILED.
absl::StatusOr<nlohmann::ordered_json> RunEngineBenchmark(
    const EngineBenchmarkOptions& options, std::vector<std::unique_ptr<Library>> peers = {});

}  // namespace keylease::bench
