#include "coordinator/shard/generation_manager.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/logging.h"
#include "coordinator/shard/key_collector.h"
#include "runtime/combinators.h"
#include "tenancy/generation_identity.h"
#include "tenancy/key_restrictions.h"
#include "tenancy/object_names.h"
#include "tenancy/subscriptions.h"

namespace keylease::coordinator {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kTombstoneReadTimeout{300};
// A client repeats its commit until the prefetch has ended, so that outcome outlasts each request.
constexpr std::chrono::minutes kPrefetchRetention{10};
// The wait for workers that do not confirm. They can commit nothing, whatever they still hold.
constexpr milliseconds kWorkerTimeout{1000};
constexpr milliseconds kReplyTimeout{3000};
constexpr milliseconds kUploadLifetime = std::chrono::days(7);
constexpr int kMaxUploadCount = 8;
constexpr uint64_t kMaxGenerationIncrement = 1'000'000;
// Bounds the tenant's record while uploads are abandoned faster than their keys are deleted.
constexpr int kMaxCollectableCount = 16;

absl::Status MakeConflictError(const v1::TenantRecord& tenant,
                               const v1::GenerationIdentity& identity) {
  return MakeError(ErrorCode::kGenerationConflict,
                   fmt::format("keys of {} cannot be used: tenant {} is at {}, and another upload "
                               "has replaced this one; run `keylease keys generate` again if new "
                               "keys are still needed",
                               DescribeGeneration(identity), tenant.name(),
                               DescribeGeneration(tenant.current().identity())));
}

// Whether a commit can make `identity` the next generation.
bool IsCandidate(const v1::TenantRecord& tenant, const v1::GenerationIdentity& identity) {
  const auto has_identity = [&](const auto& record) {
    return IsSameGeneration(record.identity(), identity);
  };
  return has_identity(tenant.prepared()) || std::ranges::any_of(tenant.uploads(), has_identity);
}

bool IsKnownIdentity(const v1::TenantRecord& tenant, const v1::GenerationIdentity& identity) {
  return IsSameGeneration(identity, tenant.current().identity()) || IsCandidate(tenant, identity);
}

// Removes `identity` from the candidates, and keeps its keys.
void RemoveCandidate(const v1::GenerationIdentity& identity, v1::TenantRecord& tenant) {
  if (IsSameGeneration(identity, tenant.prepared().identity())) tenant.clear_prepared();
  auto& uploads = *tenant.mutable_uploads();
  const auto upload = std::ranges::find_if(uploads, [&](const v1::KeyUpload& other) {
    return IsSameGeneration(other.identity(), identity);
  });
  if (upload != uploads.end()) uploads.erase(upload);
}

void AbandonPreparedGeneration(v1::TenantRecord& tenant) {
  if (!tenant.has_prepared()) return;
  tenant.add_collectable_secret_key_ids(tenant.prepared().identity().secret_key_id());
  tenant.clear_prepared();
}

absl::Status MakeReusedSecretError(const v1::GenerationIdentity& identity) {
  return MakeError(ErrorCode::kGenerationConflict,
                   fmt::format("the secret key of {} has been retired or abandoned, and cannot be "
                               "used again; generate a new secret",
                               DescribeGeneration(identity)));
}

v1::AuditEvent MakeKeyEvent(v1::AuditAction action,
                            const v1::TenantRequest::CommitManifest& request) {
  return MakeEvent(action, request.certificate_serial(),
                   fmt::format("generation {}", request.generation().identity().generation()),
                   request.immediate() ? "immediate" : "");
}

// Returns whether the record has changed.
bool AddRestrictions(const v1::KeyRestrictions& added, v1::TenantRecord& tenant) {
  v1::KeyRestrictions restrictions = tenant.key_restrictions();
  if (!MergeCommittedRestrictions(added, restrictions)) return false;
  *tenant.mutable_key_restrictions() = std::move(restrictions);
  return true;
}

void SetCurrentManifest(const v1::TenantRequest::CommitManifest& request,
                        v1::TenantRecord& tenant) {
  *tenant.mutable_current() = request.generation();
  AddRestrictions(request.key_restrictions(), tenant);
  auto& pending_circuits = *tenant.mutable_pending_circuits();
  for (const std::string& name : request.runnable_circuit_names()) {
    if (!pending_circuits.contains(name)) continue;
    v1::ObjectReference& registered = (*tenant.mutable_circuits())[name];
    AddSubscription(tenant, name, registered);
    registered = pending_circuits.at(name);
    pending_circuits.erase(name);
  }
  tenant.set_circuit_revision(tenant.circuit_revision() + 1);
}

// A secret key's objects share one prefix, which is deleted as a whole, so it has one use only.
bool IsSecretKeyIdUsed(const v1::TenantRecord& tenant, const std::string& id) {
  const auto has_id = [&](const auto& record) { return record.identity().secret_key_id() == id; };
  const auto& collectable_ids = tenant.collectable_secret_key_ids();
  return has_id(tenant.current()) || has_id(tenant.retiring()) || has_id(tenant.prepared()) ||
         std::any_of(tenant.uploads().begin(), tenant.uploads().end(), has_id) ||
         std::find(collectable_ids.begin(), collectable_ids.end(), id) != collectable_ids.end();
}

}  // namespace

