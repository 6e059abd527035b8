// The gateway's calls for the model catalog.
#pragma once

#include "gateway/call.h"
#include "keylease/v1/catalog.pb.h"

namespace keylease::gateway {

// The caller of these two is the operator, as the tenant kCatalogTenantId, which must exist.
Task<absl::StatusOr<v1::CatalogModel>> PublishModel(Call& call, v1::PublishModelRequest request);
// Returns once no gateway admits a job of these versions.
Task<absl::StatusOr<v1::ModelList>> WithdrawModel(Call& call, v1::ModelSelector request);

Task<absl::StatusOr<v1::ModelList>> ListCatalog(Call& call, v1::ListCatalogRequest request);
Task<absl::StatusOr<v1::CatalogModel>> SubscribeCircuit(Call& call, v1::ModelSelector request);
Task<absl::StatusOr<v1::SelectModelKeysResponse>> SelectModelKeys(
    Call& call, v1::SelectModelKeysRequest request);

}  // namespace keylease::gateway
