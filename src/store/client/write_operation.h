// A write or a deletion that two replicas must make durable.
#pragma once

#include <optional>

#include "store/client/quorum_operation.h"

namespace keylease::store {

// Returns whether the acknowledgments of two slots prove two durable copies. They do not if one
// replica has heard from a newer incarnation of the other, which may have lost its disk and caught
// up before the write arrived.
bool AreAcknowledgmentsConsistent(size_t first_slot, const v1::StoreResponse& first,
                                  size_t second_slot, const v1::StoreResponse& second);

class WriteOperation final : public QuorumOperation {
 public:
  WriteOperation(Request request, StoreClient::StatusCallback done)
      : QuorumOperation(std::move(request)), done_(std::move(done)) {}

 private:
  Completion HandleReply(size_t slot, Reply reply) override;
  Completion MakeFailure(const absl::Status& status) override;
  bool PrepareRetry(size_t slot) override;
  Completion HandleAcknowledgment(size_t slot, v1::StoreResponse response);

  StoreClient::StatusCallback done_;
  std::array<std::optional<v1::StoreResponse>, kReplicaCount> acknowledgments_;
  std::array<bool, kReplicaCount> is_inconsistent_{};
  std::array<absl::Status, kReplicaCount> refusals_;
};

}  // namespace keylease::store
