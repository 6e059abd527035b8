#include "coordinator/shard_registry.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/identifiers.h"
#include "coordinator/shard/operator_revision.h"
#include "coordinator/shard/record_backup.h"
#include "coordinator/shard/records.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"
#include "store/client/membership.h"
#include "store/client/succession.h"

namespace keylease::coordinator {
namespace {

using std::chrono::milliseconds;

// While other records change. It is below the archival delay, so that the shard's copy shows that
// an etcd without an archived job's outcome is old.
constexpr std::chrono::seconds kShardTimeInterval{2};
constexpr std::chrono::seconds kIdleShardTimeInterval{10};

}  // namespace

ShardRegistry::ShardRegistry(Runtime& runtime, metadata::ShardSession& session,
                             store::ObjectStore& stores, std::string shard_name,
                             v1::ShardRecord shard)
    : runtime_(runtime),
      session_(session),
      stores_(stores),
      shard_name_(std::move(shard_name)),
      shard_(std::move(shard)),
      shard_time_origin_(runtime.GetTime() -
                         milliseconds(std::max<uint64_t>(shard_.shard_time_ms(), 1))) {
  tasks_.Spawn(RunPeriodically(runtime, kShardTimeInterval, [this] { CommitShardIfDue(); }));
  tasks_.Spawn(CopyChanges());
}

absl::Status ShardRegistry::AddStoreGroup(const v1::StoreGroup& group) {
  if (group.addresses_size() != 3) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("store group {} has {} addresses instead of 3", group.index(),
                                 group.addresses_size()));
  }
  const auto record_change = checksum_.BeginChange();
  auto& groups = *shard_.mutable_store_groups();
  const auto known = std::find_if(groups.begin(), groups.end(), [&](const v1::StoreGroup& other) {
    return other.index() == group.index();
  });
  if (known != groups.end() && known->has_successor()) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     fmt::format("store group {} is decommissioned", group.index()));
  }
  if (known != groups.end() && !std::ranges::equal(known->addresses(), group.addresses())) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     fmt::format("store group {} has the addresses {}, which cannot change",
                                 group.index(), fmt::join(known->addresses(), ", ")));
  }
  const uint64_t restore_epoch = GetRestoreEpoch();
  if (restore_epoch != 0 && group.restore_epoch() != 0 && group.restore_epoch() != restore_epoch) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     fmt::format("the disks of store group {} have restore_epoch {:016x}, but the "
                                 "metadata has {:016x}",
                                 group.index(), group.restore_epoch(), restore_epoch));
  }
  if (known == groups.end() || (restore_epoch == 0 && group.restore_epoch() != 0)) {
    KL_RETURN_IF_ERROR(CheckCompared());
  }
  if (known == groups.end()) *groups.Add() = group;
  SetRestoreEpoch(restore_epoch != 0 ? restore_epoch : group.restore_epoch());
  CommitShard();
  return absl::OkStatus();
}

bool ShardRegistry::AdoptStoreGroup(const v1::StoreGroup& group) {
  const auto record_change = checksum_.BeginChange();
  auto& groups = *shard_.mutable_store_groups();
  const auto known = std::ranges::find(groups, group.index(), &v1::StoreGroup::index);
  const uint64_t restore_epoch = GetRestoreEpoch();
  const bool is_later = known == groups.end() || known->epoch() < group.epoch();
  if (!is_later && (restore_epoch != 0 || group.restore_epoch() == 0)) return false;
  if (is_later) (known != groups.end() ? *known : *groups.Add()) = group;
  SetRestoreEpoch(restore_epoch != 0 ? restore_epoch : group.restore_epoch());
  CommitShard();
  return true;
}

absl::Status ShardRegistry::DecommissionStoreGroup(const v1::StoreGroup& change) {
  KL_RETURN_IF_ERROR(CheckCompared());
  const auto record_change = checksum_.BeginChange();
  auto& groups = *shard_.mutable_store_groups();
  KL_RETURN_IF_ERROR(store::CheckSuccession({groups.begin(), groups.end()}, change));
  v1::StoreGroup& group = *std::ranges::find(groups, change.index(), &v1::StoreGroup::index);
  if (group.has_successor() && (group.is_merged() || !change.is_merged())) return absl::OkStatus();
  group.set_successor(change.successor());
  group.set_is_merged(change.is_merged());
  group.set_epoch(store::GetNextEpoch(group.epoch(), GetEpoch()));
  CommitShard();
  return absl::OkStatus();
}

absl::Status ShardRegistry::SetDirectory(v1::NodeDirectory directory) {
  if (directory.SerializeAsString() == shard_.directory().SerializeAsString()) {
    return absl::OkStatus();
  }
  KL_RETURN_IF_ERROR(CheckCompared());
  directory.set_revision(store::GetNextEpoch(shard_.directory().revision(), GetEpoch()));
  AdoptDirectory(directory);
  return absl::OkStatus();
}