GenerationManager::GenerationManager(const ShardParts& parts, JobManager& jobs,
                                     std::chrono::seconds drain_timeout)
    : parts_(parts),
      context_(parts.context),
      jobs_(jobs),
      drain_timeout_(drain_timeout),
      progressed_(context_.runtime) {
  for (auto& [name, tenant] : parts_.registry.GetTenants()) {
    const uint64_t minimum_generation =
        (tenant.has_retiring() ? tenant.retiring() : tenant.current()).identity().generation();
    if (minimum_generation > 1) context_.scheduler.SetMinimumGeneration(name, minimum_generation);
    if (tenant.has_retiring()) tasks_.Spawn(RetireGeneration(tenant));
  }
}

void GenerationManager::ReapplyLedger(const v1::Ledger& keys) {
  for (auto& [name, tenant] : parts_.registry.GetTenants()) {
    const auto entry = keys.tenants().find(name);
    if (entry == keys.tenants().end() || tenant.state() != v1::TENANT_STATE_ACTIVE) continue;
    const uint64_t generation = entry->second.generation();
    const bool is_retired = generation > tenant.current().identity().generation() &&
                            generation >= tenant.min_generation();
    v1::KeyRestrictions restrictions = tenant.key_restrictions();
    if (is_retired || MergeCommittedRestrictions(entry->second.key_restrictions(), restrictions)) {
      parts_.registry.VerifyTenant(tenant);
    }
    if (is_retired) {
      tenant.set_min_generation(generation + 1);
      while (!tenant.uploads().empty()) AbandonOldestUpload(tenant);
      AbandonPreparedGeneration(tenant);
    }
    if (AddRestrictions(entry->second.key_restrictions(), tenant) || is_retired) {
      parts_.registry.CommitTenant(tenant);
      LogEvent(LogLevel::kWarning, "tenant_record_rolled_back",
               {{"tenant", name}, {"generation", generation}});
    }
    // Also if an earlier leader raised `min_generation`, and stopped before its jobs had failed.
    for (const uint64_t open_generation :
         {tenant.retiring().identity().generation(), tenant.current().identity().generation()}) {
      if (open_generation < tenant.min_generation()) jobs_.FailGeneration(name, open_generation);
    }
  }
}

Task<absl::Status> GenerationManager::BeginKeyUpload(v1::TenantRecord& tenant,
                                                     const v1::GenerationIdentity& identity) {
  if (IsKnownIdentity(tenant, identity)) co_return absl::OkStatus();
  if (IsSecretKeyIdUsed(tenant, identity.secret_key_id()))
    co_return MakeReusedSecretError(identity);
  // The tombstone of a collected secret's objects is permanent. If this read fails, the tombstone
  // refuses the secret's keys and manifest instead.
  const absl::StatusOr<v1::ObjectReference> object = co_await WithTimeout(
      context_.runtime, kTombstoneReadTimeout,
      store::StatInGroups(context_.stores, store::GetHomeGroups(tenant),
                          GetManifestEntryPrefix(tenant.name(), identity.secret_key_id())));
  if (HasErrorCode(object.status(), ErrorCode::kDeleted)) co_return MakeReusedSecretError(identity);
  co_return AddUpload(tenant, identity);
}

