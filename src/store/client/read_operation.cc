#include "store/client/read_operation.h"

#include <algorithm>

#include "base/digest.h"

namespace keylease::store {

bool ReadOperation::VerifyPayload(const Reply& reply) const {
  const v1::ReadObjectRequest& request = GetHeader().read();
  if (reply.payload.size() != request.length()) return false;
  if (verify_) return verify_(reply.payload);
  return ComputeDigest(reply.payload) == request.digest();
}

QuorumOperation::Completion ReadOperation::HandleReply(size_t slot, Reply reply) {
  const v1::ReadObjectRequest& request = GetHeader().read();
  if (HasErrorCode(reply.status, ErrorCode::kDeleted)) return MakeFailure(reply.status);
  if (reply.status.ok()) {
    // Verified bytes are right even if the replica is still catching up.
    if (VerifyPayload(reply)) {
      verify_ = nullptr;
      auto bytes = std::make_shared<std::string>(std::move(reply.payload));
      return [done = std::move(done_), bytes] { done(std::move(*bytes)); };
    }
    GetGroup().RequestRepair(slot, request.name());
  }
  read_states_[slot] = ReplicaReadState::kUnknown;
  if (!reply.response.is_serving()) return nullptr;
  if (reply.status.ok() || HasErrorCode(reply.status, ErrorCode::kDataLoss)) {
    read_states_[slot] = ReplicaReadState::kCorrupt;
  } else if (HasErrorCode(reply.status, ErrorCode::kNotFound)) {
    read_states_[slot] = ReplicaReadState::kAbsent;
  }

  const auto count_states = [this](ReplicaReadState read_state) -> size_t {
    return std::count(read_states_.begin(), read_states_.end(), read_state);
  };
  if (count_states(ReplicaReadState::kAbsent) >= kQuorumSize) {
    return MakeFailure(MakeNotFoundError(request.name()));
  }
  if (count_states(ReplicaReadState::kUnknown) > 0) return nullptr;
  return MakeFailure(MakeObjectError(ErrorCode::kDataLoss, request.name(),
                                     "fails verification on every replica that has it"));
}

QuorumOperation::Completion ReadOperation::MakeFailure(const absl::Status& status) {
  verify_ = nullptr;
  return [done = std::move(done_), status] { done(status); };
}

}  // namespace keylease::store
