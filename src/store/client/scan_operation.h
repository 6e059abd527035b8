// A quorum read of a range of names.
#pragma once

#include <optional>
#include <vector>

#include "store/client/quorum_operation.h"

namespace keylease::store {

// Merges the pages of two caught-up replicas, or of three if two disagree.
class ScanOperation final : public QuorumOperation {
 public:
  // An object is returned if `required_copy_count` replicas have it. With 2, an object that only
  // one of two reachable replicas has is first copied, so that every later read sees it too.
  ScanOperation(Request request, size_t required_copy_count, StoreClient::Callback<ScanResult> done)
      : QuorumOperation(std::move(request)),
        required_copy_count_(required_copy_count),
        done_(std::move(done)) {}

 private:
  using Versions = std::array<const v1::StoredObject*, kReplicaCount>;

  Completion HandleReply(size_t slot, Reply reply) override;
  Completion MakeFailure(const absl::Status& status) override;
  bool PrepareRetry(size_t slot) override;
  // Returns nothing if the pages leave a name undecided.
  std::optional<ScanResult> MergePages();
  // Appends the object, if it exists, and returns whether the name is decided.
  bool ResolveName(const Versions& versions, std::vector<Object>& objects);

  const size_t required_copy_count_;
  StoreClient::Callback<ScanResult> done_;
  std::array<std::optional<v1::StorePage>, kReplicaCount> pages_;
  std::string undecided_name_;
};

}  // namespace keylease::store
