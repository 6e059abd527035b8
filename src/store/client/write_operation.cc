#include "store/client/write_operation.h"

#include <algorithm>

namespace keylease::store {

bool AreAcknowledgmentsConsistent(size_t first_slot, const v1::StoreResponse& first,
                                  size_t second_slot, const v1::StoreResponse& second) {
  const auto agree_on = [&](size_t slot) {
    return first.incarnations(static_cast<int>(slot)) ==
           second.incarnations(static_cast<int>(slot));
  };
  return agree_on(first_slot) && agree_on(second_slot);
}

QuorumOperation::Completion WriteOperation::HandleReply(size_t slot, Reply reply) {
  refusals_[slot] = reply.status;
  if (reply.status.ok()) {
    if (!reply.response.is_serving()) return nullptr;
    return HandleAcknowledgment(slot, std::move(reply.response));
  }
  const ErrorCode code = GetErrorCode(reply.status);
  const size_t refusal_count =
      std::count_if(refusals_.begin(), refusals_.end(),
                    [&](const absl::Status& refusal) { return HasErrorCode(refusal, code); });
  const bool is_final = code == ErrorCode::kDeleted ||
                        (refusal_count >= kQuorumSize &&
                         (code == ErrorCode::kAlreadyExists || code == ErrorCode::kDiskFull));
  return is_final ? MakeFailure(reply.status) : nullptr;
}

QuorumOperation::Completion WriteOperation::HandleAcknowledgment(size_t slot,
                                                                 v1::StoreResponse response) {
  is_inconsistent_[slot] = false;
  for (size_t other_slot = 0; other_slot < kReplicaCount; ++other_slot) {
    if (other_slot == slot || !acknowledgments_[other_slot]) continue;
    if (AreAcknowledgmentsConsistent(slot, response, other_slot, *acknowledgments_[other_slot])) {
      return [done = std::move(done_)] { done(absl::OkStatus()); };
    }
    is_inconsistent_[slot] = is_inconsistent_[other_slot] = true;
  }
  acknowledgments_[slot] = std::move(response);
  return nullptr;
}

QuorumOperation::Completion WriteOperation::MakeFailure(const absl::Status& status) {
  return [done = std::move(done_), status] { done(status); };
}

bool WriteOperation::PrepareRetry(size_t slot) {
  return !acknowledgments_[slot] || is_inconsistent_[slot];
}

}  // namespace keylease::store
