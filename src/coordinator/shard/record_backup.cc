#include "coordinator/shard/record_backup.h"

#include <fmt/format.h>

#include "base/deterministic_serialization.h"
#include "base/format_version.h"
#include "base/logging.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"
#include "tenancy/object_names.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::seconds kFullRoundInterval{10};
constexpr size_t kMaxConcurrentCopyCount = 64;

}  // namespace

std::string GetShardBackupPrefix(std::string_view shard_name) {
  return fmt::format("{}{}/cell/", kRecordCopyRoot, shard_name);
}

std::string GetTenantBackupPrefix(std::string_view shard_name, std::string_view tenant) {
  return fmt::format("{}{}/tenants/{}{}", kRecordCopyRoot, shard_name, tenant,
                     tenant.empty() ? "" : "/");
}

Task<absl::StatusOr<v1::ShardRecord>> ReadShardBackup(store::ObjectStore& stores,
                                                      std::string shard_name) {
  KL_CO_ASSIGN_OR_RETURN(const std::vector<store::Object> copies,
                         co_await ListWithContent(stores, {kBackupGroup},
                                                  {.prefix = GetShardBackupPrefix(shard_name)}));
  if (copies.empty()) co_return v1::ShardRecord();
  co_return ParseVersioned<v1::ShardRecord, kShardRecordVersion>("shard record",
                                                                 copies.back().content);
}

Task<absl::Status> WriteBackup(store::ObjectStore& stores, std::string prefix, uint64_t epoch,
                               uint64_t revision, std::string content) {
  const std::string name = fmt::format("{}{:016x}-{:016x}", prefix, epoch, revision);
  absl::Status status =
      (co_await stores.Put(kBackupGroup, name, Buffer(std::move(content)))).status();
  // A repeated serialization of a map may differ in its order.
  if (!status.ok() && !HasErrorCode(status, ErrorCode::kAlreadyExists)) co_return status;
  co_return co_await stores.DeleteRange(kBackupGroup, prefix, name);
}

RecordBackup::RecordBackup(const ShardContext& context, Registry& registry)
    : context_(context), registry_(registry), copied_(context.runtime) {
  tasks_.Spawn(RunRounds());
}

bool RecordBackup::IsCopied(const std::string& tenant, uint64_t revision) const {
  const auto copied = copied_revisions_.find(tenant);
  return copied != copied_revisions_.end() && copied->second >= revision;
}

Task<void> RecordBackup::WaitUntilCopied(const v1::TenantRecord& tenant) {
  const uint64_t revision = tenant.revision();
  if (!IsCopied(tenant.name(), revision)) registry_.MarkChanged(tenant.name());
  while (!IsCopied(tenant.name(), revision)) co_await copied_.Wait();
}

Task<void> RecordBackup::RunRounds() {
  co_await context_.session.WaitUntilCompared();
  Runtime& runtime = context_.runtime;
  Backoff backoff(runtime, {});
  for (TimePoint full_round_time = runtime.GetTime();;) {
    co_await WhenAny(runtime, registry_.WaitForChanges(),
                     runtime.Sleep(std::max(full_round_time - runtime.GetTime(), Duration())));
    if (runtime.GetTime() >= full_round_time) {
      full_round_time = runtime.GetTime() + kFullRoundInterval;
      for (const auto& [name, tenant] : registry_.GetTenants()) registry_.MarkChanged(name);
    }
    const absl::Status status = co_await CopyRecords(registry_.TakeChangedTenants());
    if (status.ok()) {
      backoff.Reset();
    } else {
      LogEvent(LogLevel::kWarning, "record_backup_postponed", {{"error", status}});
      full_round_time = runtime.GetTime();
      co_await backoff.Wait();
    }
  }
}

Task<absl::Status> RecordBackup::CopyRecords(std::set<std::string> tenant_names) {
  std::erase_if(tenant_names, [&](const std::string& name) {
    const v1::TenantRecord& tenant = registry_.GetTenants().at(name);
    // Each full round thus also finds a flipped bit in a record that nothing changes.
    registry_.VerifyTenant(tenant);
    return IsCopied(name, tenant.revision());
  });
  if (tenant_names.empty()) co_return absl::OkStatus();
  // A takeover reads the tenants' copies only if the shard's copy is later than etcd.
  const uint64_t shard_revision = context_.session.CommitShardTime();
  std::vector<Task<absl::Status>> copies;
  copies.reserve(tenant_names.size());
  for (const std::string& name : tenant_names) {
    copies.push_back(CopyTenant(registry_.GetTenants().at(name), shard_revision));
  }
  co_await context_.session.WaitUntilDurable();
  co_return co_await WhenAllSucceed(context_.runtime, std::move(copies), kMaxConcurrentCopyCount);
}

Task<absl::Status> RecordBackup::CopyTenant(v1::TenantRecord tenant, uint64_t shard_revision) {
  KL_CO_RETURN_IF_ERROR(co_await WriteBackup(
      context_.stores, GetTenantBackupPrefix(context_.shard_name, tenant.name()),
      context_.session.GetEpoch(), tenant.revision(), SerializeDeterministically(tenant)));
  co_await context_.session.WaitUntilShardCopied(shard_revision);
  copied_revisions_[tenant.name()] = tenant.revision();
  copied_.NotifyAll();
  co_return absl::OkStatus();
}

}  // namespace keylease::coordinator
