// The fingerprints of the SEAL secrets that one coordinator has committed, on its own disk.
#pragma once

#include <cstddef>
#include <filesystem>
#include <string>
#include <utility>
#include <vector>

#include "absl/status/status.h"
#include "absl/synchronization/mutex.h"
#include "keylease/v1/keys.pb.h"

namespace keylease::coordinator {

// A restore returns them to the stores, so that a secret that was retired after the backup is not
// imported again. Each has a file, because it has up to 1 MiB. Thread-safe; the methods block.
class FingerprintArchive {
 public:
  // Per tenant. Those of the lowest generations are removed.
  static constexpr size_t kMaxFingerprintCount = 32;

  explicit FingerprintArchive(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // The first fingerprint of an identity stays. It also logs a failure.
  absl::Status AddFingerprint(const std::string& tenant, const v1::GenerationIdentity& identity,
                              const std::string& ciphertext);
  // Omits those that cannot be read.
  std::vector<v1::SealFingerprint> ListFingerprints(const std::string& tenant);

 private:
  // In order of generation.
  std::vector<std::filesystem::path> ListPaths(const std::string& tenant) const;
  std::filesystem::path GetTenantDirectory(const std::string& tenant) const;

  const std::filesystem::path directory_;
  absl::Mutex mutex_;
};

}  // namespace keylease::coordinator
