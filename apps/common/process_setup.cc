#include "apps/common/process_setup.h"

#include <grpc/support/log.h>
#include <malloc.h>

#include <cstdlib>

#include "base/process_tuning.h"
#include "runtime/asio/gcm_provider.h"
#include "runtime/asio/name_resolver.h"

namespace keylease::cli {

void SetUpProcess() {
  ReserveStandardDescriptors();
  // A failed call reports its own cause, so gRPC's log is printed only on request.
  if (std::getenv("GRPC_VERBOSITY") == nullptr) gpr_set_log_function([](gpr_log_func_args*) {});
  // Each arena of malloc reserves 64 MiB of address space, and keeps the freed buffers of job
  // parts. With one per thread, memory would grow with a job's size.
  mallopt(M_ARENA_MAX, 2);
  DisableDeadlockDetection();
  ApplyResolverOptions();
  InstallGcmProvider();
}

}  // namespace keylease::cli
