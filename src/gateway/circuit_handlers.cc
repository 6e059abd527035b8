#include "gateway/circuit_handlers.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/byte_size.h"
#include "base/digest.h"
#include "base/generation_identity.h"
#include "base/identifiers.h"
#include "base/object_names.h"
#include "compiler/compiler.h"
#include "compiler/frontend/circuit.h"
#include "plan/plan.h"

namespace keylease::gateway {
namespace {

// Parsing and compiling take about this many bytes of memory per byte of JSON.
constexpr uint64_t kCircuitMemoryFactor = 12;
// Makes the circuit quota bound the number of objects too, and so the time to list them.
constexpr uint64_t kMinChargedObjectBytes = 1'000'000;

absl::StatusOr<v1::ObjectReference> FindCircuit(const v1::TenantRecord& tenant,
                                                const std::string& name) {
  const auto circuit = tenant.circuits().find(name);
  if (circuit != tenant.circuits().end()) return circuit->second;
  return MakeError(
      ErrorCode::kNotFound,
      fmt::format("tenant {} has no circuit {}; add it with `keylease circuit register`",
                  tenant.name(), QuoteText(name)));
}

// Returns the stored version with `digest`, or the registered version if `digest` is empty.
absl::StatusOr<v1::ObjectReference> FindCircuitVersion(Backend& backend,
                                                       const v1::TenantRecord& tenant,
                                                       const std::string& name,
                                                       const std::string& digest) {
  KL_ASSIGN_OR_RETURN(v1::ObjectReference registered, FindCircuit(tenant, name));
  if (digest.empty()) return registered;
  if (digest.size() != kDigestSize) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        fmt::format("circuit_digest has {} bytes instead of {}", digest.size(), kDigestSize));
  }
  std::string object_name = GetCircuitName(tenant.name(), digest);
  if (object_name == registered.name()) return registered;
  return backend.GetStores().Stat(tenant.home_group(), std::move(object_name));
}

// Circuits and plans are never deleted. Stores `content` unless it is new and exceeds the quota.
absl::StatusOr<v1::ObjectReference> PutWithinQuota(Backend& backend, const v1::TenantRecord& tenant,
                                                   std::string name, std::string content) {
  uint64_t byte_count = std::max<uint64_t>(content.size(), kMinChargedObjectBytes);
  bool is_new = true;
  // The name for an empty digest is the prefix of all names.
  for (std::string prefix : {GetCircuitName(tenant.name(), ""), GetPlanName(tenant.name(), "")}) {
    store::ListRequest request{.prefix = std::move(prefix)};
    for (bool has_more = true; has_more;) {
      KL_ASSIGN_OR_RETURN(const auto objects,
                          backend.GetStores().List(tenant.home_group(), request));
      for (const store::Object& object : objects) {
        byte_count += std::max(object.reference.size(), kMinChargedObjectBytes);
        if (object.reference.name() == name) is_new = false;
        request.start_after = object.reference.name();
      }
      has_more = objects.size() == request.limit;
    }
  }
  const v1::TenantSettings& settings = tenant.settings();
  if (is_new && settings.has_circuit_quota_bytes() && byte_count > settings.circuit_quota_bytes()) {
    return MakeError(ErrorCode::kLimitExceeded,
                     fmt::format("the circuits and plans of tenant {} would count as {}, above its "
                                 "circuit quota of {}; ask an operator to raise the quota",
                                 tenant.name(), FormatByteSize(byte_count),
                                 FormatByteSize(settings.circuit_quota_bytes())));
  }
  return backend.GetStores().Put(tenant.home_group(), std::move(name), std::move(content));
}

// Its outcome depends only on the arguments.
absl::StatusOr<std::string> CompilePlan(std::string_view json, const v1::Manifest& manifest,
                                        compiler::Objective objective) {
  KL_ASSIGN_OR_RETURN(const auto parameters, ckks::Parameters::FromProto(manifest.parameters()));
  KL_ASSIGN_OR_RETURN(const compiler::Circuit circuit, compiler::ParseCircuit(json));
  KL_ASSIGN_OR_RETURN(const v1::Plan plan,
                      compiler::Compile(circuit, parameters,
                                        {.available_keys = plan::GetManifestKeys(manifest),
                                         .objective = objective}));
  std::string bytes = plan.SerializeAsString();
  if (bytes.size() >= kMaxMessageBytes - 1024) {
    return MakeError(ErrorCode::kLimitExceeded,
                     fmt::format("the plan of circuit {} has {} bytes, above the limit of {}",
                                 QuoteText(circuit.name), bytes.size(), kMaxMessageBytes));
  }
  return bytes;
}

