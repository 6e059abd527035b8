#include "coordinator/shard/key_collector.h"

#include <algorithm>

#include "runtime/combinators.h"
#include "tenancy/object_names.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::seconds kCollectionInterval{1};

}  // namespace

void AbandonOldestUpload(v1::TenantRecord& tenant) {
  tenant.add_collectable_secret_key_ids(tenant.uploads(0).identity().secret_key_id());
  tenant.mutable_uploads()->DeleteSubrange(0, 1);
}

KeyCollector::KeyCollector(const ShardContext& context, Registry& registry, RecordBackup& backup)
    : context_(context), registry_(registry), backup_(backup) {
  tasks_.Spawn(RunPeriodically(context.runtime, kCollectionInterval, [this] { CollectKeys(); }));
}

void KeyCollector::CollectKeys() {
  for (auto& [name, tenant] : registry_.GetTenants()) {
    if (!tenant.uploads().empty() &&
        tenant.uploads(0).expiry_unix_ms() <= context_.runtime.GetUnixMilliseconds()) {
      registry_.VerifyTenant(tenant);
      AbandonOldestUpload(tenant);
      registry_.CommitTenant(tenant);
    }
    // A deletion changes the list when it finishes.
    const auto secret_key_ids = tenant.collectable_secret_key_ids();
    for (const std::string& id : secret_key_ids) tasks_.Spawn(DeleteKeys(tenant, id));
  }
}

Task<void> KeyCollector::DeleteKeys(v1::TenantRecord& tenant, std::string secret_key_id) {
  const std::string prefix = GetGenerationPrefix(tenant.name(), secret_key_id);
  if (!deleting_prefixes_.insert(prefix).second) co_return;
  co_await backup_.WaitUntilCopied(tenant);
  const absl::Status status = co_await DeletePrefixInAllGroups(context_, prefix);
  deleting_prefixes_.erase(prefix);
  if (!status.ok()) co_return;
  registry_.VerifyTenant(tenant);
  auto& ids = *tenant.mutable_collectable_secret_key_ids();
  ids.erase(std::remove(ids.begin(), ids.end(), secret_key_id), ids.end());
  registry_.CommitTenant(tenant);
}

}  // namespace keylease::coordinator
