// The byte strings of secret keys, and of evaluation keys together with wrong ones, and samples
// of what workers cache.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "tests/faults/client/byte_search.h"
#include "tests/faults/client/history.h"

namespace keylease::faults {

// For every secret in the home directories below `homes_directory`: the seed (raw, hexadecimal and
// Base64), the coefficients (8, 32 and 64 bits, and residues), and each limb in NTT form (words and
// bit-packed). The label "secret_key_id" marks the public identifier, which servers do hold.
std::vector<Pattern> ListSecretPatterns(const std::filesystem::path& homes_directory);

struct SubstitutionOptions {
  std::filesystem::path cluster_directory;
  std::filesystem::path home_directory;
  // What is wrong with each substitute: "step", "tenant" or "generation".
  std::string mismatch;
  // Otherwise every second stored key keeps its header.
  bool keeps_all_headers = false;
};

// Maps each rotation key of the tenant's current generation to a well-formed key of the same shape:
// the stored bytes under the label "stored", and the limbs in memory under "resident".
std::vector<Pattern> ListSubstitutionPatterns(const SubstitutionOptions& options);

// Returns lists of SampleBytes, one for each key of the tenant and each constant of the circuit's
// plan for `record_count` records, under "resident_key", "plan_constant" and "encoded_constant".
Json SampleCachedBytes(const std::filesystem::path& cluster_directory,
                       const std::filesystem::path& home_directory, const std::string& circuit_name,
                       uint64_t record_count);

}  // namespace keylease::faults
