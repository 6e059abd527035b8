#include "gateway/circuit_handlers.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/digest.h"
#include "base/identifiers.h"
#include "gateway/circuit_store.h"
#include "plan/plan.h"
#include "plan/private_weights.h"
#include "store/client/home_groups.h"
#include "tenancy/circuit_revisions.h"
#include "tenancy/generation_identity.h"
#include "tenancy/object_names.h"
#include "tenancy/subscriptions.h"

namespace keylease::gateway {
namespace {

// Bounds what the coordinator keeps of `renewal`.
v1::LeaseRenewal KeepValidLeases(v1::LeaseRenewal renewal) {
  constexpr int kMaxLeaseCount = 32;
  renewal.DiscardUnknownFields();
  for (const v1::CircuitLease& lease : std::exchange(*renewal.mutable_leases(), {})) {
    if (renewal.leases_size() < kMaxLeaseCount && lease.circuit_digest().size() == kDigestSize &&
        ValidateName("circuit name", lease.circuit_name()).ok()) {
      *renewal.add_leases() = lease;
    }
  }
  return renewal;
}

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
Task<absl::StatusOr<v1::ObjectReference>> FindCircuitVersion(Backend& backend,
                                                             const v1::TenantRecord& tenant,
                                                             const std::string& name,
                                                             const std::string& digest) {
  KL_CO_ASSIGN_OR_RETURN(v1::ObjectReference registered, FindCircuit(tenant, name));
  if (digest.empty()) co_return registered;
  if (digest.size() != kDigestSize) {
    co_return MakeError(
        ErrorCode::kInvalidArgument,
        fmt::format("circuit_digest has {} bytes instead of {}", digest.size(), kDigestSize));
  }
  if (digest == registered.digest()) co_return registered;
  if (const auto pending = tenant.pending_circuits().find(name);
      pending != tenant.pending_circuits().end() && digest == pending->second.digest()) {
    co_return pending->second;
  }
  KL_CO_ASSIGN_OR_RETURN(
      const auto objects,
      co_await ListDefinitions(backend, tenant, GetCircuitName(tenant.name(), digest)));
  if (!objects.empty()) co_return objects.front();
  if (HasSubscribed(tenant, digest)) {
    co_return co_await backend.GetCatalog().FindOfferedSource(name, digest);
  }
  co_return MakeError(ErrorCode::kNotFound, fmt::format("circuit {} has no version {}",
                                                        QuoteText(name), EncodeHex(digest)));
}

// The iteration order of a protobuf map differs between processes.
std::map<std::string, v1::ObjectReference> SortByName(
    const google::protobuf::Map<std::string, v1::ObjectReference>& circuits) {
  return {circuits.begin(), circuits.end()};
}

// Returns the names of the objects that hold a version of the circuit `name`. Only its JSON tells
// to which name a version belongs that is not registered.
Task<absl::StatusOr<std::vector<std::string>>> ListCircuitVersions(Call& call,
                                                                   const v1::TenantRecord& tenant,
                                                                   const std::string& name) {
  std::map<std::string, std::string> names_by_digest;
  for (const auto* circuits : {&tenant.circuits(), &tenant.pending_circuits()}) {
    for (const auto& [circuit_name, source] : *circuits)
      names_by_digest[source.digest()] = circuit_name;
  }
  KL_CO_ASSIGN_OR_RETURN(
      const auto objects,
      co_await ListDefinitions(call.backend, tenant, GetCircuitName(tenant.name(), "")));
  std::vector<std::string> object_names;
  for (const v1::ObjectReference& object : objects) {
    if (!names_by_digest.contains(object.digest())) {
      KL_CO_ASSIGN_OR_RETURN(const auto charge,
                             call.backend.GetLimits().ChargeBytes(tenant.name(), object.size()));
      const absl::StatusOr<Buffer> json = co_await call.backend.GetStores().Get(object);
      if (HasErrorCode(json.status(), ErrorCode::kDeleted)) continue;
      // Only one replica has the version, and anti-entropy will copy it to the others.
      if (HasErrorCode(json.status(), ErrorCode::kNotFound)) {
        co_return MakeError(ErrorCode::kUnavailable,
                            fmt::format("object {} is not replicated yet", object.name()));
      }
      KL_CO_RETURN_IF_ERROR(json.status());
      const absl::StatusOr<CircuitSummary> circuit = co_await SummarizeCircuit(call, *json);
      // A version that only an earlier release could parse must not block every deletion.
      if (HasErrorCode(circuit.status(), ErrorCode::kInvalidCircuit)) continue;
      KL_CO_RETURN_IF_ERROR(circuit.status());
      names_by_digest[object.digest()] = circuit->name;
    }
    if (names_by_digest[object.digest()] == name) object_names.push_back(object.name());
  }
  co_return object_names;
}

Task<absl::StatusOr<v1::ObjectReference>> FindPlanOfCircuit(Backend& backend,
                                                            const v1::TenantRecord& tenant,
                                                            const v1::GetPlanRequest& request) {
  KL_CO_ASSIGN_OR_RETURN(const auto source,
                         co_await FindCircuitVersion(backend, tenant, request.circuit_name(),
                                                     request.circuit_digest()));
  KL_CO_RETURN_IF_ERROR(CheckTenantHasKeys(tenant));
  co_return co_await GetOrCompilePlan(
      backend, tenant, source,
      {request.conventional() ? compiler::Objective::kConventional : compiler::Objective::kKeyAware,
       plan::GetBatchClass(request.record_count())});
}

Task<absl::StatusOr<v1::ObjectReference>> FindPlanByDigest(Backend& backend,
                                                           const v1::TenantRecord& tenant,
                                                           const std::string& digest) {
  if (digest.size() != kDigestSize) {
    co_return MakeError(
        ErrorCode::kInvalidArgument,
        fmt::format("the request needs a circuit_name or a plan_digest of {} bytes", kDigestSize));
  }
  co_return co_await store::StatInGroups(backend.GetStores(), store::GetHomeGroups(tenant),
                                         GetPlanName(tenant.name(), digest));
}

// The client cannot check an interface against the plan's digest, so it is made from bytes that
// have just been verified, and never from a cache.
Task<absl::StatusOr<v1::Plan>> ExtractInterface(Call& call, Buffer plan_bytes) {
  KL_CO_RETURN_IF_ERROR(call.ChargeBytes(2 * plan_bytes.GetSize()));
  co_return co_await ProcessBytes(
      call.backend.GetRuntime(), plan_bytes.GetSize(),
      [plan_bytes, charges = call.GetCharges()]() -> absl::StatusOr<v1::Plan> {
        KL_ASSIGN_OR_RETURN(const v1::Plan plan, plan::ParsePlan(plan_bytes.GetView()));
        return plan::ExtractInterface(plan);
      });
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

Task<absl::StatusOr<v1::TenantRecord>> ReadTenantWithCircuit(Call& call,
                                                             const std::string& circuit_name,
                                                             uint64_t request_id) {
  v1::TenantRequest::ReadTenant read;
  read.set_request_id(request_id);
  // An invalid name could be as large as a message, and no circuit has it.
  read.set_circuit_name(ValidateName("circuit name", circuit_name).ok() ? circuit_name : "");
  co_return co_await call.ReadTenant(std::move(read));
}

Task<absl::Status> CheckCircuits(Backend& backend, const v1::TenantRecord& tenant,
                                 v1::TenantRequest::CommitManifest& commit) {
  const v1::ObjectReference& next = commit.generation().manifest();
  const v1::ObjectReference& current = tenant.current().manifest();
  commit.set_circuit_revision(tenant.circuit_revision());
  if (!tenant.has_current() || next.digest() == current.digest()) co_return absl::OkStatus();
  KL_CO_ASSIGN_OR_RETURN(const auto next_manifest, co_await backend.LoadManifest(next));
  KL_CO_ASSIGN_OR_RETURN(const auto current_manifest, co_await backend.LoadManifest(current));
  const bool may_lack_keys = !HasAllKeysOf(*next_manifest, *current_manifest);
  for (const auto& [name, source] : SortByName(tenant.circuits())) {
    if (const auto pending = tenant.pending_circuits().find(name);
        pending != tenant.pending_circuits().end()) {
      KL_CO_ASSIGN_OR_RETURN(const bool can_run,
                             co_await CanRun(backend, tenant, pending->second, next));
      if (can_run) {
        commit.add_runnable_circuit_names(name);
        continue;
      }
    }
    // Nothing may delay the replacement of a compromised secret.
    if (!may_lack_keys || commit.immediate()) continue;
    // No circuit runs under a generation that a restore has refused.
    if (!CheckTenantHasKeys(tenant).ok()) continue;
    KL_CO_ASSIGN_OR_RETURN(const bool will_run, co_await CanRun(backend, tenant, source, next));
    if (will_run) continue;
    KL_CO_ASSIGN_OR_RETURN(const bool runs_now, co_await CanRun(backend, tenant, source, current));
    if (!runs_now) continue;
    co_return MakeError(
        ErrorCode::kMissingKey,
        fmt::format("circuit {} runs now, but the keys of {} cannot run it; include "
                    "its keys, or pass --immediate to stop it",
                    QuoteText(name), DescribeGeneration(next_manifest->identity())));
  }
  co_return absl::OkStatus();
}

Task<absl::StatusOr<v1::GetTenantResponse>> GetTenant(Call& call, v1::GetTenantRequest request) {
  v1::TenantRequest read;
  v1::TenantRequest::ReadTenant& operation = *read.mutable_read_tenant();
  if (request.has_lease_renewal()) {
    *operation.mutable_lease_renewal() =
        KeepValidLeases(std::move(*request.mutable_lease_renewal()));
  }
  KL_CO_ASSIGN_OR_RETURN(const v1::TenantResponse reply,
                         co_await call.CallCoordinator(std::move(read)));
  const v1::TenantRecord& tenant = reply.tenant();
  v1::GetTenantResponse response;
  *response.mutable_replaced_leases() = reply.replaced_leases();
  response.set_incomplete_leases_ms(reply.incomplete_leases_ms());
  response.set_tenant(tenant.name());
  response.set_circuit_revision(tenant.circuit_revision());
  response.set_generation_acknowledged(!tenant.has_retiring());
  response.set_min_generation(tenant.min_generation());
  response.set_restored_generation(tenant.restored_generation());
  if (tenant.has_prepared()) *response.mutable_prepared() = tenant.prepared();
  *response.mutable_key_restrictions() = tenant.key_restrictions();
  response.set_allow_insecure_parameters(call.backend.GetSettings().allow_insecure_parameters());
  response.set_submission_window_s(tenant.settings().submission_window_s());
  for (const auto& [name, source] : SortByName(tenant.circuits())) {
    response.add_circuit_names(name);
    if (IsCatalogObject(source.name())) response.add_subscription_names(name);
  }
  for (const auto& [name, source] : SortByName(tenant.pending_circuits())) {
    (*response.mutable_pending_circuit_digests())[name] = source.digest();
    if (IsCatalogObject(source.name())) response.add_pending_subscription_names(name);
  }
  if (tenant.has_current()) {
    KL_CO_ASSIGN_OR_RETURN(const auto manifest,
                           co_await call.backend.LoadManifest(tenant.current().manifest()));
    *response.mutable_manifest() = *manifest;
    response.set_noise_budget_used_fraction(GetNoiseBudgetUsedFraction(tenant, *manifest));
  }
  co_return response;
}

Task<absl::StatusOr<v1::RegisterCircuitResponse>> RegisterCircuit(
    Call& call, v1::RegisterCircuitRequest request) {
  const Buffer json(std::move(*request.mutable_circuit_json()));
  KL_CO_ASSIGN_OR_RETURN(const CircuitSummary circuit, co_await SummarizeCircuit(call, json));
  KL_CO_ASSIGN_OR_RETURN(const v1::TenantRecord tenant,
                         co_await ReadTenantWithCircuit(call, circuit.name, request.request_id()));
  v1::RegisterCircuitResponse response;
  response.set_circuit_name(circuit.name);
  // A delayed attempt must not store a version again that has been deleted since.
  if (!tenant.applied_request_ids().empty()) co_return response;
  KL_CO_RETURN_IF_ERROR(CheckCircuitUnchanged(tenant, circuit.name, GetSeenRevision(request)));
  // The version keeps its object, so that the circuit quota counts it once.
  KL_CO_ASSIGN_OR_RETURN(const auto copies,
                         co_await ListDefinitions(call.backend, tenant,
                                                  GetCircuitName(tenant.name(), circuit.digest)));
  std::string object_name = copies.empty() ? GetCircuitName(tenant.name(), circuit.digest,
                                                            tenant.circuit_deletion_count())
                                           : copies.front().name();
  v1::TenantRequest::PutCircuit put;
  put.set_name(circuit.name);
  put.set_keep_registered_version(request.keep_registered_version());
  const absl::StatusOr<v1::ObjectReference> object =
      co_await PutWithinQuota(call.backend, tenant, std::move(object_name), json);
  if (HasErrorCode(object.status(), ErrorCode::kDeleted)) {
    co_return MakeError(ErrorCode::kUnavailable, "the circuit was deleted during the registration");
  }
  KL_CO_ASSIGN_OR_RETURN(*put.mutable_object(), object);
  KL_CO_RETURN_IF_ERROR(co_await CommitCircuit(call, tenant, std::move(put),
                                               request.wait_for_keys(), request.request_id(),
                                               GetSeenRevision(request)));
  co_return response;
}

Task<absl::Status> CommitCircuit(Call& call, const v1::TenantRecord& tenant,
                                 v1::TenantRequest::PutCircuit put, bool waits_for_keys,
                                 uint64_t request_id, std::optional<uint64_t> seen_revision) {
  put.set_circuit_deletion_count(tenant.circuit_deletion_count());
  const auto registered = tenant.circuits().find(put.name());
  if (waits_for_keys && tenant.has_current() && registered != tenant.circuits().end() &&
      registered->second.digest() != put.object().digest()) {
    const v1::ObjectReference& manifest = tenant.current().manifest();
    put.set_checked_manifest_digest(manifest.digest());
    KL_CO_ASSIGN_OR_RETURN(const bool can_run,
                           co_await CanRun(call.backend, tenant, put.object(), manifest));
    if (!can_run) {
      KL_CO_ASSIGN_OR_RETURN(const bool is_in_use,
                             co_await CanRun(call.backend, tenant, registered->second, manifest));
      put.set_is_pending(is_in_use);
    }
  }
  v1::TenantRequest registration;
  registration.set_request_id(request_id);
  if (seen_revision) registration.set_seen_circuit_revision(*seen_revision);
  *registration.mutable_put_circuit() = std::move(put);
  co_return (co_await call.CallCoordinator(std::move(registration))).status();
}

Task<absl::StatusOr<v1::DeleteCircuitResponse>> DeleteCircuit(Call& call,
                                                              v1::DeleteCircuitRequest request) {
  KL_CO_ASSIGN_OR_RETURN(const v1::TenantRecord tenant, co_await call.ReadTenant());
  v1::TenantRequest deletion;
  deletion.set_request_id(request.request_id());
  if (const auto revision = GetSeenRevision(request)) deletion.set_seen_circuit_revision(*revision);
  // An invalid name could be as large as a message, and no circuit has it.
  if (!ValidateName("circuit name", request.circuit_name()).ok())
    co_return v1::DeleteCircuitResponse();
  // The coordinator also records a deletion that finds nothing.
  deletion.mutable_delete_circuit()->set_name(request.circuit_name());
  if (tenant.circuits().contains(request.circuit_name())) {
    KL_CO_ASSIGN_OR_RETURN(const std::vector<std::string> object_names,
                           co_await ListCircuitVersions(call, tenant, request.circuit_name()));
    deletion.mutable_delete_circuit()->mutable_object_names()->Assign(object_names.begin(),
                                                                      object_names.end());
  }
  deletion.mutable_delete_circuit()->set_circuit_revision(tenant.circuit_revision());
  KL_CO_RETURN_IF_ERROR((co_await call.CallCoordinator(std::move(deletion))).status());
  co_return v1::DeleteCircuitResponse();
}

Task<absl::StatusOr<v1::GetCircuitResponse>> GetCircuit(Call& call, v1::GetCircuitRequest request) {
  KL_CO_ASSIGN_OR_RETURN(const v1::TenantRecord tenant,
                         co_await ReadTenantWithCircuit(call, request.circuit_name()));
  KL_CO_ASSIGN_OR_RETURN(const auto source,
                         co_await FindCircuitVersion(call.backend, tenant, request.circuit_name(),
                                                     request.circuit_digest()));
  if (IsCatalogObject(source.name())) {
    co_return MakeError(
        ErrorCode::kPermissionDenied,
        fmt::format("circuit {} is a model of the catalog, whose weights stay with the service",
                    QuoteText(request.circuit_name())));
  }
  KL_CO_RETURN_IF_ERROR(
      co_await call.AttachObject(v1::GetCircuitResponse::kCircuitJsonFieldNumber, source));
  co_return v1::GetCircuitResponse();
}

Task<absl::StatusOr<v1::GetPlanResponse>> GetPlan(Call& call, v1::GetPlanRequest request) {
  KL_CO_ASSIGN_OR_RETURN(const v1::TenantRecord tenant,
                         co_await ReadTenantWithCircuit(call, request.circuit_name()));
  KL_CO_ASSIGN_OR_RETURN(
      const v1::ObjectReference plan,
      request.has_circuit_name()
          ? co_await FindPlanOfCircuit(call.backend, tenant, request)
          : co_await FindPlanByDigest(call.backend, tenant, request.plan_digest()));
  v1::GetPlanResponse response;
  *response.mutable_identity() = tenant.current().identity();
  response.set_plan_digest(plan.digest());
  if (plan.digest() == request.cached_plan_digest()) co_return response;
  KL_CO_RETURN_IF_ERROR(co_await call.AttachObject(v1::GetPlanResponse::kPlanFieldNumber, plan));
  if (!plan::HasPrivateWeights(call.attachment.content.GetView())) co_return response;
  KL_CO_ASSIGN_OR_RETURN(
      const v1::Plan interface,
      co_await ExtractInterface(call, std::exchange(call.attachment, {}).content));
  // A result's plan, which is requested by its digest, stays available after a withdrawal.
  if (request.has_circuit_name())
    KL_CO_RETURN_IF_ERROR(co_await call.backend.GetCatalog().CheckNotWithdrawn(interface));
  response.set_plan(interface.SerializeAsString());
  co_return response;
}

}  // namespace keylease::gateway
