// What a gateway's handlers share.
#pragma once

#include <map>
#include <memory>

#include "ckks/ring/parameters.h"
#include "gateway/catalog.h"
#include "gateway/coordinator_client.h"
#include "gateway/held_inputs.h"
#include "gateway/limits/tenant_limits.h"
#include "keylease/v1/keys.pb.h"
#include "keylease/v1/node.pb.h"
#include "keylease/v1/plan.pb.h"
#include "runtime/lru_cache.h"
#include "store/client/object_store.h"
#include "store/client/store_monitor.h"

namespace keylease::gateway {

// A plan with its parameters, whose validation is too slow to repeat for each job.
struct LoadedPlan {
  v1::Plan plan;
  ckks::Parameters parameters;
};

// The stored plan or the refusal that a compilation gave, by a key that names all its inputs.
using CompilationCache = LruCache<std::string, absl::StatusOr<v1::ObjectReference>>;

// How much a gateway may add to a key upload before it counts the uploaded keys again.
struct KeyAllowance {
  uint64_t key_count = 0;
  uint64_t byte_count = 0;
  TimePoint expiry_time;
};
// By the prefix of the upload's records.
using KeyAllowanceCache = LruCache<std::string, KeyAllowance>;

// Not thread-safe.
class Backend {
 public:
  // `compiler_program` is for RunCompilerProcess. Without it, as in a simulation, compilations run
  // in this process.
  Backend(Runtime& runtime, const v1::NodeConfig& config,
          std::unique_ptr<store::ObjectStore> stores, std::string compiler_program = "");

  Runtime& GetRuntime() const { return runtime_; }
  const v1::ClusterSettings& GetSettings() const { return settings_; }
  store::ObjectStore& GetStores() { return *stores_; }
  CoordinatorClient& GetCoordinator() { return coordinator_; }
  bool HasCoordinator() const { return coordinator_.IsAttached(); }
  Catalog& GetCatalog() { return catalog_; }
  HeldInputs& GetHeldInputs() { return held_inputs_; }
  TenantLimits& GetLimits() { return limits_; }
  const std::string& GetCompilerProgram() const { return compiler_program_; }
  CompilationCache& GetCompilations() { return compilations_; }
  // For work that outlasts its call.
  TaskGroup& GetBackgroundTasks() { return background_tasks_; }
  KeyAllowanceCache& GetKeyAllowances() { return key_allowances_; }

  // The workspace to which plans are fitted, or zero if it is unknown. The configuration file of an
  // earlier release may lack it, and then it is that of the largest worker that has attached.
  uint64_t GetMaxWorkspaceBytes() const;

  // Fails with UNAVAILABLE while the gateway reaches no quorum of any store group.
  absl::Status CheckStores() const { return store_monitor_.CheckAnyGroup(); }
  // Fails with UNAVAILABLE about a second after the tenant's coordinator or any store group has
  // stopped responding, which is long before the calls that wait for them fail.
  absl::Status CheckLinks(const std::string& tenant) const;

  // Tells the coordinator that an upload of the caller's tenant may be waiting for this gateway, so
  // that it does not count as interrupted. Sends at most two reports a second for a tenant.
  void ReportPendingPart(const Identity& caller);

  // For a new job, so it refuses a withdrawn model, and a plan that fails CheckEarlierPlan.
  // `tenant` is charged for the memory of a load.
  Task<absl::StatusOr<std::shared_ptr<const LoadedPlan>>> LoadPlan(std::string tenant,
                                                                   v1::ObjectReference reference);
  // Returns null unless LoadPlan has cached the plan. Does not refuse a withdrawn model.
  std::shared_ptr<const LoadedPlan> FindPlan(const std::string& tenant, const std::string& digest);
  // A manifest that a newer generation has just replaced gives UNAVAILABLE.
  Task<absl::StatusOr<std::shared_ptr<const v1::Manifest>>> LoadManifest(
      v1::ObjectReference reference);
  bool IsManifestCached(const std::string& name) { return manifests_.Find(name) != nullptr; }

 private:
  using PlanCache = LruCache<std::string, LoadedPlan>;
  using ManifestCache = LruCache<std::string, v1::Manifest>;

  void HandleUpdate(const v1::CoordinatorToGateway& message);
  Task<absl::Status> CheckCertificateAtCoordinator(Identity caller);
  Task<absl::StatusOr<PlanCache::Entry>> ReadPlan(std::string tenant,
                                                  v1::ObjectReference reference);
  Task<absl::StatusOr<ManifestCache::Entry>> ReadManifest(v1::ObjectReference reference);

  Runtime& runtime_;
  const v1::ClusterSettings settings_;
  const std::string compiler_program_;
  uint64_t reported_workspace_bytes_ = 0;
  const std::unique_ptr<store::ObjectStore> stores_;
  store::StoreMonitor store_monitor_;
  TenantLimits limits_;
  // These two are by object name, which contains the digest.
  PlanCache plans_;
  ManifestCache manifests_;
  CompilationCache compilations_;
  KeyAllowanceCache key_allowances_;
  // By tenant, the earliest time of the next report.
  std::map<std::string, TimePoint> pending_part_report_times_;
  CoordinatorClient coordinator_;
  Catalog catalog_{runtime_, coordinator_};
  HeldInputs held_inputs_{runtime_, coordinator_, limits_};
  TaskGroup background_tasks_;
};

}  // namespace keylease::gateway
