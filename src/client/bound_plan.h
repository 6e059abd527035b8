// A stored plan together with the generation under which it is used.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "ckks/ring/context.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::client {

// Immutable and cheap to copy.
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
};

}  // namespace keylease::client
