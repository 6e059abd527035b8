#include "gateway/call.h"

#include <fmt/format.h>

#include "base/digest.h"
#include "base/identifiers.h"
#include "tenancy/generation_identity.h"

namespace keylease::gateway {

absl::Status Call::ChargeBytes(uint64_t byte_count) {
  KL_ASSIGN_OR_RETURN(MemoryQuota::Charge charge,
                      backend.GetLimits().ChargeBytes(caller.name, byte_count));
  charges_->push_back(std::move(charge));
  return absl::OkStatus();
}

absl::Status Call::AttributeToOutage(absl::Status status) const {
  if (!HasErrorCode(status, ErrorCode::kOverloaded)) return status;
  // Unlike CheckLinks, these ignore the late heartbeats and reads of a real overload.
  KL_RETURN_IF_ERROR(backend.GetCoordinator().CheckAttached(caller.name));
  KL_RETURN_IF_ERROR(backend.CheckStores());
  return status;
}

Task<absl::StatusOr<v1::TenantResponse>> Call::CallCoordinator(v1::TenantRequest request) {
  request.set_is_operator(caller.role == Role::kOperator);
  if (!request.is_operator() || request.tenant().empty()) request.set_tenant(caller.name);
  request.set_is_submit_only(caller.tenant_role == TenantRole::kSubmit);
  request.set_is_member(caller.tenant_role == TenantRole::kMember);
  request.set_certificate_serial(caller.serial);
  // Parts of a request are stored in etcd, so their size must not be the tenant's choice.
  request.DiscardUnknownFields();
  return backend.GetCoordinator().Call(std::move(request));
}

Task<absl::StatusOr<v1::TenantRecord>> Call::ReadTenant(v1::TenantRequest::ReadTenant read) {
  v1::TenantRequest request;
  *request.mutable_read_tenant() = std::move(read);
  KL_CO_ASSIGN_OR_RETURN(v1::TenantResponse response, co_await CallCoordinator(std::move(request)));
  co_return std::move(*response.mutable_tenant());
}

Task<absl::Status> Call::AttachObject(int field_number, v1::ObjectReference object) {
  KL_CO_RETURN_IF_ERROR(ChargeBytes(object.size()));
  KL_CO_ASSIGN_OR_RETURN(Buffer content, co_await backend.GetStores().Get(std::move(object)));
  attachment = {field_number, std::move(content)};
  co_return absl::OkStatus();
}

absl::Status Call::ValidateIdentity(const v1::GenerationIdentity& identity) const {
  if (identity.tenant() != caller.name) {
    return MakeError(ErrorCode::kPermissionDenied,
                     fmt::format("the request names tenant {}, but the certificate is that of {}",
                                 QuoteText(identity.tenant()), caller.name));
  }
  if (identity.generation() == 0 || identity.secret_key_id().size() != kSecretKeyIdSize ||
      identity.parameters_digest().size() != kDigestSize) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("an identity needs a generation from 1, a secret_key_id of {} "
                                 "bytes and a parameters_digest of {} bytes",
                                 kSecretKeyIdSize, kDigestSize));
  }
  return absl::OkStatus();
}

}  // namespace keylease::gateway
