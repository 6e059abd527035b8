#include "gateway/catalog.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/identifiers.h"
#include "tenancy/object_names.h"
#include "tenancy/tenant_id.h"

namespace keylease::gateway {
namespace {

const v1::CatalogModel* FindOffered(const v1::ModelList& catalog, const std::string& digest) {
  // The latest version with this content decides.
  const auto model = std::find_if(
      catalog.models().rbegin(), catalog.models().rend(),
      [&](const v1::CatalogModel& model) { return model.source().digest() == digest; });
  return model == catalog.models().rend() || model->is_withdrawn() ? nullptr : &*model;
}

}  // namespace

// Each entry counts as one byte, so the cache holds one.
Catalog::Catalog(Runtime& runtime, CoordinatorClient& coordinator)
    : runtime_(runtime), coordinator_(coordinator), cache_(runtime, /*capacity_bytes=*/1) {}

Task<absl::StatusOr<v1::ModelList>> Catalog::ReadModels() {
  v1::TenantRequest request;
  request.set_tenant(kCatalogTenantId);
  request.set_is_operator(true);
  request.mutable_read_tenant();
  absl::StatusOr<v1::TenantResponse> response = co_await coordinator_.Call(std::move(request));
  v1::ModelList catalog;
  // The first publication creates the record.
  if (HasErrorCode(response.status(), ErrorCode::kNotFound)) co_return catalog;
  KL_CO_RETURN_IF_ERROR(response.status());
  catalog.mutable_models()->Swap(response->mutable_tenant()->mutable_models());
  co_return catalog;
}

Task<absl::StatusOr<Catalog::Cache::Entry>> Catalog::ReadCacheEntry() {
  KL_CO_ASSIGN_OR_RETURN(v1::ModelList catalog, co_await ReadModels());
  co_return Cache::Entry{std::make_shared<const v1::ModelList>(std::move(catalog)), 1};
}

Task<absl::Status> Catalog::CheckNotWithdrawn(const v1::Plan& plan) {
  if (!plan.has_private_weights()) co_return absl::OkStatus();
  co_return (co_await FindOfferedSource(plan.circuit_name(), plan.circuit_digest())).status();
}

Task<absl::StatusOr<bool>> Catalog::IsWithdrawn(v1::ObjectReference source) {
  if (!IsCatalogObject(source.name())) co_return false;
  const absl::Status status = (co_await FindOfferedSource("", source.digest())).status();
  if (HasErrorCode(status, ErrorCode::kNotFound)) co_return true;
  KL_CO_RETURN_IF_ERROR(status);
  co_return false;
}

Task<absl::StatusOr<v1::ObjectReference>> Catalog::FindOfferedSource(std::string name,
                                                                     std::string digest) {
  KL_CO_ASSIGN_OR_RETURN(const auto cached,
                         co_await cache_.GetOrLoad(runtime_.GetTime().time_since_epoch() / kMaxAge,
                                                   [this] { return ReadCacheEntry(); }));
  if (const auto* model = FindOffered(*cached, digest)) co_return model->source();
  // The model may be newer than the cached list.
  KL_CO_ASSIGN_OR_RETURN(const v1::ModelList current, co_await ReadModels());
  if (const auto* model = FindOffered(current, digest)) co_return model->source();
  co_return MakeError(ErrorCode::kNotFound,
                      fmt::format("the operator has withdrawn this version of model {}; `keylease "
                                  "catalog list` shows the versions to which you can subscribe",
                                  QuoteText(name)));
}

absl::StatusOr<compiler::Circuit> ParseStoredCircuit(const v1::ObjectReference& source,
                                                     std::string_view json) {
  absl::StatusOr<compiler::Circuit> circuit = compiler::ParseCircuit(json);
  if (!IsCatalogObject(source.name())) return circuit;
  if (!circuit.ok()) {
    return MakeError(ErrorCode::kInvalidCircuit,
                     "this release cannot read a model of the catalog; tell the operator");
  }
  circuit->has_private_weights = true;
  return circuit;
}

absl::Status RedactModelError(const compiler::Circuit& circuit, std::string_view parameters_name,
                              const absl::Status& error) {
  if (error.ok() || !circuit.has_private_weights) return error;
  if (HasErrorCode(error, ErrorCode::kMissingKey)) {
    return MakeError(ErrorCode::kMissingKey,
                     fmt::format("the current keys cannot run model {}; run `keylease keys extend`",
                                 QuoteText(circuit.name)));
  }
  return MakeError(
      ErrorCode::kInvalidCircuit,
      fmt::format("model {} does not compile under parameters {}; the catalog's models "
                  "are checked under `keylease keys generate --parameters auto`",
                  QuoteText(circuit.name), parameters_name));
}

}  // namespace keylease::gateway
