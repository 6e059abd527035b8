// The client computes each ciphertext and each decrypted row twice. These are the checks of what
// both runs share. See journal/decisions/client-hardware-faults.md.
#pragma once

#include <cstdint>
#include <string_view>

#include "absl/status/status.h"
#include "ckks/ring/context.h"
#include "client/keys/slot_cipher.h"

namespace keylease::client {

// VERIFICATION_FAILED, with a message that starts with `evidence`.
absl::Status MakeHardwareFaultError(std::string_view evidence);

// Call it after both runs, with the context's GetRepairCount() from before them. Fails if the
// tables or the key on `primes` have changed in memory. It repairs the tables.
absl::Status CheckTablesAndKey(const ckks::Context& context, uint64_t repair_count,
                               const SlotCipher& cipher, ckks::PrimeSet primes);

}  // namespace keylease::client