absl::Status GenerationManager::AddUpload(v1::TenantRecord& tenant,
                                          const v1::GenerationIdentity& identity) {
  if (IsKnownIdentity(tenant, identity)) return absl::OkStatus();
  if (identity.generation() < tenant.min_generation()) {
    return MakeError(ErrorCode::kGenerationConflict,
                     fmt::format("the cluster was restored, so generation {} may have been used; "
                                 "`keylease keys generate` creates generation {}",
                                 identity.generation(), tenant.min_generation()));
  }
  // A client skips the generations that it has used and a loss of metadata has forgotten. They may
  // have followed a restore, whose `min_generation` is its Unix time in milliseconds.
  const uint64_t current_generation = tenant.current().identity().generation();
  const uint64_t max_generation = std::max({current_generation, tenant.min_generation(),
                                            context_.runtime.GetUnixMilliseconds()}) +
                                  kMaxGenerationIncrement;
  if (identity.generation() <= current_generation || identity.generation() > max_generation ||
      IsSecretKeyIdUsed(tenant, identity.secret_key_id())) {
    return MakeConflictError(tenant, identity);
  }
  if (tenant.collectable_secret_key_ids_size() >= kMaxCollectableCount) {
    return MakeError(ErrorCode::kOverloaded,
                     fmt::format("the keys of {} earlier uploads of tenant {} are not deleted yet",
                                 tenant.collectable_secret_key_ids_size(), tenant.name()),
                     std::chrono::seconds(1));
  }
  parts_.registry.VerifyTenant(tenant);
  if (tenant.uploads_size() >= kMaxUploadCount) AbandonOldestUpload(tenant);
  v1::KeyUpload& upload = *tenant.add_uploads();
  *upload.mutable_identity() = identity;
  upload.set_expiry_unix_ms(context_.runtime.GetUnixMilliseconds() + kUploadLifetime.count());
  parts_.registry.CommitTenant(tenant);
  return absl::OkStatus();
}

Task<absl::Status> GenerationManager::PrepareGeneration(v1::TenantRecord& tenant,
                                                        const v1::PrepareKeysRequest& request,
                                                        std::string_view certificate) {
  const v1::GenerationIdentity& identity = request.generation().identity();
  if (!IsCandidate(tenant, identity)) co_return MakeConflictError(tenant, identity);
  if (!IsSameGeneration(identity, tenant.prepared().identity())) {
    if (tenant.has_prepared() && !request.discard_prepared()) {
      co_return MakeError(ErrorCode::kGenerationConflict,
                          fmt::format("tenant {} has prepared {} meanwhile", tenant.name(),
                                      DescribeGeneration(tenant.prepared().identity())));
    }
    std::vector<v1::AuditEvent> events;
    const auto add_event = [&](uint64_t generation, std::string detail) {
      events.push_back(MakeEvent(v1::AUDIT_ACTION_CHANGE_KEYS, certificate,
                                 fmt::format("generation {}", generation), std::move(detail)));
    };
    if (tenant.has_prepared()) add_event(tenant.prepared().identity().generation(), "discarded");
    add_event(identity.generation(), "prepared");
    parts_.registry.VerifyTenant(tenant);
    AbandonPreparedGeneration(tenant);
    RemoveCandidate(identity, tenant);
    *tenant.mutable_prepared() = request.generation();
    parts_.registry.CommitTenant(tenant, std::move(events));
    LogEvent(LogLevel::kInfo, "generation_prepared",
             {{"tenant", tenant.name()}, {"generation", identity.generation()}});
  }
  co_await parts_.backup.WaitUntilCopied(tenant);
  co_return absl::OkStatus();
}

Task<absl::Status> GenerationManager::CommitManifest(
    v1::TenantRecord& tenant, const v1::TenantRequest::CommitManifest& request) {
  absl::Status status =
      co_await WithTimeout(context_.runtime, kReplyTimeout, CommitAndWait(tenant, request));
  if (!HasErrorCode(status, ErrorCode::kDeadlineExceeded)) co_return status;
  if (!tenant.has_retiring()) {
    co_return MakeError(ErrorCode::kUnavailable,
                        fmt::format("generation {} is waiting for the workers or the stores",
                                    request.generation().identity().generation()));
  }
  const uint64_t generation = tenant.retiring().identity().generation();
  co_return MakeError(ErrorCode::kUnavailable,
                      fmt::format("generation {} still has {} unfinished jobs", generation,
                                  jobs_.CountOpenJobs(tenant.name(), generation)));
}

Task<absl::Status> GenerationManager::CommitAndWait(
    v1::TenantRecord& tenant, const v1::TenantRequest::CommitManifest& request) {
  const bool replaces_keys = tenant.has_current() && !tenant.has_retiring() &&
                             IsCandidate(tenant, request.generation().identity());
  if (replaces_keys) {
    const std::string& manifest_name = request.generation().manifest().name();
    if (prefetches_.try_emplace(manifest_name, false).second) {
      tasks_.Spawn(RunPrefetch(request.generation()));
    }
    while (!request.immediate() && !prefetches_.at(manifest_name)) co_await progressed_.Wait();
  }
  KL_CO_RETURN_IF_ERROR(ApplyManifest(tenant, request));
  while (tenant.has_retiring()) co_await progressed_.Wait();
  co_await parts_.backup.WaitUntilCopied(tenant);
  co_return absl::OkStatus();
}

