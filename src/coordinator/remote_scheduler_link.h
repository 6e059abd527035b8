// The shard's end of the link to the scheduler in another process. shard_links.h has the other end.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "coordinator/scheduler_link.h"
#include "keylease/v1/shard.pb.h"
#include "net/frames/coordinator_link.h"
#include "runtime/synchronization.h"

namespace keylease::coordinator {

// The scheduler drops a link's jobs when the connection ends, so each attachment sends the open
// jobs, the weights and the minimum generations again. While detached, every job is admitted.
//
// A standby keeps the link too: it shows whether the node reaches the scheduler, and a takeover
// need not search for it.
class RemoteSchedulerLink final : public SchedulerLink {
 public:
  using TopologyHandler =
      std::function<void(const std::vector<v1::StoreGroup>&, const v1::NodeDirectory&)>;

  // `coordinators` are those of the main shard, and `shard` is this node's.
  RemoteSchedulerLink(Runtime& runtime, std::vector<Endpoint> coordinators, std::string shard);

  // Calls `handler`, which may be null, with the main shard's durable store groups and directory:
  // now, and before any completion that names a new group.
  void WatchTopology(TopologyHandler handler);
  // For the heartbeats: whether this coordinator leads its shard.
  void SetLeader(bool is_leader) { heartbeat_.set_is_leader(is_leader); }
  // Whether the link has ended, and an echo of several packets has then failed. Small messages
  // suffice for a new attachment, which lasts only until the first large one.
  bool LosesLargeMessages() const { return has_echo_failed_; }

  void Reset(CompletionHandler handle_completion) override;
  void SetTenantWeight(const std::string& tenant, double weight) override;
  bool IsResponsive() const override { return link_.IsAttached() && !link_.IsSuspected(); }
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
  // Empty if the connection has ended first.
  using Response = std::optional<v1::SchedulerResponse>;

  struct OpenJob {
    scheduler::JobSubmission submission;
    // Each attachment may have started an attempt that has stored a result.
    int send_count = 0;
    // `sent_call_count_` after the call that has added it.
    uint64_t call_number = 0;
  };
  struct AdmissionDecision {
    absl::Status status;
    TimePoint time = TimePoint::min();
    size_t use_count = 0;
  };
  // A plan and a manifest that the scheduler has, until this node frees either.
  struct Definition {
    uint64_t id = 0;
    std::weak_ptr<const v1::Plan> plan;
    std::weak_ptr<const v1::Manifest> manifest;
    // By the bit width of the job's chunk count.
    std::map<int, AdmissionDecision> decisions;
  };
  using DefinitionKey = std::pair<const v1::Plan*, const v1::Manifest*>;

  // These five require an attachment.
  v1::SchedulerCall& AddCall();
  Definition& SendDefinition(const std::shared_ptr<const v1::Plan>& plan,
                             const std::shared_ptr<const v1::Manifest>& manifest);
  void SendJob(OpenJob& job);
  void SendWeight(const std::string& tenant, double weight);
  void SendMinimumGeneration(const std::string& tenant, uint64_t generation);

  Task<Response> CallScheduler(v1::SchedulerCall call);
  void RemoveFreedDefinitions();
  void HandleAttach();
  void HandleMessage(v1::SchedulerToShard& message);
  void HandleDetach();
  // Sends echo requests to the attached coordinator until one succeeds.
  Task<void> VerifyLink();

  Runtime& runtime_;
  v1::Heartbeat heartbeat_;
  // Of the latest admission that the scheduler has refused.
  TimePoint refusal_time_ = TimePoint::min();
  CompletionHandler handle_completion_;
  PlacementHandler handle_placement_;
  TopologyHandler handle_topology_;
  std::vector<v1::StoreGroup> store_groups_;
  v1::NodeDirectory directory_;
  std::map<JobKey, OpenJob> open_jobs_;
  // These two are by tenant.
  std::map<std::string, double> weights_;
  std::map<std::string, uint64_t> minimum_generations_;
  // These three belong to the current attachment.
  uint64_t sent_call_count_ = 0;
  std::map<DefinitionKey, Definition> definitions_;
  std::map<uint64_t, Promise<Response>> pending_calls_;
  // For calls and definitions.
  uint64_t next_id_ = 1;
  bool is_verifying_ = false;
  bool has_echo_failed_ = false;
  Condition attached_{runtime_};
  net::CoordinatorLink<v1::SchedulerToShard, v1::ShardToScheduler> link_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
