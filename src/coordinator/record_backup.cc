#include "coordinator/record_backup.h"

#include <fmt/format.h>

#include "base/logging.h"
#include "runtime/status_join.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::milliseconds kRoundInterval{20};
constexpr std::chrono::seconds kFullRoundInterval{10};

}  // namespace

std::string GetCellBackupPrefix(std::string_view cell_name) {
  return fmt::format("records/{}/cell/", cell_name);
}

std::string GetTenantBackupPrefix(std::string_view cell_name, std::string_view tenant) {
  return fmt::format("records/{}/tenants/{}{}", cell_name, tenant, tenant.empty() ? "" : "/");
}

RecordBackup::RecordBackup(TermContext& context, Registry& registry)
    : context_(context), registry_(registry) {
  context_.GetLoop().PostPeriodically(kRoundInterval, [this] { StartRound(); });
}

void RecordBackup::RunWhenCopied(const std::string& tenant, EventLoop::Task task) {
  registry_.GetChanges().tenants.insert(tenant);
  waiters_.push_back(std::move(task));
  StartRound();
}

void RecordBackup::StartRound() {
  const auto now = EventLoop::Clock::now();
  const bool is_full_round = now >= next_full_round_time_;
  Registry::Changes& changes = registry_.GetChanges();
  if (is_writing_ || (!is_full_round && !changes.has_cell && changes.tenants.empty())) return;
  is_writing_ = true;
  Copies copies;
  if (is_full_round || changes.has_cell) {
    copies.emplace_back(GetCellBackupPrefix(context_.GetCellName()),
                        registry_.GetCell().SerializeAsString());
  }
  for (const auto& [name, tenant] : registry_.GetTenants()) {
    if (!is_full_round && !changes.tenants.contains(name)) continue;
    const auto [copied, is_new] = copied_revisions_.try_emplace(name);
    if (std::exchange(copied->second, tenant.revision()) == tenant.revision() && !is_new) continue;
    copies.emplace_back(GetTenantBackupPrefix(context_.GetCellName(), name),
                        tenant.SerializeAsString());
  }
  changes = {};
  if (is_full_round) next_full_round_time_ = now + kFullRoundInterval;
  auto finish = context_.BindToLoop(
      [this, waiters = std::exchange(waiters_, {})](const absl::Status& status) mutable {
        is_writing_ = false;
        if (status.ok()) {
          for (EventLoop::Task& waiter : waiters) waiter();
          return;
        }
        LogEvent(LogLevel::kWarning, "record_backup_postponed", {{"error", status}});
        copied_revisions_.clear();
        next_full_round_time_ = {};
        std::ranges::move(waiters, std::back_inserter(waiters_));
      });
  context_.RunWhenDurable(
      [this, copies = std::move(copies), finish] { WriteCopies(copies, finish); });
}

void RecordBackup::WriteCopies(const Copies& copies, store::StoreClient::StatusCallback done) {
  const std::string suffix = fmt::format("{:016x}-{:016x}", context_.GetEpoch(), ++round_count_);
  StatusJoin join(std::move(done));
  for (const auto& [prefix, content] : copies) {
    context_.GetStores().PutAsync(
        kBackupGroup, prefix + suffix, content,
        context_.BindToLoop([this, prefix, finish = join.AddOperation()](
                                const absl::StatusOr<v1::ObjectReference>& copy) {
          if (!copy.ok()) return finish(copy.status());
          context_.GetStores().DeleteRangeAsync(kBackupGroup, prefix, copy->name(), finish);
        }));
  }
}

}  // namespace keylease::coordinator
