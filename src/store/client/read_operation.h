// A read of known content, which any one replica can answer.
#pragma once

#include "store/client/quorum_operation.h"

namespace keylease::store {

class ReadOperation final : public QuorumOperation {
 public:
  // Without `verify`, the range is a whole object and is checked against the request's digest.
  ReadOperation(Request request, RangeVerifier verify, StoreClient::Callback<std::string> done)
      : QuorumOperation(std::move(request)), verify_(std::move(verify)), done_(std::move(done)) {}

 private:
  enum class ReplicaReadState { kUnknown, kAbsent, kCorrupt };

  bool VerifyPayload(const Reply& reply) const;
  Completion HandleReply(size_t slot, Reply reply) override;
  Completion MakeFailure(const absl::Status& status) override;
  // A corrupt or absent copy may have been repaired meanwhile.
  bool PrepareRetry(size_t /*slot*/) override { return true; }

  RangeVerifier verify_;
  StoreClient::Callback<std::string> done_;
  std::array<ReplicaReadState, kReplicaCount> read_states_{};
};

}  // namespace keylease::store
