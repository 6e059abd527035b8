#include "base/process_tuning.h"

#include <fcntl.h>
#include <malloc.h>
#include <unistd.h>

#include "absl/synchronization/mutex.h"

namespace keylease {

void ReserveStandardDescriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) >= 0) continue;
    // This takes the lowest free number. Data must not vanish, so only messages go to /dev/null.
    descriptor == STDERR_FILENO ? open("/dev/null", O_WRONLY) : open("/", O_PATH);
  }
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
