#include "gateway/circuit_handlers.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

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

absl::StatusOr<v1::TenantRecord> ReadTenantWithCircuit(const CallContext& call,
                                                       const std::string& circuit_name) {
  v1::TenantRequest::ReadTenant read;
  // An invalid name could be as large as a message, and no circuit has it.
  read.set_circuit_name(ValidateName("circuit name", circuit_name).ok() ? circuit_name : "");
  return call.backend.GetCells().ReadTenant(call.caller, std::move(read));
}

// Whether the circuit compiles for the manifest's keys. Stores no plan.
absl::StatusOr<bool> CanRun(Backend& backend, const v1::TenantRecord& tenant,
                            const v1::ObjectReference& source,
                            const v1::ObjectReference& manifest_reference) {
  const std::string key = fmt::format("{} {} check", source.name(), manifest_reference.name());
  if (const auto known = backend.GetPlanIndex().FindPlan(key)) return known->ok();
  KL_ASSIGN_OR_RETURN(const auto charge, backend.GetQuota().ChargeBytes(
                                             tenant.name(), kCircuitMemoryFactor * source.size()));
  KL_ASSIGN_OR_RETURN(const auto manifest, backend.LoadManifest(manifest_reference));
  KL_ASSIGN_OR_RETURN(const std::string json, backend.GetStores().Get(source));
  const absl::Status status = CompilePlan(json, *manifest, compiler::Objective::kKeyAware).status();
  backend.GetPlanIndex().AddPlan(key, status.ok() ? PlanIndex::Outcome(source) : status);
  return status.ok();
}

bool HasAllKeysOf(const v1::Manifest& manifest, const v1::Manifest& other) {
  const std::vector<v1::KeySlice> keys = plan::GetManifestKeys(manifest);
  return manifest.identity().parameters_digest() == other.identity().parameters_digest() &&
         std::ranges::all_of(plan::GetManifestKeys(other), [&](const v1::KeySlice& slice) {
           return plan::ContainsKey(keys, slice);
         });
}

double GetNoiseBudgetUsedFraction(const v1::TenantRecord& tenant, const v1::Manifest& manifest) {
  std::set<std::string> secret_key_ids = {manifest.identity().secret_key_id()};
  for (const v1::ManifestEntry& key : manifest.keys()) {
    secret_key_ids.insert(key.target_secret_key_id());
  }
  double fraction = 0;
  for (const v1::SecretUsage& usage : tenant.secret_usage()) {
    if (secret_key_ids.contains(usage.secret_key_id())) {
      fraction = std::max(fraction, usage.budget_fraction());
    }
  }
  return fraction;
}

}  // namespace

absl::Status CheckCircuits(const CallContext& call, const v1::TenantRecord& tenant,
                           v1::TenantRequest::CommitManifest& commit) {
  Backend& backend = call.backend;
  const v1::ObjectReference& next = commit.generation().manifest();
  const v1::ObjectReference& current = tenant.current().manifest();
  commit.set_circuit_revision(tenant.circuit_revision());
  if (!tenant.has_current() || next.digest() == current.digest()) return absl::OkStatus();
  KL_ASSIGN_OR_RETURN(const auto next_manifest, backend.LoadManifest(next));
  KL_ASSIGN_OR_RETURN(const auto current_manifest, backend.LoadManifest(current));
  const bool may_lack_keys = !HasAllKeysOf(*next_manifest, *current_manifest);
  for (const auto& [name, source] : tenant.circuits()) {
    if (const auto pending = tenant.pending_circuits().find(name);
        pending != tenant.pending_circuits().end()) {
      KL_ASSIGN_OR_RETURN(const bool can_run, CanRun(backend, tenant, pending->second, next));
      if (can_run) {
        commit.add_runnable_circuit_names(name);
        continue;
      }
    }
    // Nothing may delay the replacement of a compromised secret.
    if (!may_lack_keys || commit.immediate()) continue;
    KL_ASSIGN_OR_RETURN(const bool will_run, CanRun(backend, tenant, source, next));
    if (will_run) continue;
    KL_ASSIGN_OR_RETURN(const bool runs_now, CanRun(backend, tenant, source, current));
    if (!runs_now) continue;
    return MakeError(ErrorCode::kMissingKey,
                     fmt::format("circuit {} runs now, but the keys of {} cannot run it; include "
                                 "its keys, or pass --immediate to stop it",
                                 QuoteText(name), DescribeGeneration(next_manifest->identity())));
  }
  return absl::OkStatus();
}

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
  for (const auto& [name, source] : tenant.pending_circuits()) {
    (*response.mutable_pending_circuit_digests())[name] = source.digest();
  }
  if (tenant.has_current()) {
    KL_ASSIGN_OR_RETURN(const auto manifest,
                        call.backend.LoadManifest(tenant.current().manifest()));
    *response.mutable_manifest() = *manifest;
    response.set_noise_budget_used_fraction(GetNoiseBudgetUsedFraction(tenant, *manifest));
  }
  return absl::OkStatus();
}

absl::Status RegisterCircuit(const CallContext& call, const v1::RegisterCircuitRequest& request,
                             v1::RegisterCircuitResponse& response) {
  const std::string& json = request.circuit_json();
  // A longer text is refused by the parser before it allocates anything.
  const uint64_t parsed_size = std::min(json.size(), compiler::kMaxCircuitBytes);
  KL_RETURN_IF_ERROR(call.charge_bytes(kCircuitMemoryFactor * parsed_size));
  KL_ASSIGN_OR_RETURN(const compiler::Circuit circuit, compiler::ParseCircuit(json));
  KL_ASSIGN_OR_RETURN(const v1::TenantRecord tenant, ReadTenantWithCircuit(call, circuit.name));

  v1::TenantRequest registration;
  registration.mutable_put_circuit()->set_name(circuit.name);
  registration.mutable_put_circuit()->set_keep_registered_version(
      request.keep_registered_version());
  KL_ASSIGN_OR_RETURN(
      *registration.mutable_put_circuit()->mutable_object(),
      PutWithinQuota(call.backend, tenant, GetCircuitName(tenant.name(), circuit.digest), json));
  const auto registered = tenant.circuits().find(circuit.name);
  if (request.wait_for_keys() && tenant.has_current() && registered != tenant.circuits().end() &&
      registered->second.digest() != circuit.digest) {
    v1::TenantRequest::PutCircuit& put = *registration.mutable_put_circuit();
    const v1::ObjectReference& manifest = tenant.current().manifest();
    put.set_checked_manifest_digest(manifest.digest());
    KL_ASSIGN_OR_RETURN(const bool can_run, CanRun(call.backend, tenant, put.object(), manifest));
    if (!can_run) {
      KL_ASSIGN_OR_RETURN(const bool is_in_use,
                          CanRun(call.backend, tenant, registered->second, manifest));
      put.set_is_pending(is_in_use);
    }
  }
  response.set_circuit_name(circuit.name);
  return call.backend.GetCells().Call(call.caller, std::move(registration)).status();
}

absl::Status GetCircuit(const CallContext& call, const v1::GetCircuitRequest& request,
                        v1::GetCircuitResponse& response) {
  KL_ASSIGN_OR_RETURN(const v1::TenantRecord tenant,
                      ReadTenantWithCircuit(call, request.circuit_name()));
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
                      ReadTenantWithCircuit(call, request.circuit_name()));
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
