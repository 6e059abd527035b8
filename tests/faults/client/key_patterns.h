// The byte strings of secret keys, and of evaluation keys together with wrong ones.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "tests/faults/client/byte_search.h"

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
};

// Maps each rotation key of the tenant's current generation to a well-formed key of the same shape:
// the stored bytes under the label "stored", and the limbs in memory under "resident".
std::vector<Pattern> ListSubstitutionPatterns(const SubstitutionOptions& options);

}  // namespace keylease::faults
