#include "client/connection/upload_window.h"

#include <algorithm>

namespace keylease::client {
namespace {

constexpr std::chrono::seconds kFastUploadDuration{3};
constexpr std::chrono::seconds kSlowUploadDuration{10};

}  // namespace

void UploadWindow::BeginUpload() {
  const absl::MutexLock lock(&mutex_);
  while (upload_count_ >= size_) upload_ended_.Wait(&mutex_);
  ++upload_count_;
}

void UploadWindow::EndUpload(std::chrono::steady_clock::duration duration) {
  const absl::MutexLock lock(&mutex_);
  // A window that was not full has not been tested at its size.
  if (duration < kFastUploadDuration && upload_count_ >= size_) ++size_;
  if (duration > kSlowUploadDuration) size_ = std::max<size_t>(1, size_ / 2);
  --upload_count_;
  upload_ended_.SignalAll();
}

size_t UploadWindow::GetSize() const {
  const absl::MutexLock lock(&mutex_);
  return size_;
}

}  // namespace keylease::client
