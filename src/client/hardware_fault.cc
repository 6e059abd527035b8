#include "client/hardware_fault.h"

#include <fmt/format.h>

#include "base/status.h"

namespace keylease::client {

absl::Status MakeHardwareFaultError(std::string_view evidence) {
  return MakeError(ErrorCode::kVerificationFailed,
                   fmt::format("{}, which shows a hardware fault on this host; repeat the call in "
                               "a new process, and test the host's memory",
                               evidence));
}

absl::Status CheckTablesAndKey(const ckks::Context& context, uint64_t repair_count,
                               const SlotCipher& cipher, ckks::PrimeSet primes) {
  if (context.VerifyTables(primes) != repair_count) {
    return MakeHardwareFaultError("a table of the FFT or NTT has changed in memory");
  }
  if (!cipher.IsIntact(primes)) return MakeHardwareFaultError("the key has changed in memory");
  return absl::OkStatus();
}

}  // namespace keylease::client