bool ShardRegistry::AdoptDirectory(const v1::NodeDirectory& directory) {
  if (directory.revision() <= shard_.directory().revision()) return false;
  const auto record_change = checksum_.BeginChange();
  *shard_.mutable_directory() = directory;
  CommitShard();
  return true;
}

uint64_t ShardRegistry::GetRestoreEpoch() const {
  return shard_.store_groups().empty() ? 0 : shard_.store_groups(0).restore_epoch();
}

void ShardRegistry::SetRestoreEpoch(uint64_t restore_epoch) {
  for (v1::StoreGroup& group : *shard_.mutable_store_groups()) {
    group.set_restore_epoch(restore_epoch);
  }
}

absl::Status ShardRegistry::SetWorkerDraining(const v1::SetWorkerDrainingRequest& request) {
  const std::string& worker = request.worker();
  if (worker.empty()) return absl::OkStatus();
  KL_RETURN_IF_ERROR(ValidateName("worker name", worker));
  KL_RETURN_IF_ERROR(CheckCompared());
  KL_RETURN_IF_ERROR(CheckOperatorRevision(shard_, request));
  const auto record_change = checksum_.BeginChange();
  RaiseOperatorRevision(shard_, request);
  auto& workers = *shard_.mutable_draining_workers();
  workers.erase(std::remove(workers.begin(), workers.end(), worker), workers.end());
  if (request.draining()) shard_.add_draining_workers(worker);
  CommitShard();
  return absl::OkStatus();
}

void ShardRegistry::SetSpaceClaim(const std::string& shard, uint64_t byte_count) {
  const auto record_change = checksum_.BeginChange();
  auto& claims = *shard_.mutable_space_claims();
  if (byte_count == (claims.contains(shard) ? claims.at(shard) : 0)) return;
  claims[shard] = byte_count;
  if (byte_count == 0) claims.erase(shard);
  CommitShard();
}

uint64_t ShardRegistry::GetShardTimeMs() const {
  return (runtime_.GetTime() - shard_time_origin_) / milliseconds(1);
}

void ShardRegistry::VerifyShard() {
  if (!checksum_.IsIntact()) session_.Close(ReportMemoryFault("the record of the shard"));
}

void ShardRegistry::CommitShard() {
  const auto record_change = checksum_.BeginChange();
  VerifyShard();
  // Until the comparison, the epoch and the time must show the age of etcd, also to later terms.
  if (shard_.epoch() == GetEpoch()) {
    shard_.set_shard_time_ms(std::max(GetShardTimeMs(), shard_.shard_time_ms() + 1));
  }
  session_.Commit({PutShard(shard_)});
  has_later_commit_ = false;
  ++commit_count_;
  changed_.NotifyAll();
}

void ShardRegistry::CommitShardIfDue() {
  if (has_later_commit_ || milliseconds(GetShardTimeMs()) >=
                               milliseconds(shard_.shard_time_ms()) + kIdleShardTimeInterval) {
    CommitShard();
  }
}

uint64_t ShardRegistry::CommitShardTime() {
  CommitShard();
  return commit_count_;
}

Task<void> ShardRegistry::WaitUntilShardCopied(uint64_t revision) {
  while (copied_revision_ < revision) co_await copied_.Wait();
}

Task<void> ShardRegistry::WaitUntilCompared() {
  while (shard_.epoch() != GetEpoch()) co_await changed_.Wait();
}

absl::Status ShardRegistry::CheckCompared() const {
  if (shard_.epoch() == GetEpoch()) return absl::OkStatus();
  return MakeError(
      ErrorCode::kUnavailable,
      fmt::format("store group {} has not confirmed that the metadata is current", kBackupGroup));
}

Task<void> ShardRegistry::CompareWithStores() {
  for (Backoff backoff(runtime_, {});; co_await backoff.Wait()) {
    const absl::StatusOr<v1::ShardRecord> backup = co_await ReadShardBackup(stores_, shard_name_);
    if (!backup.ok()) continue;
    if (!IsLaterShard(*backup, shard_) && !PrecedesRestoreEpoch(*backup, shard_)) break;
    // The next takeover reconciles the records.
    session_.Close(MakeError(ErrorCode::kUnavailable, "etcd is older than the stores"));
    co_await WaitUntilCancelled();
  }
  checksum_.BeginChange()->set_epoch(GetEpoch());
  CommitShard();
}

Task<void> ShardRegistry::CopyChanges() {
  if (shard_.epoch() != GetEpoch()) co_await CompareWithStores();
  for (Backoff backoff(runtime_, {});;) {
    const uint64_t revision = commit_count_;
    VerifyShard();
    std::string content = shard_.SerializeAsString();
    co_await session_.WaitUntilDurable();
    const absl::Status status = co_await WriteBackup(stores_, GetShardBackupPrefix(shard_name_),
                                                     GetEpoch(), revision, std::move(content));
    if (!status.ok()) {
      co_await backoff.Wait();
      continue;
    }
    backoff.Reset();
    copied_revision_ = revision;
    copied_.NotifyAll();
    while (commit_count_ == revision) co_await changed_.Wait();
  }
}

}  // namespace keylease::coordinator
