#include "coordinator/generation_manager.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/generation_identity.h"
#include "base/identifiers.h"
#include "base/logging.h"
#include "coordinator/key_collector.h"

namespace keylease::coordinator {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kAdvanceInterval{20};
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

v1::KeyUpload* FindUpload(v1::TenantRecord& tenant, const v1::GenerationIdentity& identity) {
  for (v1::KeyUpload& upload : *tenant.mutable_uploads()) {
    if (IsSameGeneration(upload.identity(), identity)) return &upload;
  }
  return nullptr;
}

bool IsKnownIdentity(v1::TenantRecord& tenant, const v1::GenerationIdentity& identity) {
  return IsSameGeneration(identity, tenant.current().identity()) ||
         FindUpload(tenant, identity) != nullptr;
}

absl::Status MakeReusedSecretError(const v1::GenerationIdentity& identity) {
  return MakeError(ErrorCode::kGenerationConflict,
                   fmt::format("the secret key of {} has been retired or abandoned, and cannot be "
                               "used again; generate a new secret",
                               DescribeGeneration(identity)));
}

void SetCurrentManifest(const v1::TenantRequest::CommitManifest& request,
                        v1::TenantRecord& tenant) {
  *tenant.mutable_current() = request.generation();
  auto& pending_circuits = *tenant.mutable_pending_circuits();
  for (const std::string& name : request.runnable_circuit_names()) {
    if (!pending_circuits.contains(name)) continue;
    (*tenant.mutable_circuits())[name] = pending_circuits.at(name);
    pending_circuits.erase(name);
  }
  tenant.set_circuit_revision(tenant.circuit_revision() + 1);
}

// A secret key's objects share one prefix, which is deleted as a whole, so it has one use only.
bool IsSecretKeyIdUsed(const v1::TenantRecord& tenant, const std::string& id) {
  const auto has_id = [&](const auto& record) { return record.identity().secret_key_id() == id; };
  const auto& collectable_ids = tenant.collectable_secret_key_ids();
  return has_id(tenant.current()) || has_id(tenant.retiring()) ||
         std::any_of(tenant.uploads().begin(), tenant.uploads().end(), has_id) ||
         std::find(collectable_ids.begin(), collectable_ids.end(), id) != collectable_ids.end();
}

}  // namespace

GenerationManager::GenerationManager(const JobManager::Dependencies& dependencies,
                                     Registry& registry, JobManager& jobs, WorkerPool& workers,
                                     std::chrono::seconds drain_timeout)
    : context_(dependencies.context),
      backup_(dependencies.backup),
      scheduler_(dependencies.scheduler),
      registry_(registry),
      jobs_(jobs),
      workers_(workers),
      drain_timeout_(drain_timeout),
      prefetcher_(dependencies) {
  context_.GetLoop().PostPeriodically(kAdvanceInterval, [this] { AdvanceRetirements(); });
}

void GenerationManager::Recover() {
  for (const auto& entry : registry_.GetTenants()) {
    if (entry.second.has_retiring()) StartRetirement(entry.second);
  }
}

void GenerationManager::BeginKeyUpload(v1::TenantRecord& tenant,
                                       const v1::GenerationIdentity& identity,
                                       metadata::StatusCallback done) {
  if (IsKnownIdentity(tenant, identity)) return done(absl::OkStatus());
  if (IsSecretKeyIdUsed(tenant, identity.secret_key_id())) {
    return done(MakeReusedSecretError(identity));
  }
  // Once its objects are collected, their tombstone refuses the secret's keys and manifest for
  // good.
  done(AddUpload(tenant, identity));
}

absl::Status GenerationManager::AddUpload(v1::TenantRecord& tenant,
                                          const v1::GenerationIdentity& identity) {
  if (IsKnownIdentity(tenant, identity)) return absl::OkStatus();
  // A client skips the generations that it has used and a loss of metadata has forgotten.
  const uint64_t current_generation = tenant.current().identity().generation();
  if (identity.generation() <= current_generation ||
      identity.generation() - current_generation > kMaxGenerationIncrement ||
      IsSecretKeyIdUsed(tenant, identity.secret_key_id())) {
    return MakeConflictError(tenant, identity);
  }
  if (tenant.collectable_secret_key_ids_size() >= kMaxCollectableCount) {
    return MakeError(ErrorCode::kOverloaded,
                     fmt::format("the keys of {} earlier uploads of tenant {} are not deleted yet",
                                 tenant.collectable_secret_key_ids_size(), tenant.name()),
                     std::chrono::seconds(1));
  }
  if (tenant.uploads_size() >= kMaxUploadCount) AbandonOldestUpload(tenant);
  v1::KeyUpload& upload = *tenant.add_uploads();
  *upload.mutable_identity() = identity;
  upload.set_expiry_unix_ms(GetUnixMilliseconds() + kUploadLifetime.count());
  registry_.CommitTenant(tenant);
  return absl::OkStatus();
}

void GenerationManager::CommitManifest(v1::TenantRecord& tenant,
                                       const v1::TenantRequest::CommitManifest& request,
                                       Reply reply) {
  const Waiter waiter{Clock::now() + kReplyTimeout, std::move(reply)};
  const auto commit = [this, &tenant, request, waiter](absl::Status status) {
    if (status.ok()) status = ApplyManifest(tenant, request);
    if (!status.ok()) return context_.FailWhenDurable(waiter.reply, status);
    ReplyWhenAcknowledged(tenant, waiter);
  };
  const bool replaces_keys = tenant.has_current() && !tenant.has_retiring() &&
                             FindUpload(tenant, request.generation().identity()) != nullptr;
  if (replaces_keys && !request.immediate()) {
    return prefetcher_.PrefetchKeys(request.generation(), waiter.deadline, commit);
  }
  commit(absl::OkStatus());
  if (replaces_keys) {
    prefetcher_.PrefetchKeys(request.generation(), waiter.deadline, [](const absl::Status&) {});
  }
}

