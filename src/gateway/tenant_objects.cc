#include "gateway/tenant_objects.h"

namespace keylease::gateway {
namespace {

// The request has no certificate, because the calls of several may share one compilation.
Task<absl::StatusOr<store::GroupList>> AddOverflowGroup(Backend& backend, std::string tenant,
                                                        uint32_t group) {
  v1::TenantRequest request;
  request.set_tenant(std::move(tenant));
  request.set_add_overflow_group(group);
  KL_CO_ASSIGN_OR_RETURN(const v1::TenantResponse response,
                         co_await backend.GetCoordinator().Call(std::move(request)));
  co_return store::GetHomeGroups(response.tenant());
}

}  // namespace

Task<absl::StatusOr<v1::ObjectReference>> PutTenantObject(Backend& backend,
                                                          const v1::TenantRecord& tenant,
                                                          std::string name, Buffer content,
                                                          std::string digest) {
  const auto add_group = [&backend, tenant_name = tenant.name()](uint32_t group) {
    return AddOverflowGroup(backend, tenant_name, group);
  };
  return store::PutInHomeGroups(backend.GetStores(), store::GetHomeGroups(tenant), add_group,
                                std::move(name), std::move(content), std::move(digest));
}

}  // namespace keylease::gateway
