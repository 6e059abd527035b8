#include "coordinator/shard_host.h"

namespace keylease::coordinator {
namespace {

// Sends the commits of one iteration of its loop together, and waits once for all their callers.
class RemoteMetadataLink final : public MetadataLink {
 public:
  // `target` is used only through `bridge`.
  RemoteMetadataLink(Runtime& runtime, BridgeEnd& bridge, CellRegistry& target)
      : runtime_(runtime),
        bridge_(bridge),
        target_(&target),
        epoch_(target.GetEpoch()),
        cell_time_origin_(target.GetCellTimeOrigin()) {}

  uint64_t GetEpoch() const override { return epoch_; }
  uint64_t GetCellTimeMs() const override {
    return (runtime_.GetTime() - cell_time_origin_) / std::chrono::milliseconds(1);
  }

  void Commit(std::vector<metadata::Mutation> mutations) override {
    GetBatch().commits.push_back(std::move(mutations));
  }

  Task<void> WaitUntilDurable() override {
    Future<> durable(runtime_);
    GetBatch().waiters.push_back(durable.GetPromise());
    co_await durable;
  }

  Task<void> WaitUntilCompared() override {
    return bridge_.Call([target = target_] { return target->WaitUntilCompared(); });
  }

 private:
  struct Batch {
    std::vector<std::vector<metadata::Mutation>> commits;
    std::vector<Promise<>> waiters;
  };

  Batch& GetBatch() {
    if (!batch_) {
      batch_.emplace();
      tasks_.Spawn(SendBatch());
    }
    return *batch_;
  }

  Task<void> SendBatch() {
    co_await Yield(runtime_);
    Batch batch = *std::exchange(batch_, std::nullopt);
    bridge_.Send([target = target_, commits = std::move(batch.commits)]() mutable {
      for (std::vector<metadata::Mutation>& mutations : commits)
        target->Commit(std::move(mutations));
    });
    if (batch.waiters.empty()) co_return;
    co_await bridge_.Call([target = target_] { return target->WaitUntilDurable(); });
    for (const Promise<>& waiter : batch.waiters) waiter.SetValue();
  }

  Runtime& runtime_;
  BridgeEnd& bridge_;
  CellRegistry* const target_;
  const uint64_t epoch_;
  const TimePoint cell_time_origin_;
  std::optional<Batch> batch_;
  TaskGroup tasks_;
};

class RemoteSchedulerLink final : public SchedulerLink {
 public:
  // `target` is used only through `bridge`.
  RemoteSchedulerLink(BridgeEnd& bridge, SchedulerLink& target)
      : bridge_(bridge), target_(&target) {}

  Task<absl::Status> CheckAdmission(const v1::JobHeader& header,
                                    const std::shared_ptr<const v1::Plan>& plan,
                                    const std::shared_ptr<const v1::Manifest>& manifest) override {
    return bridge_.Call([target = target_, header = header, plan = plan, manifest = manifest] {
      return target->CheckAdmission(header, plan, manifest);
    });
  }

  void AddJob(scheduler::JobSubmission submission) override {
    bridge_.Send([target = target_, submission = std::move(submission)]() mutable {
      target->AddJob(std::move(submission));
    });
  }

  Task<std::optional<scheduler::JobCompletion>> RemoveJob(const v1::JobHeader& header) override {
    return bridge_.Call([target = target_, header = header] { return target->RemoveJob(header); });
  }

  Task<JobProgress> GetJobProgress(const v1::JobHeader& header) override {
    return bridge_.Call(
        [target = target_, header = header] { return target->GetJobProgress(header); });
  }

  Task<void> PrefetchGeneration(std::shared_ptr<const v1::Manifest> manifest,
                                v1::ObjectReference reference) override {
    return bridge_.Call([target = target_, manifest, reference] {
      return target->PrefetchGeneration(manifest, reference);
    });
  }

  void SetMinimumGeneration(const std::string& tenant, uint64_t generation) override {
    bridge_.Send([target = target_, tenant, generation] {
      target->SetMinimumGeneration(tenant, generation);
    });
  }

  Task<void> WaitForMinimumGeneration(std::string tenant) override {
    return bridge_.Call(
        [target = target_, tenant] { return target->WaitForMinimumGeneration(tenant); });
  }

 private:
  BridgeEnd& bridge_;
  SchedulerLink* const target_;
};

}  // namespace

ShardHost::ShardHost(const Dependencies& dependencies, Runtime* own_runtime, CellRecords records)
    : own_runtime_(own_runtime) {
  Runtime& runtime = own_runtime != nullptr ? *own_runtime : dependencies.runtime;
  MetadataLink* metadata = &dependencies.cell;
  SchedulerLink* scheduler = &dependencies.scheduler;
  if (own_runtime != nullptr) {
    std::tie(bridge_, shard_end_) = BridgeEnd::Connect(dependencies.runtime, runtime);
    shard_->remote_metadata =
        std::make_unique<RemoteMetadataLink>(runtime, *shard_end_, dependencies.cell);
    shard_->remote_scheduler = std::make_unique<RemoteSchedulerLink>(*shard_end_, *scheduler);
    metadata = shard_->remote_metadata.get();
    scheduler = shard_->remote_scheduler.get();
  }
  auto start_shard = [hosted = shard_.get(), &runtime, metadata, scheduler,
                      config = dependencies.config,
                      create_store_client = dependencies.create_store_client,
                      records = std::move(records)]() mutable {
    hosted->stores = create_store_client(runtime, /*is_background=*/true);
    hosted->stores->SetGroups(
        {records.cell.store_groups().begin(), records.cell.store_groups().end()});
    hosted->shard.emplace(
        ShardContext{runtime, *metadata, *hosted->stores, *scheduler, config.node().cell()},
        config.settings(), std::move(records));
  };
  bridge_ ? bridge_->Send(std::move(start_shard)) : start_shard();
}

ShardHost::~ShardHost() {
  if (!bridge_) return;
  bridge_->Close();
  // A destructor closes the other end, since a simulated crash discards the callback.
  struct Remains {
    BridgeEnd::Pointer end;
    std::unique_ptr<HostedShard> shard;
    ~Remains() { end->Close(); }
  };
  own_runtime_->Post(
      [remains = std::make_shared<Remains>(std::move(shard_end_), std::move(shard_))]() mutable {
        remains = nullptr;
      });
}

}  // namespace keylease::coordinator
