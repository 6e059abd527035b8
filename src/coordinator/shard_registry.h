// The cell's own record, and its copy in the stores.
#pragma once

#include <string>

#include "coordinator/metadata_link.h"
#include "keylease/v1/coordinator.pb.h"
#include "keylease/v1/tenant.pb.h"
#include "metadata/shard_session.h"
#include "store/client/object_store.h"

namespace keylease::coordinator {

// Each mutating method queues the commit of its change. The cell time is committed and copied every
// few seconds. Not thread-safe.
class CellRegistry final : public MetadataLink {
 public:
  // `cell` must be durable.
  CellRegistry(Runtime& runtime, metadata::CellSession& session, store::ObjectStore& stores,
               std::string cell_name, v1::CellRecord cell);

  const v1::CellRecord& GetCell() const { return cell_; }
  // Succeeds without change if the group exists with the same addresses.
  absl::Status AddStoreGroup(const v1::StoreGroup& group);
  // Adds the group, or replaces a membership of an earlier epoch. Returns whether it did either.
  bool AdoptStoreGroup(const v1::StoreGroup& group);
  absl::Status SetWorkerDraining(const v1::SetWorkerDrainingRequest& request);

  uint64_t GetEpoch() const override { return session_.GetEpoch(); }
  void Commit(std::vector<metadata::Mutation> mutations) override {
    session_.Commit(std::move(mutations));
    has_later_commit_ = true;
  }
  Task<void> WaitUntilDurable() override { return session_.WaitUntilDurable(); }
  uint64_t GetCellTimeMs() const override;
  Task<void> WaitUntilCompared() override;
  absl::Status CheckCompared() const override;
  uint64_t CommitCellTime() override;
  Task<void> WaitUntilCellCopied(uint64_t revision) override;

 private:
  void CommitCell();
  void CommitCellIfDue();
  Task<void> CompareWithStores();
  Task<void> CopyChanges();

  Runtime& runtime_;
  metadata::CellSession& session_;
  store::ObjectStore& stores_;
  const std::string cell_name_;
  v1::CellRecord cell_;
  // The time at which the cell time was zero, had this term lasted since.
  const TimePoint cell_time_origin_;
  uint64_t commit_count_ = 0;
  // The value of `commit_count_` that the copy in the stores has.
  uint64_t copied_revision_ = 0;
  // Whether another record has been committed since the cell's.
  bool has_later_commit_ = false;
  Condition changed_{runtime_};
  Condition copied_{runtime_};
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