Task<void> GenerationManager::RunPrefetch(v1::GenerationRecord generation) {
  co_await WhenAny(context_.runtime, PrefetchKeys(generation),
                   context_.runtime.Sleep(scheduler::kGenerationPrefetchTimeout));
  prefetches_.at(generation.manifest().name()) = true;
  progressed_.NotifyAll();
  co_await context_.runtime.Sleep(kPrefetchRetention);
  prefetches_.erase(generation.manifest().name());
}

Task<void> GenerationManager::PrefetchKeys(const v1::GenerationRecord& generation) {
  const auto manifest = co_await parts_.definitions.LoadManifest(generation.identity().tenant(),
                                                                 generation.manifest());
  if (!manifest.ok()) co_return;
  co_await context_.scheduler.PrefetchGeneration(manifest->message, manifest->reference);
}

absl::Status GenerationManager::ApplyManifest(v1::TenantRecord& tenant,
                                              const v1::TenantRequest::CommitManifest& request) {
  const v1::GenerationIdentity& identity = request.generation().identity();
  const bool is_current = IsSameGeneration(identity, tenant.current().identity());
  if (!is_current && !IsCandidate(tenant, identity)) {
    return MakeConflictError(tenant, identity);
  }
  parts_.registry.VerifyTenant(tenant);
  if (tenant.has_retiring() && request.immediate() && tenant.is_draining()) {
    tenant.clear_is_draining();
    parts_.registry.CommitTenant(tenant);
    jobs_.FailGeneration(tenant.name(), tenant.retiring().identity().generation());
  }

  if (request.generation().manifest().digest() == tenant.current().manifest().digest()) {
    if (AddRestrictions(request.key_restrictions(), tenant)) {
      parts_.registry.CommitTenant(tenant, {MakeKeyEvent(v1::AUDIT_ACTION_CHANGE_KEYS, request)});
    }
    return absl::OkStatus();
  }
  if (request.circuit_revision() != tenant.circuit_revision()) {
    return MakeError(ErrorCode::kUnavailable, "the circuits or keys changed during the commit");
  }
  if (is_current) {
    SetCurrentManifest(request, tenant);
    parts_.registry.CommitTenant(tenant, {MakeKeyEvent(v1::AUDIT_ACTION_CHANGE_KEYS, request)});
    return absl::OkStatus();
  }

  if (tenant.has_retiring()) {
    return MakeError(
        ErrorCode::kUnavailable,
        fmt::format("generation {} is still draining", tenant.retiring().identity().generation()),
        milliseconds(200));
  }
  RemoveCandidate(identity, tenant);
  while (!tenant.uploads().empty()) AbandonOldestUpload(tenant);
  AbandonPreparedGeneration(tenant);
  if (tenant.has_current()) {
    *tenant.mutable_retiring() = tenant.current();
    tenant.set_is_draining(!request.immediate());
  }
  SetCurrentManifest(request, tenant);
  parts_.registry.CommitTenant(tenant, {MakeKeyEvent(v1::AUDIT_ACTION_GENERATE_KEYS, request)});
  LogEvent(LogLevel::kInfo, "generation_committed",
           {{"tenant", tenant.name()}, {"generation", identity.generation()}});
  if (tenant.has_retiring()) tasks_.Spawn(RetireGeneration(tenant));
  return absl::OkStatus();
}

Task<void> GenerationManager::RetireGeneration(v1::TenantRecord& tenant) {
  Runtime& runtime = context_.runtime;
  const v1::GenerationIdentity retiring = tenant.retiring().identity();
  if (tenant.is_draining()) {
    co_await WhenAny(
        runtime, jobs_.WaitUntilDrained(tenant.name(), retiring.generation()),
        drain_timeout_.count() == 0 ? WaitUntilCancelled() : runtime.Sleep(drain_timeout_));
  }
  jobs_.FailGeneration(tenant.name(), retiring.generation());
  co_await jobs_.WaitUntilDrained(tenant.name(), retiring.generation());
  co_await context_.session.WaitUntilDurable();
  const uint64_t generation = tenant.current().identity().generation();
  context_.scheduler.SetMinimumGeneration(tenant.name(), generation);
  co_await WhenAny(runtime, context_.scheduler.WaitForMinimumGeneration(tenant.name()),
                   runtime.Sleep(kWorkerTimeout));

  parts_.registry.VerifyTenant(tenant);
  tenant.add_collectable_secret_key_ids(retiring.secret_key_id());
  EraseSecretUsage(retiring.secret_key_id(), tenant);
  tenant.clear_retiring();
  tenant.clear_is_draining();
  parts_.registry.CommitTenant(tenant);
  LogEvent(LogLevel::kInfo, "generation_acknowledged",
           {{"tenant", tenant.name()}, {"generation", generation}});
  progressed_.NotifyAll();
}

}  // namespace keylease::coordinator
