// Runs the scheduler, and connects it to the workers and to the shards.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "coordinator/peer_set.h"
#include "coordinator/scheduler_link.h"
#include "keylease/v1/coordinator.pb.h"
#include "keylease/v1/node.pb.h"

namespace keylease::coordinator {

absl::StatusOr<std::unique_ptr<scheduler::Scheduler>> CreateScheduler(
    const v1::ClusterSettings& settings, uint64_t epoch);

class LocalSchedulerLink;

// Shards call it through a LocalSchedulerLink each. Not thread-safe.
class Dispatcher {
 public:
  Dispatcher(Runtime& runtime, uint64_t epoch, std::unique_ptr<scheduler::Scheduler> scheduler);

  // A process replaces a responsive one of the same name only if the worker's address reaches it.
  void AttachWorker(net::Connection connection);
  void AppendResponsiveWorkers(std::vector<Identity>& identities) const {
    links_.AppendResponsivePeers(identities);
  }
  v1::PoolSnapshot GetSnapshot() const { return scheduler_->GetSnapshot(); }
  void SetOverloaded(bool is_overloaded) { scheduler_->SetOverloaded(is_overloaded); }
  // See CoordinatorToGateway.max_workspace_bytes.
  uint64_t GetMaxWorkspaceBytes() const { return max_workspace_bytes_; }
  // `handler` is called whenever GetMaxWorkspaceBytes has grown.
  void WatchMaxWorkspace(std::function<void()> handler) {
    handle_workspace_growth_ = std::move(handler);
  }
  // Applies the store groups and the draining workers of `shard`, which must be durable.
  void SetShard(const v1::ShardRecord& shard);

 private:
  friend class LocalSchedulerLink;

  using Links = PeerSet<v1::WorkerToCoordinator, v1::CoordinatorToWorker>;

  struct Worker {
    Links::Peer* link;
    // Those whose minimum generation it has not confirmed.
    std::set<std::string> unconfirmed_tenants;
    v1::Peer peer;
  };

  // A job has two owners while its tenant moves, or while a deposed leader is still attached. Each
  // gets the completion, and the scheduler drops the job when the last has removed it.
  struct JobOwners {
    absl::InlinedVector<LocalSchedulerLink*, 1> links;
    // Set if the job was added with a held input. Its result then belongs to one admission, so it
    // has one owner.
    std::shared_ptr<v1::JobRecord> held_record;
  };

  Task<void> AttachIfAddressReaches(net::Connection connection);
  void SendInitialState(Links::Peer& link);
  void HandleMessage(Links::Peer& link, v1::WorkerToCoordinator& message);
  void HandleDetach(Links::Peer& link);
  void HandleSilenceChange(Links::Peer& link);
  void UpdateMaxWorkspace(const v1::WorkerHello& hello);
  void ApplyDraining(const std::string& worker_name);
  void SetMinimumGeneration(const std::string& tenant, uint64_t generation);
  void DeliverPlacements(const v1::WorkerCommand& command, const v1::Peer& worker);
  void DeliverCompletion(scheduler::JobCompletion completion);
  void RequestAdvance();
  Task<void> RunScheduler();

  Runtime& runtime_;
  const uint64_t epoch_;
  const TimePoint start_time_ = runtime_.GetTime();
  const std::unique_ptr<scheduler::Scheduler> scheduler_;
  v1::ShardRecord shard_;
  uint64_t max_workspace_bytes_ = 0;
  // Whether a worker has attached in this term.
  bool has_had_worker_ = false;
  std::function<void()> handle_workspace_growth_;
  // By tenant.
  std::map<std::string, uint64_t> minimum_generations_;
  // Those that have sent their hello, by name.
  absl::flat_hash_map<std::string, Worker> workers_;
  absl::flat_hash_map<JobKey, JobOwners> job_owners_;
  // The jobs that were removed between their completion and its delivery. A job that is added again
  // must not get it, because the results of a provisional run that has been stopped are deleted.
  std::multiset<JobKey> discarded_completions_;
  // The calls that have changed the scheduler since its last Advance.
  size_t event_count_ = 0;
  Condition has_events_{runtime_};
  Condition advanced_{runtime_};
  Links links_;
  TaskGroup tasks_;
};

// Its destructor removes its jobs. The dispatcher must outlive it.
class LocalSchedulerLink final : public SchedulerLink {
 public:
  explicit LocalSchedulerLink(Dispatcher& dispatcher) : dispatcher_(dispatcher) {}
  LocalSchedulerLink(const LocalSchedulerLink&) = delete;
  ~LocalSchedulerLink() override { Reset(nullptr); }

  void Reset(CompletionHandler handle_completion) override;
  void SetTenantWeight(const std::string& tenant, double weight) override;
  bool IsResponsive() const override { return true; }
  void WatchPlacements(PlacementHandler handle_placement) override {
    handle_placement_ = std::move(handle_placement);
  }
  void ReplaceHeldInput(const v1::JobRecord& record) override;
  std::optional<absl::Status> TryCheckAdmission(
      const v1::JobHeader& header, const std::shared_ptr<const v1::Plan>& plan,
      const std::shared_ptr<const v1::Manifest>& manifest) override;
  Task<absl::Status> CheckAdmission(const v1::JobHeader& header,
                                    const std::shared_ptr<const v1::Plan>& plan,
                                    const std::shared_ptr<const v1::Manifest>& manifest) override;
  void AddJob(scheduler::JobSubmission submission) override;
  Task<std::optional<scheduler::JobCompletion>> RemoveJob(const v1::JobHeader& header) override;
  Task<JobProgress> GetJobProgress(const v1::JobHeader& header) override;
  Task<void> PrefetchGeneration(std::shared_ptr<const v1::Manifest> manifest,
                                v1::ObjectReference reference) override;
  void SetMinimumGeneration(const std::string& tenant, uint64_t generation) override;
  Task<void> WaitForMinimumGeneration(std::string tenant) override;

 private:
  friend class Dispatcher;

  // Returns what the scheduler does if this link was the job's only owner.
  std::optional<scheduler::JobCompletion> DisownJob(const JobKey& key);

  Dispatcher& dispatcher_;
  scheduler::Scheduler& scheduler_ = *dispatcher_.scheduler_;
  CompletionHandler handle_completion_;
  PlacementHandler handle_placement_;
};

}  // namespace keylease::coordinator
