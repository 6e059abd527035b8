#include "client/connection/fork_guard.h"

#include <pthread.h>

#include <atomic>

#include "base/status.h"

namespace keylease::client {
namespace {

std::atomic<bool> is_network_inherited = false;

}  // namespace

absl::Status ClaimNetwork() {
  static const int registration_error =
      pthread_atfork(nullptr, nullptr, [] { is_network_inherited = true; });
  if (registration_error != 0) return MakeError(ErrorCode::kInternal, "pthread_atfork failed");
  if (!IsNetworkInherited()) return absl::OkStatus();
  return MakeError(ErrorCode::kFailedPrecondition,
                   "this process was forked from one that had opened a Keylease client or "
                   "cluster, so it cannot connect; fork before opening one, or use the \"spawn\" "
                   "or \"forkserver\" start method");
}

bool IsNetworkInherited() { return is_network_inherited; }

}  // namespace keylease::client
