// Fits the number of concurrent key uploads to the speed of the link.
#pragma once

#include <chrono>
#include <cstddef>

#include "absl/base/thread_annotations.h"
#include "absl/synchronization/mutex.h"

namespace keylease::client {

// On a slow link, concurrent uploads only delay each other, so that all of them reach the gateway's
// transfer timeout and an interruption loses all of them. The window starts at one upload, grows by
// one with each fast upload and halves with each slow one. Thread-safe.
class UploadWindow {
 public:
  // Blocks until an upload may start.
  void BeginUpload();
  void EndUpload(std::chrono::steady_clock::duration duration);

  size_t GetSize() const;

 private:
  mutable absl::Mutex mutex_;
  absl::CondVar upload_ended_;
  size_t size_ ABSL_GUARDED_BY(mutex_) = 1;
  size_t upload_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace keylease::client
