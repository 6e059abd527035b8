// Progress reports of long operations.
#pragma once

#include <cstdint>
#include <functional>

#include "absl/status/status.h"

namespace keylease::client {

enum class Phase {
  // Bytes of evaluation keys generated, checked and uploaded.
  kUploadingKeys,
  // Waiting for the acknowledgment of a generation. The counts are zero.
  kActivatingKeys,
  // Records encrypted and written or uploaded.
  kEncrypting,
  // Parts of an encrypted batch uploaded.
  kUploading,
  // Waiting for a job's outcome. The counts are zero.
  kWaiting,
  // Records fetched, decrypted and checked.
  kDecrypting,
};

struct Progress {
  Phase phase;
  uint64_t completed_count = 0;
  uint64_t total_count = 0;
};

// Called by one thread at a time. An error stops the operation, which returns that error.
using ProgressCallback = std::function<absl::Status(const Progress&)>;

inline absl::Status ReportProgress(const ProgressCallback& callback, const Progress& progress) {
  return callback ? callback(progress) : absl::OkStatus();
}

}  // namespace keylease::client
