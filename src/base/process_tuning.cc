#include "base/process_tuning.h"

#include <fcntl.h>
#include <malloc.h>
#include <unistd.h>

#include "absl/synchronization/mutex.h"

namespace keylease {

void ReserveStandardDescriptors() {
  // Each call returns the lowest free descriptor.
  int descriptor = 0;
  while (descriptor >= 0 && descriptor <= STDERR_FILENO) descriptor = open("/dev/null", O_RDWR);
  if (descriptor >= 0) close(descriptor);
}

void DisableDeadlockDetection() {
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
}

void RetainFreedMemory() {
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 64 << 20);
  mallopt(M_TOP_PAD, 64 << 20);
  mallopt(M_ARENA_MAX, 8);
}

}  // namespace keylease
