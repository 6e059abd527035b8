#include "apps/common/process_setup.h"

#include <grpc/support/log.h>

#include <cstdlib>

#include "base/process_tuning.h"
#include "net/frames/gcm_provider.h"

namespace keylease::cli {

void SetUpProcess() {
  // A failed call reports its own cause, so gRPC's log is printed only on request.
  if (std::getenv("GRPC_VERBOSITY") == nullptr) gpr_set_log_function([](gpr_log_func_args*) {});
  DisableDeadlockDetection();
  net::InstallGcmProvider();
}

}  // namespace keylease::cli
