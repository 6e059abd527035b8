// Encryption and decryption of one chunk of one block (plan/ports.h), in any layout.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "client/keys/slot_cipher.h"
#include "keylease/v1/plan.pb.h"
#include "plan/merge/record_range.h"

namespace keylease::client {

// The member of a merged task whose result a ciphertext is.
struct SplitMember {
  std::string_view job_id;
  uint32_t merged_plan_index = 0;
};

// The records of a job that one ciphertext per block holds.
struct ChunkRange {
  // Counted from the start of the job.
  uint64_t index = 0;
  uint32_t record_count = 0;
  // For the result of a per-batch plan, how many chunks it sums.
  uint64_t summed_count = 1;
  // The job's record indices in the ciphertext. No value stands for all.
  std::optional<plan::RecordRange> range;
  // Set for a merged result, whose block is one of that merged plan.
  std::optional<SplitMember> member;
};

// `records` have the columns of `block`. `range` and the errors are as in compiler::PackInput.
absl::StatusOr<std::string> EncryptBlock(const SlotCipher& cipher, const v1::Plan& plan,
                                         const v1::PlanInput& block, uint64_t chunk_index,
                                         std::span<const double> records,
                                         const EncryptionRun& run = {},
                                         std::optional<plan::RecordRange> range = {});

// Returns `block.length()` elements per record, with their noise: first those of the chunk's
// records, then those of each other index of its range, which holds the known answer. Coefficients
// that did not travel do not affect them.
//
// Returns VERIFICATION_FAILED, with a message that continues "output NAME", if the ciphertext does
// not have the planned form and position, or its records do not match their checksum.
absl::StatusOr<Slots> DecryptBlock(const SlotCipher& cipher, const ckks::Context& context,
                                   const v1::Plan& job_plan, const v1::PlanOutput& block,
                                   const ChunkRange& chunk, std::string_view ciphertext);

}  // namespace keylease::client
