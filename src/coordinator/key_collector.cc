#include "coordinator/key_collector.h"

#include <algorithm>

#include "base/identifiers.h"
#include "base/object_names.h"
#include "coordinator/range_deletion.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::seconds kCollectionInterval{1};

}  // namespace

void AbandonOldestUpload(v1::TenantRecord& tenant) {
  tenant.add_collectable_secret_key_ids(tenant.uploads(0).identity().secret_key_id());
  tenant.mutable_uploads()->DeleteSubrange(0, 1);
}

KeyCollector::KeyCollector(TermContext& context, Registry& registry, RecordBackup& backup)
    : context_(context), registry_(registry), backup_(backup) {
  context_.GetLoop().PostPeriodically(kCollectionInterval, [this] { CollectKeys(); });
}

void KeyCollector::CollectKeys() {
  for (auto& entry : registry_.GetTenants()) {
    v1::TenantRecord& tenant = entry.second;
    if (!tenant.uploads().empty() && tenant.uploads(0).expiry_unix_ms() <= GetUnixMilliseconds()) {
      AbandonOldestUpload(tenant);
      registry_.CommitTenant(tenant);
    }
    for (const std::string& id : tenant.collectable_secret_key_ids()) DeleteGeneration(tenant, id);
  }
}

void KeyCollector::DeleteGeneration(v1::TenantRecord& tenant, const std::string& secret_key_id) {
  const std::string prefix = GetGenerationPrefix(tenant.name(), secret_key_id);
  if (!deleting_prefixes_.insert(prefix).second) return;
  const auto on_deleted = [this, &tenant, secret_key_id, prefix](const absl::Status& status) {
    deleting_prefixes_.erase(prefix);
    if (!status.ok()) return;
    auto& ids = *tenant.mutable_collectable_secret_key_ids();
    ids.erase(std::remove(ids.begin(), ids.end(), secret_key_id), ids.end());
    registry_.CommitTenant(tenant);
  };
  backup_.RunWhenCopied(tenant.name(), [this, prefix, on_deleted] {
    DeleteRangeInAllGroups(context_.GetStores(), prefix, GetPrefixEnd(prefix),
                           context_.BindToLoop(on_deleted));
  });
}

}  // namespace keylease::coordinator