absl::Status GenerationManager::ApplyManifest(v1::TenantRecord& tenant,
                                              const v1::TenantRequest::CommitManifest& request) {
  const v1::GenerationIdentity& identity = request.generation().identity();
  const bool is_current = IsSameGeneration(identity, tenant.current().identity());
  if (!is_current && FindUpload(tenant, identity) == nullptr) {
    return MakeConflictError(tenant, identity);
  }
  if (tenant.has_retiring() && request.immediate() && tenant.is_draining()) {
    tenant.clear_is_draining();
    registry_.CommitTenant(tenant);
    StartRetirement(tenant);
  }

  if (request.generation().manifest().digest() == tenant.current().manifest().digest()) {
    return absl::OkStatus();
  }
  if (request.circuit_revision() != tenant.circuit_revision()) {
    return MakeError(ErrorCode::kUnavailable, "the circuits or keys changed during the commit");
  }
  if (is_current) {
    SetCurrentManifest(request, tenant);
    registry_.CommitTenant(tenant);
    return absl::OkStatus();
  }

  if (tenant.has_retiring()) {
    return MakeError(
        ErrorCode::kUnavailable,
        fmt::format("generation {} is still draining", tenant.retiring().identity().generation()),
        milliseconds(200));
  }
  auto& uploads = *tenant.mutable_uploads();
  uploads.erase(std::find_if(uploads.begin(), uploads.end(), [&](const v1::KeyUpload& upload) {
    return IsSameGeneration(upload.identity(), identity);
  }));
  while (!uploads.empty()) AbandonOldestUpload(tenant);
  if (tenant.has_current()) {
    *tenant.mutable_retiring() = tenant.current();
    tenant.set_is_draining(!request.immediate());
    StartRetirement(tenant);
  }
  SetCurrentManifest(request, tenant);
  registry_.CommitTenant(tenant);
  LogEvent(LogLevel::kInfo, "generation_committed",
           {{"tenant", tenant.name()}, {"generation", identity.generation()}});
  return absl::OkStatus();
}

void GenerationManager::StartRetirement(const v1::TenantRecord& tenant) {
  Clock::time_point& deadline = retirements_[tenant.name()].drain_deadline;
  deadline = Clock::now();
  if (!tenant.is_draining()) return;
  // Without a drain timeout, each job ends at its own deadline.
  deadline = drain_timeout_.count() == 0 ? Clock::time_point::max() : deadline + drain_timeout_;
}

void GenerationManager::ReplyWhenAcknowledged(const v1::TenantRecord& tenant, Waiter waiter) {
  if (tenant.has_retiring()) {
    retirements_.at(tenant.name()).waiters.push_back(std::move(waiter));
    return;
  }
  backup_.RunWhenCopied(tenant.name(), [reply = std::move(waiter.reply)] { reply({}); });
}

void GenerationManager::AdvanceRetirements() {
  for (auto entry = retirements_.begin(); entry != retirements_.end();) {
    const bool is_complete =
        AdvanceRetirement(registry_.GetTenants().at(entry->first), entry->second);
    entry = is_complete ? retirements_.erase(entry) : std::next(entry);
  }
}

bool GenerationManager::AdvanceRetirement(v1::TenantRecord& tenant, Retirement& retirement) {
  const Clock::time_point now = Clock::now();
  const uint64_t old_generation = tenant.retiring().identity().generation();
  if (!retirement.is_drained && retirement.drain_deadline <= now) {
    jobs_.FailGeneration(tenant.name(), old_generation);
  }
  const size_t open_job_count = jobs_.CountOpenJobs(tenant.name(), old_generation);
  if (open_job_count == 0 && !std::exchange(retirement.is_drained, true)) {
    context_.RunWhenDurable([this, &tenant, &retirement, old_generation] {
      scheduler_.DropGeneration(tenant.name(), old_generation);
      workers_.PublishMinimumGeneration(tenant.name(), old_generation + 1);
      retirement.worker_deadline = Clock::now() + kWorkerTimeout;
    });
  }
  if (retirement.worker_deadline &&
      (*retirement.worker_deadline <= now || workers_.IsMinimumGenerationApplied(tenant.name()))) {
    tenant.add_collectable_secret_key_ids(tenant.retiring().identity().secret_key_id());
    EraseSecretUsage(tenant.retiring().identity().secret_key_id(), tenant);
    tenant.clear_retiring();
    tenant.clear_is_draining();
    registry_.CommitTenant(tenant);
    LogEvent(LogLevel::kInfo, "generation_acknowledged",
             {{"tenant", tenant.name()}, {"generation", tenant.current().identity().generation()}});
    for (Waiter& waiter : retirement.waiters) ReplyWhenAcknowledged(tenant, std::move(waiter));
    return true;
  }
  std::erase_if(retirement.waiters, [&](const Waiter& waiter) {
    if (waiter.deadline > now) return false;
    waiter.reply(MakeErrorResponse(
        MakeError(ErrorCode::kUnavailable, fmt::format("generation {} still has {} unfinished jobs",
                                                       old_generation, open_job_count))));
    return true;
  });
  return false;
}

}  // namespace keylease::coordinator
