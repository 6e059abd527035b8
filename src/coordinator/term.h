// The active coordinator of a cell, from its election until it loses the lead.
#pragma once

#include <functional>
#include <memory>

#include "base/digest.h"
#include "base/identifiers.h"
#include "coordinator/admission_control.h"
#include "coordinator/collector.h"
#include "coordinator/generation_manager.h"
#include "coordinator/job_manager.h"
#include "coordinator/key_collector.h"
#include "coordinator/retention.h"
#include "coordinator/stream_set.h"
#include "coordinator/tombstone_merger.h"
#include "coordinator/worker_pool.h"
#include "keylease/v1/node.pb.h"

namespace keylease::coordinator {

absl::StatusOr<std::unique_ptr<scheduler::Scheduler>> CreateScheduler(
    const v1::ClusterSettings& settings, uint64_t epoch);

class Term {
 public:
  using GatewayStreams = StreamSet<v1::GatewayToCoordinator, v1::CoordinatorToGateway>;

  // The references must outlive the term.
  static absl::StatusOr<std::unique_ptr<Term>> Start(const v1::NodeConfig& config,
                                                     metadata::CellSession& session,
                                                     store::StoreClient& stores,
                                                     ObjectCaches& caches, CellRecords records);
  ~Term();

  // These three are thread-safe.
  TermContext& GetContext() { return context_; }
  GatewayStreams& GetGatewayStreams() { return gateways_; }
  WorkerPool::Streams& GetWorkerStreams() { return workers_.GetStreams(); }

  // The operator's calls, for use on the loop. Answer them only when their effect is durable.
  absl::StatusOr<v1::TenantRecord> CreateTenant(const v1::CreateTenantRequest& request);
  absl::StatusOr<v1::TenantRecord> UpdateTenant(const v1::UpdateTenantRequest& request);
  absl::StatusOr<v1::CellRecord> AddStoreGroup(const v1::StoreGroup& group);
  absl::StatusOr<v1::CellRecord> SetWorkerDraining(const v1::SetWorkerDrainingRequest& request);
  absl::StatusOr<v1::GetCellResponse> GetCell(const v1::GetCellRequest& request);

 private:
  Term(const v1::NodeConfig& config, metadata::CellSession& session, store::StoreClient& stores,
       ObjectCaches& caches, std::unique_ptr<scheduler::Scheduler> scheduler, CellRecords& records);

  absl::Status Recover();
  absl::StatusOr<v1::TenantRecord> PublishTenant(const absl::StatusOr<v1::TenantRecord*>& tenant);
  void SendInitialGatewayState(const GatewayStreams::PeerPointer& peer);
  void HandleGatewayMessage(const GatewayStreams::PeerPointer& peer,
                            v1::GatewayToCoordinator& message);
  void HandleRequest(v1::TenantRequest& request, Reply reply);
  // With `circuit_name`, the reply has no other circuit.
  void ReplyWithTenant(const absl::Status& status, v1::TenantRecord& tenant,
                       const std::optional<std::string>& circuit_name, Reply reply);
  // Calls `handle` with the job, or replies with the reason why there is none.
  void VisitJob(const v1::TenantRecord& tenant, const std::string& job_id, Reply reply,
                std::function<void(const JobPointer&, Reply)> handle);
  void FinishBatch();

  const v1::NodeConfig& config_;
  const std::string upload_token_key_ = GenerateRandomBytes(kDigestSize);
  const std::unique_ptr<scheduler::Scheduler> scheduler_;
  TermContext context_;
  Registry registry_;
  JobTable table_;
  RecordBackup backup_{context_, registry_};
  AdmissionNumbers admission_numbers_{context_.GetEpoch()};
  Collector collector_{context_, registry_, table_, admission_numbers_};
  const JobManager::Dependencies dependencies_;
  JobManager jobs_{dependencies_};
  AdmissionControl admissions_{dependencies_, jobs_};
  RetentionSweeper retention_{context_, registry_, table_, jobs_};
  TombstoneMerger tombstone_merger_{context_, registry_, table_};
  KeyCollector key_collector_{context_, registry_, backup_};
  WorkerPool workers_{context_, registry_, *scheduler_};
  GenerationManager generations_;
  GatewayStreams gateways_;
  // The earliest timer that was set for the scheduler.
  EventLoop::Clock::time_point wake_time_;
};

}  // namespace keylease::coordinator