absl::StatusOr<v1::ObjectReference> FindPlanOfCircuit(Backend& backend,
                                                      const v1::TenantRecord& tenant,
                                                      const v1::GetPlanRequest& request) {
  KL_ASSIGN_OR_RETURN(const auto source, FindCircuitVersion(backend, tenant, request.circuit_name(),
                                                            request.circuit_digest()));
  KL_RETURN_IF_ERROR(CheckTenantHasKeys(tenant));
  const std::string key = fmt::format("{} {} {}", source.name(), tenant.current().manifest().name(),
                                      request.conventional());
  if (auto known_plan = backend.GetPlanIndex().FindPlan(key)) return *std::move(known_plan);
  KL_ASSIGN_OR_RETURN(const auto charge, backend.GetQuota().ChargeBytes(
                                             tenant.name(), kCircuitMemoryFactor * source.size()));
  KL_ASSIGN_OR_RETURN(const auto manifest, backend.LoadManifest(tenant.current().manifest()));
  KL_ASSIGN_OR_RETURN(const std::string json, backend.GetStores().Get(source));
  absl::StatusOr<std::string> bytes = CompilePlan(
      json, *manifest,
      request.conventional() ? compiler::Objective::kConventional : compiler::Objective::kKeyAware);
  if (!bytes.ok()) {
    backend.GetPlanIndex().AddPlan(key, bytes.status());
    return bytes.status();
  }
  std::string name = GetPlanName(tenant.name(), ComputeDigest(*bytes));
  KL_ASSIGN_OR_RETURN(v1::ObjectReference plan,
                      PutWithinQuota(backend, tenant, std::move(name), *std::move(bytes)));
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

absl::Status GetTenant(const CallContext& call, const v1::GetTenantRequest& /*request*/,
                       v1::GetTenantResponse& response) {
  KL_ASSIGN_OR_RETURN(const v1::TenantRecord tenant,
                      call.backend.GetCells().ReadTenant(call.caller));
  response.set_tenant(tenant.name());
  response.set_generation_acknowledged(!tenant.has_retiring());
  response.set_allow_insecure_parameters(call.backend.GetSettings().allow_insecure_parameters());
  response.set_submission_window_s(tenant.settings().submission_window_s());
  for (const auto& circuit : tenant.circuits()) response.add_circuit_names(circuit.first);
  std::sort(response.mutable_circuit_names()->begin(), response.mutable_circuit_names()->end());
  if (tenant.has_current()) {
    KL_ASSIGN_OR_RETURN(const auto manifest,
                        call.backend.LoadManifest(tenant.current().manifest()));
    *response.mutable_manifest() = *manifest;
  }
  return absl::OkStatus();
}

absl::Status RegisterCircuit(const CallContext& call, const v1::RegisterCircuitRequest& request,
                             v1::RegisterCircuitResponse& response) {
  KL_ASSIGN_OR_RETURN(const v1::TenantRecord tenant,
                      call.backend.GetCells().ReadTenant(call.caller));
  const std::string& json = request.circuit_json();
  // A longer text is refused by the parser before it allocates anything.
  const uint64_t parsed_size = std::min(json.size(), compiler::kMaxCircuitBytes);
  KL_RETURN_IF_ERROR(call.charge_bytes(kCircuitMemoryFactor * parsed_size));
  KL_ASSIGN_OR_RETURN(const compiler::Circuit circuit, compiler::ParseCircuit(json));

  v1::TenantRequest registration;
  registration.mutable_put_circuit()->set_name(circuit.name);
  registration.mutable_put_circuit()->set_keep_registered_version(
      request.keep_registered_version());
  KL_ASSIGN_OR_RETURN(
      *registration.mutable_put_circuit()->mutable_object(),
      PutWithinQuota(call.backend, tenant, GetCircuitName(tenant.name(), circuit.digest), json));
  response.set_circuit_name(circuit.name);
  return call.backend.GetCells().Call(call.caller, std::move(registration)).status();
}

absl::Status GetCircuit(const CallContext& call, const v1::GetCircuitRequest& request,
                        v1::GetCircuitResponse& response) {
  KL_ASSIGN_OR_RETURN(const v1::TenantRecord tenant,
                      call.backend.GetCells().ReadTenant(call.caller));
  KL_ASSIGN_OR_RETURN(
      const auto source,
      FindCircuitVersion(call.backend, tenant, request.circuit_name(), request.circuit_digest()));
  KL_RETURN_IF_ERROR(call.charge_bytes(source.size()));
  KL_ASSIGN_OR_RETURN(*response.mutable_circuit_json(), call.backend.GetStores().Get(source));
  return absl::OkStatus();
}

absl::Status GetPlan(const CallContext& call, const v1::GetPlanRequest& request,
                     v1::GetPlanResponse& response) {
  KL_ASSIGN_OR_RETURN(const v1::TenantRecord tenant,
                      call.backend.GetCells().ReadTenant(call.caller));
  KL_ASSIGN_OR_RETURN(const v1::ObjectReference plan,
                      request.has_circuit_name()
                          ? FindPlanOfCircuit(call.backend, tenant, request)
                          : FindPlanByDigest(call.backend, tenant, request.plan_digest()));
  *response.mutable_identity() = tenant.current().identity();
  response.set_plan_digest(plan.digest());
  if (plan.digest() == request.cached_plan_digest()) return absl::OkStatus();
  KL_RETURN_IF_ERROR(call.charge_bytes(plan.size()));
  KL_ASSIGN_OR_RETURN(*response.mutable_plan(), call.backend.GetStores().Get(plan));
  return absl::OkStatus();
}

}  // namespace keylease::gateway
