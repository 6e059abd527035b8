// The digest of a job's input: SHA-256 in the stores, and a checksum while only its gateway holds
// it.
#pragma once

#include <string>
#include <string_view>

#include "base/crc32c.h"
#include "base/digest.h"

namespace keylease {

// Relative to SHA-256, for the decision whether a computation leaves the loop.
inline constexpr size_t kChecksumSpeedup = 8;

// It covers `job_id`, so that another job's input does not match.
inline std::string ComputeHeldInputChecksum(std::string_view job_id, std::string_view input) {
  const uint32_t checksum = ExtendCrc32c(ExtendCrc32c(0, job_id), input);
  return {reinterpret_cast<const char*>(&checksum), sizeof(checksum)};
}

inline bool MatchesInputDigest(std::string_view job_id, std::string_view digest,
                               std::string_view input) {
  return digest == (digest.size() == sizeof(uint32_t) ? ComputeHeldInputChecksum(job_id, input)
                                                      : ComputeDigest(input));
}

}  // namespace keylease
