#include "deployment/topology/registered_groups.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "absl/algorithm/container.h"
#include "base/file_io.h"
#include "base/status.h"
#include "keylease/v1/tenant.pb.h"

namespace keylease::deployment {
namespace {

// Exists while `cluster init` is refused for these groups. A ShardRecord with only `store_groups`.
constexpr char kMissingGroupFile[] = "missing-store-groups.json";

bool HasStores(const ClusterDirectory& directory, uint32_t index) {
  return std::ranges::count(directory.GetNodes(Role::kStore), index,
                            &v1::NodeDescription::store_group) > 0;
}

absl::Status CheckNoNumberIsReused(const ClusterDirectory& directory,
                                   const std::vector<v1::StoreGroup>& registered) {
  for (const v1::NodeDescription& store : directory.GetNodes(Role::kStore)) {
    const auto group = std::ranges::find(registered, store.store_group(), &v1::StoreGroup::index);
    if (group == registered.end() || !group->is_merged() || group->addresses().empty() ||
        store.is_spare() || absl::c_linear_search(group->addresses(), store.address())) {
      continue;
    }
    return MakeError(ErrorCode::kFailedPrecondition,
                     fmt::format("store group {0} is decommissioned; run `keylease cluster "
                                 "decommission --store-group {0}`, and give {1} the next number",
                                 group->index(), store.name()));
  }
  return absl::OkStatus();
}

absl::Status CheckNoGroupIsMissing(const ClusterDirectory& directory,
                                   const std::vector<v1::StoreGroup>& registered) {
  v1::ShardRecord missing;
  std::vector<std::string> descriptions;
  for (const v1::StoreGroup& group : registered) {
    if (group.is_merged() || HasStores(directory, group.index())) continue;
    *missing.add_store_groups() = group;
    descriptions.push_back(fmt::format("store group {} ({} at {})", group.index(),
                                       fmt::join(group.node_names(), ", "),
                                       fmt::join(group.addresses(), ", ")));
  }
  const std::filesystem::path path = directory.GetPath() / kMissingGroupFile;
  if (descriptions.empty()) {
    std::error_code ignored;
    std::filesystem::remove(path, ignored);
    return absl::OkStatus();
  }
  KL_RETURN_IF_ERROR(WriteFileAtomically(path, FormatProtoJson(missing)));
  return MakeError(
      ErrorCode::kFailedPrecondition,
      fmt::format("the metadata uses {}, which the topology lacks; put back those stores' data "
                  "directories, and {}",
                  fmt::join(descriptions, " and "),
                  directory.IsLocal() ? "repeat `keylease cluster up`, which adds them"
                                      : "add them with `keylease cluster configure`"));
}

}  // namespace

absl::Status CompareStoreGroups(const ClusterDirectory& directory,
                                const std::vector<v1::StoreGroup>& registered_groups) {
  KL_RETURN_IF_ERROR(CheckNoNumberIsReused(directory, registered_groups));
  KL_RETURN_IF_ERROR(CheckNoGroupIsMissing(directory, registered_groups));
  // In ascending order, because a topology's numbers have no gap.
  std::map<uint32_t, uint32_t> successors;
  for (const v1::StoreGroup& group : registered_groups) {
    if (!HasStores(directory, group.index()) &&
        !directory.GetTopology().store_group_successors().contains(group.index())) {
      successors[group.index()] = group.successor();
    }
  }
  for (const auto& [index, successor] : successors) {
    KL_ASSIGN_OR_RETURN(const auto current, ClusterDirectory::Open(directory.GetPath()));
    KL_RETURN_IF_ERROR(current.RemoveNodes({Role::kStore, index, successor}));
  }
  return absl::OkStatus();
}

std::vector<v1::StoreGroup> ListMissingGroups(const ClusterDirectory& directory) {
  v1::ShardRecord missing;
  if (!ReadProtoJson(directory.GetPath() / kMissingGroupFile, missing).ok()) return {};
  std::vector<v1::StoreGroup> groups;
  for (const v1::StoreGroup& group : missing.store_groups()) {
    if (!HasStores(directory, group.index())) groups.push_back(group);
  }
  return groups;
}

}  // namespace keylease::deployment
