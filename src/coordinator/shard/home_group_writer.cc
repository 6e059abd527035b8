#include "coordinator/shard/home_group_writer.h"

#include <fmt/format.h>

#include "absl/algorithm/container.h"
#include "base/logging.h"
#include "runtime/combinators.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::seconds kCopyTimeout{5};

Task<absl::Status> WaitForCopy(RecordBackup& backup, const v1::TenantRecord& tenant) {
  co_await backup.WaitUntilCopied(tenant);
  co_return absl::OkStatus();
}

}  // namespace

Task<absl::StatusOr<store::GroupList>> HomeGroupWriter::AddOverflowGroup(v1::TenantRecord& tenant,
                                                                         uint32_t group) {
  if (copied_groups_.contains({tenant.name(), group})) co_return store::GetHomeGroups(tenant);
  if (!absl::c_linear_search(store::GetHomeGroups(tenant), group)) {
    if (!absl::c_linear_search(context_.stores.GetGroupIndexes(), group)) {
      co_return MakeError(ErrorCode::kUnavailable,
                          fmt::format("store group {} is not known to the coordinator", group));
    }
    registry_.VerifyTenant(tenant);
    tenant.add_overflow_groups(group);
    registry_.CommitTenant(tenant);
    LogEvent(LogLevel::kInfo, "overflow_group_added",
             {{"tenant", tenant.name()}, {"group", group}});
  }
  // Old metadata must not hide the objects in that group.
  if (!(co_await WithTimeout(context_.runtime, kCopyTimeout, WaitForCopy(backup_, tenant))).ok()) {
    co_return MakeError(ErrorCode::kUnavailable,
                        fmt::format("the record of tenant {} cannot be copied to store group {}",
                                    tenant.name(), kBackupGroup));
  }
  copied_groups_.emplace(tenant.name(), group);
  co_return store::GetHomeGroups(tenant);
}

Task<absl::StatusOr<v1::ObjectReference>> HomeGroupWriter::PutObject(const std::string& tenant_name,
                                                                     std::string name,
                                                                     Buffer content,
                                                                     std::string digest) {
  v1::TenantRecord& tenant = registry_.GetTenants().at(tenant_name);
  return store::PutInHomeGroups(
      context_.stores, store::GetHomeGroups(tenant),
      [this, &tenant](uint32_t group) { return AddOverflowGroup(tenant, group); }, std::move(name),
      std::move(content), std::move(digest));
}

bool HomeGroupWriter::IsRefusal(const std::string& tenant_name, const absl::Status& status) const {
  if (!HasErrorCode(status, ErrorCode::kUnavailable)) {
    return HasErrorCode(status, ErrorCode::kDiskFull);
  }
  const store::GroupList home_groups = store::GetHomeGroups(registry_.GetTenants().at(tenant_name));
  return absl::c_any_of(context_.stores.GetGroupIndexes(), [&](uint32_t group) {
    const auto is_served_here = [&](uint32_t home) {
      return context_.stores.ResolveGroup(home) == group;
    };
    if (absl::c_none_of(home_groups, is_served_here)) return false;
    const store::ObjectStore::GroupHealth health = context_.stores.GetGroupHealth(group);
    return health.has_quorum && health.writable_bytes == 0;
  });
}

}  // namespace keylease::coordinator
