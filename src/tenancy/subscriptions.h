// The versions of catalog models that a tenant may run besides its registered ones.
#pragma once

#include <algorithm>
#include <string>

#include "keylease/v1/tenant.pb.h"

namespace keylease {

// Lets running clients and encrypted batches keep the version after the name has moved on. Ignores
// a `source` that is not in the catalog.
void AddSubscription(v1::TenantRecord& tenant, const std::string& name,
                     const v1::ObjectReference& source);

// Whether the tenant has subscribed to the version `digest`, and has not deleted its name since.
inline bool HasSubscribed(const v1::TenantRecord& tenant, const std::string& digest) {
  return std::ranges::any_of(tenant.subscribed_models(), [&](const v1::CatalogModel& model) {
    return model.source().digest() == digest;
  });
}

}  // namespace keylease
