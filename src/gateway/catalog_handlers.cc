#include "gateway/catalog_handlers.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/identifiers.h"
#include "ckks/keys/key_id.h"
#include "gateway/circuit_handlers.h"
#include "gateway/circuit_store.h"
#include "gateway/tenant_objects.h"
#include "plan/plan.h"
#include "tenancy/circuit_revisions.h"
#include "tenancy/object_names.h"
#include "tenancy/subscriptions.h"

namespace keylease::gateway {
namespace {

bool IsSelected(const v1::CatalogModel& model, const v1::ModelSelector& selector) {
  return model.name() == selector.name() &&
         (selector.version() == 0 || model.version() == selector.version());
}

absl::Status MakeUnknownModelError(const v1::ModelSelector& selector) {
  return MakeError(
      ErrorCode::kNotFound,
      fmt::format(
          "the catalog offers no model {}{}; `keylease catalog list` shows its models",
          QuoteText(selector.name()),
          selector.version() == 0 ? "" : fmt::format(" of version {}", selector.version())));
}

// Its size would tell roughly how many weights the model has.
v1::CatalogModel OmitSource(v1::CatalogModel model) {
  const std::string digest = model.source().digest();
  model.clear_source();
  model.mutable_source()->set_digest(digest);
  return model;
}

absl::Status ValidateKeys(const ckks::ParameterChoice& parameters,
                          const std::vector<v1::KeySlice>& keys) {
  for (const v1::KeySlice& slice : keys) {
    KL_ASSIGN_OR_RETURN(const ckks::Parameters ring, parameters.GetKeyRing(slice));
    KL_RETURN_IF_ERROR(ckks::ValidateKeySlice(ring, slice));
  }
  return absl::OkStatus();
}

}  // namespace

Task<absl::StatusOr<v1::CatalogModel>> PublishModel(Call& call, v1::PublishModelRequest request) {
  const Buffer json(std::move(*request.mutable_circuit_json()));
  KL_CO_ASSIGN_OR_RETURN(const CircuitSummary circuit, co_await SummarizeCircuit(call, json));
  if (circuit.has_switch_key) {
    co_return MakeError(
        ErrorCode::kInvalidCircuit,
        fmt::format("circuit {} has a switch_key node, but only a tenant may decide to which "
                    "target its results go",
                    QuoteText(circuit.name)));
  }
  KL_CO_ASSIGN_OR_RETURN(const v1::TenantRecord catalog, co_await call.ReadTenant());
  v1::TenantRequest publication;
  publication.mutable_publish_model()->set_name(circuit.name);
  publication.set_request_id(request.request_id());
  if (request.has_seen_circuit_revision()) {
    publication.set_seen_circuit_revision(request.seen_circuit_revision());
  }
  // The catalog has no quota, because no command deletes its objects.
  KL_CO_ASSIGN_OR_RETURN(
      *publication.mutable_publish_model()->mutable_source(),
      co_await PutTenantObject(call.backend, catalog,
                               GetCircuitName(catalog.name(), circuit.digest), json));
  KL_CO_ASSIGN_OR_RETURN(const v1::TenantResponse reply,
                         co_await call.CallCoordinator(std::move(publication)));
  co_return OmitSource(reply.models(0));
}

Task<absl::StatusOr<v1::ModelList>> WithdrawModel(Call& call, v1::ModelSelector request) {
  KL_CO_ASSIGN_OR_RETURN(const v1::ModelList catalog,
                         co_await call.backend.GetCatalog().ReadModels());
  if (std::ranges::none_of(catalog.models(),
                           [&](const auto& model) { return IsSelected(model, request); })) {
    co_return MakeUnknownModelError(request);
  }
  v1::TenantRequest withdrawal;
  *withdrawal.mutable_withdraw_model() = request;
  KL_CO_ASSIGN_OR_RETURN(const v1::TenantResponse reply,
                         co_await call.CallCoordinator(std::move(withdrawal)));
  co_await call.backend.GetRuntime().Sleep(Catalog::kMaxAge);
  v1::ModelList response;
  for (const v1::CatalogModel& model : reply.models()) *response.add_models() = OmitSource(model);
  co_return response;
}

Task<absl::StatusOr<v1::ModelList>> ListCatalog(Call& call, v1::ListCatalogRequest /*request*/) {
  const bool is_operator = call.caller.role == Role::kOperator;
  // Only the coordinator knows whether the caller's tenant has been deleted.
  if (!is_operator) KL_CO_RETURN_IF_ERROR((co_await ReadTenantWithCircuit(call, "")).status());
  KL_CO_ASSIGN_OR_RETURN(const v1::ModelList catalog,
                         co_await call.backend.GetCatalog().ReadModels());
  v1::ModelList response;
  for (const v1::CatalogModel& model : catalog.models()) {
    if (is_operator || !model.is_withdrawn()) *response.add_models() = OmitSource(model);
  }
  co_return response;
}

Task<absl::StatusOr<v1::CatalogModel>> SubscribeCircuit(Call& call, v1::ModelSelector request) {
  KL_CO_ASSIGN_OR_RETURN(const v1::TenantRecord tenant,
                         co_await ReadTenantWithCircuit(call, request.name()));
  KL_CO_ASSIGN_OR_RETURN(const v1::ModelList catalog,
                         co_await call.backend.GetCatalog().ReadModels());
  const auto model = std::find_if(
      catalog.models().rbegin(), catalog.models().rend(),
      [&](const auto& offered) { return !offered.is_withdrawn() && IsSelected(offered, request); });
  if (model == catalog.models().rend()) co_return MakeUnknownModelError(request);
  v1::TenantRequest::PutCircuit put;
  put.set_name(model->name());
  *put.mutable_object() = model->source();
  KL_CO_RETURN_IF_ERROR(co_await CommitCircuit(call, tenant, std::move(put),
                                               /*waits_for_keys=*/true, request.request_id(),
                                               GetSeenRevision(request)));
  co_return OmitSource(*model);
}

Task<absl::StatusOr<v1::SelectModelKeysResponse>> SelectModelKeys(
    Call& call, v1::SelectModelKeysRequest request) {
  KL_CO_ASSIGN_OR_RETURN(const auto parameters,
                         ckks::ParameterChoice::FromProto(request.parameters()));
  std::vector<v1::KeySlice> keys(request.existing_keys().begin(), request.existing_keys().end());
  KL_CO_RETURN_IF_ERROR(ValidateKeys(parameters, keys));
  KL_CO_ASSIGN_OR_RETURN(const v1::TenantRecord tenant, co_await call.ReadTenant());
  // By object name, so that the selection does not depend on the order of a hash table.
  std::map<std::string, std::pair<std::string, v1::ObjectReference>> sources;
  for (const auto* circuits : {&tenant.circuits(), &tenant.pending_circuits()}) {
    for (const auto& [name, source] : *circuits) {
      if (IsCatalogObject(source.name())) sources[source.name()] = {name, source};
    }
  }
  if (HasSubscribed(tenant, request.circuit_digest())) {
    KL_CO_ASSIGN_OR_RETURN(const v1::ObjectReference source,
                           co_await call.backend.GetCatalog().FindOfferedSource(
                               request.circuit_name(), request.circuit_digest()));
    sources[source.name()] = {request.circuit_name(), source};
  }
  v1::SelectModelKeysResponse response;
  for (const auto& entry : sources) {
    const auto& [name, source] = entry.second;
    const absl::Status offer =
        (co_await call.backend.GetCatalog().FindOfferedSource(name, source.digest())).status();
    if (HasErrorCode(offer, ErrorCode::kNotFound)) {
      response.add_skipped_circuit_errors(std::string(offer.message()));
      continue;
    }
    KL_CO_RETURN_IF_ERROR(offer);
    KL_CO_ASSIGN_OR_RETURN(const auto reservation,
                           co_await ReserveCompilation(call.backend, tenant.name(), source.size()));
    KL_CO_ASSIGN_OR_RETURN(const Buffer json, co_await call.backend.GetStores().Get(source));
    v1::CompilationRequest compilation;
    *compilation.mutable_source() = source;
    compilation.mutable_circuit_json()->assign(json.GetView());
    *compilation.mutable_parameters() = request.parameters();
    compilation.mutable_keys()->Assign(keys.begin(), keys.end());
    KL_CO_ASSIGN_OR_RETURN(
        const v1::CompilationResponse compiled,
        co_await RunCompiler(call.backend, tenant.name(), reservation, std::move(compilation)));
    if (compiled.has_error()) response.add_skipped_circuit_errors(compiled.error().message());
    const v1::SelectModelKeysResponse& selection = compiled.selection();
    for (const v1::KeySlice& slice : selection.keys()) plan::MergeKey(slice, keys);
    response.MergeFrom(selection);
  }
  co_return response;
}

}  // namespace keylease::gateway
