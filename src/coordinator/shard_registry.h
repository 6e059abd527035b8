// The shard's own record, and its copy in the stores.
#pragma once

#include <string>

#include "coordinator/message_checksum.h"
#include "coordinator/metadata_link.h"
#include "keylease/v1/coordinator.pb.h"
#include "keylease/v1/tenant.pb.h"
#include "metadata/shard_session.h"
#include "store/client/object_store.h"

namespace keylease::coordinator {

// Each mutating method queues the commit of its change. The shard time is committed and copied
// every few seconds. Not thread-safe.
class ShardRegistry final : public MetadataLink {
 public:
  // `shard` must be durable.
  ShardRegistry(Runtime& runtime, metadata::ShardSession& session, store::ObjectStore& stores,
                std::string shard_name, v1::ShardRecord shard);

  const v1::ShardRecord& GetShard() const { return shard_; }
  // Succeeds if the group exists with the same addresses. This and AdoptStoreGroup give all groups
  // the first restore epoch that they see.
  absl::Status AddStoreGroup(const v1::StoreGroup& group);
  // Adds the group, or replaces a membership of an earlier epoch. Returns whether anything changed.
  bool AdoptStoreGroup(const v1::StoreGroup& group);
  // Gives the group the `successor` and `is_merged` of `change`, neither of which can be undone.
  absl::Status DecommissionStoreGroup(const v1::StoreGroup& change);
  // For the main shard. Gives `directory` the next revision, unless nothing has changed.
  absl::Status SetDirectory(v1::NodeDirectory directory);
  // For the others. Returns false, without a change, unless `directory` has a later revision.
  bool AdoptDirectory(const v1::NodeDirectory& directory);
  absl::Status SetWorkerDraining(const v1::SetWorkerDrainingRequest& request);
  // Records what another `shard` has claimed in the stores. A `byte_count` of zero ends the claim.
  void SetSpaceClaim(const std::string& shard, uint64_t byte_count);

  uint64_t GetEpoch() const override { return session_.GetEpoch(); }
  void Commit(std::vector<metadata::Mutation> mutations) override {
    session_.Commit(std::move(mutations));
    has_later_commit_ = true;
  }
  void OpenCommit(metadata::CommitSealer seal) override {
    session_.OpenCommit(std::move(seal));
    has_later_commit_ = true;
  }
  Task<void> WaitUntilDurable() override { return session_.WaitUntilDurable(); }
  bool IsLinkCongested() const override { return session_.IsLinkCongested(); }
  void Close(absl::Status reason) override { session_.Close(std::move(reason)); }
  uint64_t GetShardTimeMs() const override;
  Task<void> WaitUntilCompared() override;
  absl::Status CheckCompared() const override;
  uint64_t CommitShardTime() override;
  Task<void> WaitUntilShardCopied(uint64_t revision) override;

 private:
  uint64_t GetRestoreEpoch() const;
  void SetRestoreEpoch(uint64_t restore_epoch);
  void VerifyShard();
  void CommitShard();
  void CommitShardIfDue();
  Task<void> CompareWithStores();
  Task<void> CopyChanges();

  Runtime& runtime_;
  metadata::ShardSession& session_;
  store::ObjectStore& stores_;
  const std::string shard_name_;
  v1::ShardRecord shard_;
  MessageChecksum<v1::ShardRecord> checksum_{shard_};
  // The time at which the shard time was zero, had this term lasted since.
  const TimePoint shard_time_origin_;
  uint64_t commit_count_ = 0;
  // The value of `commit_count_` that the copy in the stores has.
  uint64_t copied_revision_ = 0;
  // Whether another record has been committed since the shard's.
  bool has_later_commit_ = false;
  Condition changed_{runtime_};
  Condition copied_{runtime_};
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
