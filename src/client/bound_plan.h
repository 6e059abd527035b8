// A stored plan together with the generation under which it is used.
#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "ckks/ring/context.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::client {

// Thread-safe and cheap to copy.
struct BoundPlan {
  static absl::StatusOr<BoundPlan> Parse(std::string_view plan_bytes,
                                         v1::GenerationIdentity identity);

  std::shared_ptr<const v1::Plan> plan;
  // SHA-256 of the stored bytes.
  std::string digest;
  std::shared_ptr<const ckks::Context> context;
  v1::GenerationIdentity identity;
  // As in the GetPlanRequest that selected it.
  bool is_conventional = false;
  // Parsed separately and without constants, for the second run of an encryption or decryption.
  std::shared_ptr<const v1::Plan> plan_copy;
  // Modulo the plan's capacity, where the range of the next job starts. Copies share it. It starts
  // at random, so that the jobs of different processes seldom overlap.
  std::shared_ptr<std::atomic<uint32_t>> next_record_offset;
};

}  // namespace keylease::client
