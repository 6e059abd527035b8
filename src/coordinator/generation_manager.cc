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

absl::Status GenerationManager::BeginKeyUpload(v1::TenantRecord& tenant,
                                               const v1::GenerationIdentity& identity) {
  if (IsSameGeneration(identity, tenant.current().identity())) return absl::OkStatus();
  if (FindUpload(tenant, identity) != nullptr) return absl::OkStatus();
  if (identity.generation() != tenant.current().identity().generation() + 1 ||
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
  if (tenant.has_retiring() && request.immediate() && tenant.drain_deadline_unix_ms() != 0) {
    tenant.set_drain_deadline_unix_ms(0);
    registry_.CommitTenant(tenant);
    StartRetirement(tenant);
  }

  if (is_current) {
    const std::string& current_digest = tenant.current().manifest().digest();
    if (request.generation().manifest().digest() == current_digest) return absl::OkStatus();
    if (request.base_manifest_digest() != current_digest) {
      return MakeError(ErrorCode::kUnavailable, "another extension changed the manifest");
    }
    *tenant.mutable_current() = request.generation();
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
    tenant.set_drain_deadline_unix_ms(
        request.immediate() ? 0 : GetUnixMilliseconds() + milliseconds(drain_timeout_).count());
    StartRetirement(tenant);
  }
  *tenant.mutable_current() = request.generation();
  registry_.CommitTenant(tenant);
  LogEvent(LogLevel::kInfo, "generation_committed",
           {{"tenant", tenant.name()}, {"generation", identity.generation()}});
  return absl::OkStatus();
}

void GenerationManager::StartRetirement(const v1::TenantRecord& tenant) {
  // The timeout bounds the drain even if this node's clock is behind.
  const milliseconds remaining(
      static_cast<int64_t>(tenant.drain_deadline_unix_ms() - GetUnixMilliseconds()));
  retirements_[tenant.name()].drain_deadline =
      Clock::now() + std::clamp<milliseconds>(remaining, {}, drain_timeout_);
}

void GenerationManager::ReplyWhenAcknowledged(const v1::TenantRecord& tenant, Waiter waiter) {
  if (tenant.has_retiring()) {
    retirements_.at(tenant.name()).waiters.push_back(std::move(waiter));
    return;
  }
  v1::TenantResponse response;
  *response.mutable_tenant() = tenant;
  context_.ReplyWhenDurable(std::move(waiter.reply), std::move(response));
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
    jobs_.FailGeneration(
        tenant.name(), old_generation,
        MakeError(ErrorCode::kStaleGeneration,
                  fmt::format("generation {} was retired before the job finished; encrypt the "
                              "batch again under generation {}",
                              old_generation, old_generation + 1)));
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
    tenant.clear_retiring();
    tenant.clear_drain_deadline_unix_ms();
    registry_.CommitTenant(tenant);
    LogEvent(LogLevel::kInfo, "generation_acknowledged",
             {{"tenant", tenant.name()}, {"generation", old_generation + 1}});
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
