#include "ckks/keys/ipsec_manager.h"

#ifdef __x86_64__

#include <memory>

#include "ckks/errors.h"

namespace keylease::ckks {
namespace {

using Manager = std::unique_ptr<IMB_MGR, void (*)(IMB_MGR*)>;

Manager CreateManager() {
  Manager manager(alloc_mb_mgr(0), free_mb_mgr);
  CheckPrecondition(manager != nullptr, "ipsec-mb allocates a manager");
  init_mb_mgr_avx512(manager.get());
  return manager;
}

}  // namespace

bool CanUseIpsecManager(InstructionSet instruction_set) {
  static const bool has_extensions =
      (imb_get_feature_flags() & IMB_CPUFLAGS_AVX512_T2) == IMB_CPUFLAGS_AVX512_T2;
  return instruction_set == InstructionSet::kAvx512Ifma && has_extensions;
}

IMB_MGR* GetIpsecManager() {
  // A manager is not thread-safe, and takes 0.3 ms to create.
  thread_local const Manager manager = CreateManager();
  return manager.get();
}

}  // namespace keylease::ckks

#endif  // __x86_64__
