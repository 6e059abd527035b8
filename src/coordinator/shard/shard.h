// Owns the durable records of a set of tenants during one term, and serves their requests.
#pragma once

#include "coordinator/shard/audit_archive.h"
#include "coordinator/shard/circuit_leases.h"
#include "coordinator/shard/circuit_registry.h"
#include "coordinator/shard/generation_manager.h"
#include "coordinator/shard/job_manager.h"
#include "coordinator/shard/key_collector.h"
#include "coordinator/shard/retention.h"
#include "coordinator/shard/run_sweeper.h"
#include "coordinator/shard/study_events.h"
#include "coordinator/shard/tenant_eraser.h"
#include "coordinator/shard/tombstone_merger.h"
#include "keylease/v1/node.pb.h"

namespace keylease::coordinator {

// It knows neither workers nor gateways. Destroy it when its session ends. Not thread-safe.
class Shard {
 public:
  // `records` must be durable.
  Shard(ShardContext context, const v1::ClusterSettings& settings, ShardRecords records);

  // For the requests that JobManager does not take. May move from `request`. A cancellation leaves
  // the request applied either wholly or not at all.
  Task<v1::TenantResponse> HandleRequest(v1::TenantRequest& request);

  JobManager& GetJobs() { return jobs_; }
  // Gives the records that depend on the batches of `scope` keys of their own.
  void Checkpoint(BatchLog::Scope scope);
  void ReapplyLedger(const v1::Ledger& keys) {
    generations_.ReapplyLedger(keys);
    registry_.ReapplyAcknowledgedRetention();
    registry_.ReapplyPublishedTargets();
  }
  // Returns null for an unknown tenant. The record may not be durable yet.
  const v1::TenantRecord* FindTenant(const std::string& name) {
    const v1::TenantRecord* const tenant = registry_.FindTenant(name).value_or(nullptr);
    if (tenant != nullptr) registry_.VerifyTenant(*tenant);
    return tenant;
  }
  const std::map<std::string, v1::TenantRecord>& GetTenants() const {
    return registry_.GetTenants();
  }
  // The size of the tenant's job records and audit events that have not been archived.
  uint64_t CountRecentBytes(const std::string& tenant);

  // These finish once their result is durable.
  Task<absl::StatusOr<v1::TenantRecord>> ReadTenant(const std::string& name) {
    return CopyDurableTenant(registry_.FindTenant(name));
  }
  Task<absl::StatusOr<v1::TenantRecord>> CreateTenant(const v1::CreateTenantRequest& request);
  Task<absl::StatusOr<v1::TenantRecord>> UpdateTenant(const v1::UpdateTenantRequest& request);
  // Sets the tenants and the counts of jobs.
  Task<v1::GetShardResponse> DescribeTenants();
  // Finishes once the stores hold every job that has an outcome now, and all else but open jobs.
  // A call with the nonzero `flush_id` of an earlier one waits only for what that one has started.
  // Returns the `refused_objects` of the response.
  Task<RefusedPage> Flush(v1::GetShardRequest request);

 private:
  using Result = absl::StatusOr<v1::TenantResponse>;

  Task<void> WaitUntilStored(RefusalPolicy policy);
  Task<void> WaitForFlush(uint64_t flush_id, RefusalPolicy policy);
  Task<void> RunFlush(uint64_t flush_id, RefusalPolicy policy);
  Task<Result> RunOperation(v1::TenantRequest& request);
  Task<Result> ReturnWhenDurable(Result result);
  Task<absl::StatusOr<v1::TenantRecord>> CopyDurableTenant(
      absl::StatusOr<v1::TenantRecord*> tenant);

  const ShardContext context_;
  Registry registry_;
  RecordBackup backup_{context_, registry_};
  HomeGroupWriter home_group_writer_{context_, registry_, backup_};
  DefinitionLoader definitions_{context_};
  CircuitVersions versions_{context_.stores};
  JobTable table_;
  StateIndex states_{context_, registry_, table_, home_group_writer_};
  JobArchive archive_{context_, table_, states_};
  InputTracker inputs_{context_, registry_};
  Archiver archiver_{context_, registry_, table_, inputs_, home_group_writer_, states_};
  ResponseQueue responses_{context_, registry_.GetBatchLog()};
  const ShardParts parts_{context_, registry_, backup_, definitions_, versions_,
                          table_,   archive_,  inputs_, archiver_,    responses_};
  JobManager jobs_{parts_};
  GenerationManager generations_;
  CircuitLeases circuit_leases_;
  RetentionSweeper retention_{parts_, jobs_};
  TombstoneMerger tombstone_merger_{context_, registry_, table_, states_};
  RunSweeper run_sweeper_{context_, registry_, table_, archive_};
  KeyCollector key_collector_{context_, registry_, backup_};
  CircuitRegistry circuits_{context_, registry_, backup_};
  AuditArchive audit_archive_{context_, registry_, home_group_writer_};
  TenantEraser eraser_{parts_, jobs_};
  RecentStudies recent_studies_;
  // By `flush_id`, whether a recent flush is still running.
  std::map<uint64_t, bool> is_flush_running_;
  Condition flush_finished_{context_.runtime};
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
