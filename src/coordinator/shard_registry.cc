#include "coordinator/shard_registry.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/identifiers.h"
#include "coordinator/shard/operator_revision.h"
#include "coordinator/shard/record_backup.h"
#include "coordinator/shard/records.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace keylease::coordinator {
namespace {

using std::chrono::milliseconds;

// While other records change. It is below the archival delay, so that the cell's copy shows that an
// etcd without an archived job's outcome is old.
constexpr std::chrono::seconds kCellTimeInterval{2};
constexpr std::chrono::seconds kIdleCellTimeInterval{10};

}  // namespace

CellRegistry::CellRegistry(Runtime& runtime, metadata::CellSession& session,
                           store::ObjectStore& stores, std::string cell_name, v1::CellRecord cell)
    : runtime_(runtime),
      session_(session),
      stores_(stores),
      cell_name_(std::move(cell_name)),
      cell_(std::move(cell)),
      cell_time_origin_(runtime.GetTime() -
                        milliseconds(std::max<uint64_t>(cell_.cell_time_ms(), 1))) {
  tasks_.Spawn(RunPeriodically(runtime, kCellTimeInterval, [this] { CommitCellIfDue(); }));
  tasks_.Spawn(CopyChanges());
}

absl::Status CellRegistry::AddStoreGroup(const v1::StoreGroup& group) {
  if (group.addresses_size() != 3) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("store group {} has {} addresses instead of 3", group.index(),
                                 group.addresses_size()));
  }
  auto& groups = *cell_.mutable_store_groups();
  const auto known = std::find_if(groups.begin(), groups.end(), [&](const v1::StoreGroup& other) {
    return other.index() == group.index();
  });
  if (known != groups.end() && !std::ranges::equal(known->addresses(), group.addresses())) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     fmt::format("store group {} has the addresses {}, which cannot change",
                                 group.index(), fmt::join(known->addresses(), ", ")));
  }
  if (known == groups.end()) {
    KL_RETURN_IF_ERROR(CheckCompared());
    *groups.Add() = group;
  }
  CommitCell();
  return absl::OkStatus();
}

bool CellRegistry::AdoptStoreGroup(const v1::StoreGroup& group) {
  auto& groups = *cell_.mutable_store_groups();
  const auto known = std::ranges::find(groups, group.index(), &v1::StoreGroup::index);
  if (known != groups.end() && known->epoch() >= group.epoch()) return false;
  (known != groups.end() ? *known : *groups.Add()) = group;
  CommitCell();
  return true;
}

absl::Status CellRegistry::SetWorkerDraining(const v1::SetWorkerDrainingRequest& request) {
  const std::string& worker = request.worker();
  if (worker.empty()) return absl::OkStatus();
  KL_RETURN_IF_ERROR(ValidateName("worker name", worker));
  KL_RETURN_IF_ERROR(CheckCompared());
  KL_RETURN_IF_ERROR(CheckOperatorRevision(cell_, request));
  RaiseOperatorRevision(cell_, request);
  auto& workers = *cell_.mutable_draining_workers();
  workers.erase(std::remove(workers.begin(), workers.end(), worker), workers.end());
  if (request.draining()) cell_.add_draining_workers(worker);
  CommitCell();
  return absl::OkStatus();
}

uint64_t CellRegistry::GetCellTimeMs() const {
  return (runtime_.GetTime() - cell_time_origin_) / milliseconds(1);
}

void CellRegistry::CommitCell() {
  // Until the comparison, the epoch and the time must show the age of etcd, also to later terms.
  if (cell_.epoch() == GetEpoch()) {
    cell_.set_cell_time_ms(std::max(GetCellTimeMs(), cell_.cell_time_ms() + 1));
  }
  session_.Commit({PutCell(cell_)});
  has_later_commit_ = false;
  ++commit_count_;
  changed_.NotifyAll();
}

void CellRegistry::CommitCellIfDue() {
  if (has_later_commit_ ||
      milliseconds(GetCellTimeMs()) >= milliseconds(cell_.cell_time_ms()) + kIdleCellTimeInterval) {
    CommitCell();
  }
}

uint64_t CellRegistry::CommitCellTime() {
  CommitCell();
  return commit_count_;
}

Task<void> CellRegistry::WaitUntilCellCopied(uint64_t revision) {
  while (copied_revision_ < revision) co_await copied_.Wait();
}

Task<void> CellRegistry::WaitUntilCompared() {
  while (cell_.epoch() != GetEpoch()) co_await changed_.Wait();
}

absl::Status CellRegistry::CheckCompared() const {
  if (cell_.epoch() == GetEpoch()) return absl::OkStatus();
  return MakeError(
      ErrorCode::kUnavailable,
      fmt::format("store group {} has not confirmed that the metadata is current", kBackupGroup));
}

Task<void> CellRegistry::CompareWithStores() {
  for (Backoff backoff(runtime_, {});; co_await backoff.Wait()) {
    const absl::StatusOr<v1::CellRecord> backup = co_await ReadCellBackup(stores_, cell_name_);
    if (!backup.ok()) continue;
    if (!IsLaterCell(*backup, cell_)) break;
    // The next takeover reconciles the records.
    session_.Close(MakeError(ErrorCode::kUnavailable, "etcd is older than the stores"));
    co_await WaitUntilCancelled();
  }
  cell_.set_epoch(GetEpoch());
  CommitCell();
}

Task<void> CellRegistry::CopyChanges() {
  if (cell_.epoch() != GetEpoch()) co_await CompareWithStores();
  for (Backoff backoff(runtime_, {});;) {
    const uint64_t revision = commit_count_;
    std::string content = cell_.SerializeAsString();
    co_await session_.WaitUntilDurable();
    const absl::Status status = co_await WriteBackup(stores_, GetCellBackupPrefix(cell_name_),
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
