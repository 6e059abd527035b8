// Copies the records of the cell and its tenants to the stores, for the recovery from a loss of
// metadata. See takeover.h.
#pragma once

#include <string>
#include <vector>

#include "coordinator/registry.h"
#include "coordinator/term_context.h"

namespace keylease::coordinator {

// Every cell has this group.
inline constexpr uint32_t kBackupGroup = 0;
// A copy's name is one of these prefixes followed by the epoch and a counter. The greatest name
// under a prefix is the latest copy.
std::string GetCellBackupPrefix(std::string_view cell_name);
std::string GetTenantBackupPrefix(std::string_view cell_name, std::string_view tenant);

// Copies a changed record at once, and a tenant's usage and the cell time every few seconds.
class RecordBackup {
 public:
  RecordBackup(TermContext& context, Registry& registry);

  // Runs `task` once the tenant's present record is durable, in etcd and in the stores. Whatever a
  // restore from old metadata must not undo waits for this.
  void RunWhenCopied(const std::string& tenant, EventLoop::Task task);

 private:
  // Prefix and content.
  using Copies = std::vector<std::pair<std::string, std::string>>;

  void StartRound();
  void WriteCopies(const Copies& copies, store::StoreClient::StatusCallback done);

  TermContext& context_;
  Registry& registry_;
  // The revisions in the stores, by tenant.
  std::map<std::string, uint64_t> copied_revisions_;
  std::vector<EventLoop::Task> waiters_;
  EventLoop::Clock::time_point next_full_round_time_;
  uint64_t round_count_ = 0;
  bool is_writing_ = false;
};

}  // namespace keylease::coordinator
