#include "gateway/circuit_handlers.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/digest.h"
#include "common/generation_identity.h"
#include "common/identifiers.h"
#include "common/object_names.h"
#include "compiler/circuit.h"
#include "compiler/compiler.h"
#include "compiler/plan.h"

namespace keylease::gateway {
namespace {

// Parsing and compiling take about this many bytes of memory per byte of JSON.
constexpr uint64_t kCircuitMemoryFactor = 12;

absl::StatusOr<v1::ObjectReference> FindCircuit(const v1::TenantRecord& tenant,
                                                const std::string& name) {
  const auto circuit = tenant.circuits().find(name);
  if (circuit != tenant.circuits().end()) return circuit->second;
  return MakeError(
      ErrorCode::kNotFound,
      fmt::format("tenant {} has no circuit {}; add it with `keylease circuit register`",
                  tenant.name(), QuoteText(name)));
}

absl::StatusOr<v1::ObjectReference> CompileAndStorePlan(Backend& backend,
                                                        const v1::TenantRecord& tenant,
                                                        const v1::ObjectReference& source,
                                                        compiler::Objective objective) {
  KL_ASSIGN_OR_RETURN(const auto charge, backend.GetQuota().ChargeBytes(
                                             tenant.name(), kCircuitMemoryFactor * source.size()));
  KL_ASSIGN_OR_RETURN(const auto manifest, backend.LoadManifest(tenant.current().manifest()));
  KL_ASSIGN_OR_RETURN(const auto parameters, ckks::Parameters::FromProto(manifest->parameters()));
  KL_ASSIGN_OR_RETURN(const std::string json, backend.GetStores().Get(source));
  KL_ASSIGN_OR_RETURN(const compiler::Circuit circuit, compiler::ParseCircuit(json));
  KL_ASSIGN_OR_RETURN(const v1::Plan plan,
                      compiler::Compile(circuit, parameters,
                                        {.available_keys = compiler::GetManifestKeys(*manifest),
                                         .objective = objective}));
  std::string bytes = plan.SerializeAsString();
  if (bytes.size() >= kMaxMessageBytes - 1024) {
    return MakeError(ErrorCode::kLimitExceeded,
                     fmt::format("the plan of circuit {} has {} bytes, above the limit of {}",
                                 QuoteText(circuit.name), bytes.size(), kMaxMessageBytes));
  }
  std::string name = GetPlanName(tenant.name(), ComputeDigest(bytes));
  return backend.GetStores().Put(tenant.home_group(), std::move(name), std::move(bytes));
}

absl::StatusOr<v1::ObjectReference> FindPlanOfCircuit(Backend& backend,
                                                      const v1::TenantRecord& tenant,
                                                      const v1::GetPlanRequest& request) {
  KL_ASSIGN_OR_RETURN(const auto source, FindCircuit(tenant, request.circuit_name()));
  KL_RETURN_IF_ERROR(CheckTenantHasKeys(tenant));
  const std::string key = fmt::format("{} {} {}", source.name(), tenant.current().manifest().name(),
                                      request.conventional());
  if (auto known_plan = backend.GetPlanIndex().FindPlan(key)) return *std::move(known_plan);
  KL_ASSIGN_OR_RETURN(
      v1::ObjectReference plan,
      CompileAndStorePlan(backend, tenant, source,
                          request.conventional() ? compiler::Objective::kConventional
                                                 : compiler::Objective::kKeyAware));
  backend.GetPlanIndex().AddPlan(key, plan);
  return plan;
}

absl::StatusOr<v1::ObjectReference> FindPlanByDigest(Backend& backend,
                                                     const v1::TenantRecord& tenant,
                                                     const std::string& digest) {
  if (digest.size() != kDigestSize) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        fmt::format("the request needs a circuit_name or a plan_digest of {} bytes", kDigestSize));
  }
  return backend.GetStores().Stat(tenant.home_group(), GetPlanName(tenant.name(), digest));
}

}  // namespace

