#include "tenancy/subscriptions.h"

#include "tenancy/object_names.h"

namespace keylease {

void AddSubscription(v1::TenantRecord& tenant, const std::string& name,
                     const v1::ObjectReference& source) {
  constexpr int kMaxSubscriptionCount = 1024;
  if (!IsCatalogObject(source.name())) return;
  auto& models = *tenant.mutable_subscribed_models();
  const auto known = std::ranges::find_if(models, [&](const v1::CatalogModel& model) {
    return model.source().digest() == source.digest();
  });
  if (known != models.end()) models.erase(known);
  if (models.size() == kMaxSubscriptionCount) models.erase(models.begin());
  v1::CatalogModel& model = *models.Add();
  model.set_name(name);
  model.mutable_source()->set_digest(source.digest());
}

}  // namespace keylease