absl::Status GetTenant(Backend& backend, const Identity& caller,
                       const v1::GetTenantRequest& /*request*/, v1::GetTenantResponse& response) {
  KL_ASSIGN_OR_RETURN(const v1::TenantRecord tenant, backend.GetCells().ReadTenant(caller));
  response.set_tenant(tenant.name());
  response.set_generation_acknowledged(!tenant.has_retiring());
  response.set_allow_insecure_parameters(backend.GetSettings().allow_insecure_parameters());
  for (const auto& circuit : tenant.circuits()) response.add_circuit_names(circuit.first);
  std::sort(response.mutable_circuit_names()->begin(), response.mutable_circuit_names()->end());
  if (tenant.has_current()) {
    KL_ASSIGN_OR_RETURN(const auto manifest, backend.LoadManifest(tenant.current().manifest()));
    *response.mutable_manifest() = *manifest;
  }
  return absl::OkStatus();
}

absl::Status RegisterCircuit(Backend& backend, const Identity& caller,
                             const v1::RegisterCircuitRequest& request,
                             v1::RegisterCircuitResponse& response) {
  KL_ASSIGN_OR_RETURN(const v1::TenantRecord tenant, backend.GetCells().ReadTenant(caller));
  const std::string& json = request.circuit_json();
  // A longer text is refused by the parser before it allocates anything.
  const uint64_t parsed_size = std::min(json.size(), compiler::kMaxCircuitBytes);
  KL_ASSIGN_OR_RETURN(const auto charge, backend.GetQuota().ChargeBytes(
                                             tenant.name(), kCircuitMemoryFactor * parsed_size));
  KL_ASSIGN_OR_RETURN(const compiler::Circuit circuit, compiler::ParseCircuit(json));

  v1::TenantRequest registration;
  registration.mutable_put_circuit()->set_name(circuit.name);
  KL_ASSIGN_OR_RETURN(*registration.mutable_put_circuit()->mutable_object(),
                      backend.GetStores().Put(tenant.home_group(),
                                              GetCircuitName(tenant.name(), circuit.digest), json));
  response.set_circuit_name(circuit.name);
  return backend.GetCells().Call(caller, std::move(registration)).status();
}

absl::Status GetCircuit(Backend& backend, const Identity& caller,
                        const v1::GetCircuitRequest& request, v1::GetCircuitResponse& response) {
  KL_ASSIGN_OR_RETURN(const v1::TenantRecord tenant, backend.GetCells().ReadTenant(caller));
  KL_ASSIGN_OR_RETURN(const auto source, FindCircuit(tenant, request.circuit_name()));
  KL_ASSIGN_OR_RETURN(const auto charge,
                      backend.GetQuota().ChargeBytes(caller.name, source.size()));
  KL_ASSIGN_OR_RETURN(*response.mutable_circuit_json(), backend.GetStores().Get(source));
  return absl::OkStatus();
}

absl::Status GetPlan(Backend& backend, const Identity& caller, const v1::GetPlanRequest& request,
                     v1::GetPlanResponse& response) {
  KL_ASSIGN_OR_RETURN(const v1::TenantRecord tenant, backend.GetCells().ReadTenant(caller));
  KL_ASSIGN_OR_RETURN(const v1::ObjectReference plan,
                      request.has_circuit_name()
                          ? FindPlanOfCircuit(backend, tenant, request)
                          : FindPlanByDigest(backend, tenant, request.plan_digest()));
  *response.mutable_identity() = tenant.current().identity();
  response.set_plan_digest(plan.digest());
  if (plan.digest() == request.cached_plan_digest()) return absl::OkStatus();
  KL_ASSIGN_OR_RETURN(const auto charge, backend.GetQuota().ChargeBytes(caller.name, plan.size()));
  KL_ASSIGN_OR_RETURN(*response.mutable_plan(), backend.GetStores().Get(plan));
  return absl::OkStatus();
}

}  // namespace keylease::gateway
