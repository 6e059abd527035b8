// The methods of KeyService that derive the required keys from the registered circuits.
#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <set>
#include <thread>
#include <utility>

#include "absl/algorithm/container.h"
#include "base/identifiers.h"
#include "ckks/keys/key_id.h"
#include "client/connection/deadline.h"
#include "client/keys/key_service.h"
#include "plan/plan.h"
#include "tenancy/key_restrictions.h"

namespace keylease::client {
namespace {

using Calls = GatewayPool::Calls;

// Each change of coordinator starts another wait, and a series of them must not prevent a rotation.
constexpr int kMaxLeaseWaitCount = 3;
constexpr std::chrono::milliseconds kInterruptionCheckInterval{100};

absl::Status CheckInterruption(const GatewayPool& gateways) {
  if (gateways.IsShutDown()) return MakeError(ErrorCode::kCancelled, "the client is closed");
  return GetCallContext().Check();
}

absl::Status WaitInterruptibly(const GatewayPool& gateways, std::chrono::milliseconds duration) {
  for (const Deadline end_time = Deadline::clock::now() + duration;
       Deadline::clock::now() < end_time;) {
    KL_RETURN_IF_ERROR(CheckInterruption(gateways));
    std::this_thread::sleep_for(kInterruptionCheckInterval);
  }
  return absl::OkStatus();
}

absl::Status CheckCompilation(const GatewayPool& gateways, const compiler::Circuit& circuit,
                              const ckks::ParameterChoice& parameters) {
  const auto check = [&] { return CheckInterruption(gateways); };
  return compiler::Compile(circuit, parameters, {.interruption_check = check}).status();
}

// Whether the tenant's generation has other parameters, under which `circuit` compiles.
bool NeedsCurrentParameters(const GatewayPool& gateways, const v1::GetTenantResponse& tenant,
                            const ckks::ParameterChoice& parameters,
                            const compiler::Circuit& circuit) {
  const auto current = ckks::ParameterChoice::FromProto(tenant.manifest().parameters());
  return current.ok() && !(*current == parameters) &&
         CheckCompilation(gateways, circuit, *current).ok();
}

// Removes the circuits that do not compile under `parameters`, and returns their errors.
absl::StatusOr<std::vector<std::string>> RemoveInvalidCircuits(
    const GatewayPool& gateways, const v1::GetTenantResponse& tenant,
    const ckks::ParameterChoice& parameters, std::vector<compiler::Circuit>& circuits) {
  std::vector<std::string> errors;
  for (compiler::Circuit& circuit : std::exchange(circuits, {})) {
    absl::Status status = CheckCompilation(gateways, circuit, parameters);
    if (status.ok()) {
      circuits.push_back(std::move(circuit));
      continue;
    }
    if (NeedsCurrentParameters(gateways, tenant, parameters, circuit)) return status;
    // An interrupted compilation says nothing about the circuit.
    KL_RETURN_IF_ERROR(CheckInterruption(gateways));
    errors.emplace_back(status.message());
  }
  return errors;
}

std::vector<std::string> ListTargets(const compiler::Circuit& circuit) {
  std::vector<std::string> targets;
  for (const compiler::CircuitNode& node : circuit.nodes) {
    if (!node.target.empty()) targets.push_back(node.target);
  }
  return targets;
}

bool IsTargetWithdrawn(const Keyring& keyring, const v1::GetTenantResponse& tenant,
                       const std::string& name) {
  if (keyring.IsTargetWithdrawn(name)) return true;
  const v1::KeyRestrictions& restrictions = tenant.key_restrictions();
  if (const absl::StatusOr<Target> target = keyring.ReadTarget(name); target.ok()) {
    // A host of an earlier release that lacked the file has recorded only the name.
    const auto has_only_name = [&](const v1::WithdrawnTarget& entry) {
      return entry.name() == name && entry.secret_key_id().empty();
    };
    return target->creation_generation < restrictions.immediate_generation() ||
           (target->creation_generation == 0 &&
            std::ranges::any_of(restrictions.withdrawn_targets(), has_only_name)) ||
           HasWithdrawnTarget(restrictions, target->seed.secret_key_id);
  }
  // Without the secret no key can be made, so this only chooses between a skip and an error.
  return std::ranges::count(restrictions.withdrawn_targets(), name, &v1::WithdrawnTarget::name) >
             0 &&
         std::ranges::count(plan::GetManifestKeys(tenant.manifest()), name,
                            &v1::KeySlice::target) == 0;
}

// Removes the circuits that switch to a withdrawn target or to another tenant's, and returns the
// reasons.
std::vector<std::string> RemoveWithdrawnCircuits(const Keyring& keyring,
                                                 const v1::GetTenantResponse& tenant,
                                                 std::vector<compiler::Circuit>& circuits) {
  std::vector<std::string> errors;
  std::erase_if(circuits, [&](const compiler::Circuit& circuit) {
    for (const std::string& target : ListTargets(circuit)) {
      if (keyring.ReadTarget(target).value_or(Target()).IsOfOtherTenant(tenant.tenant())) {
        errors.push_back(fmt::format(
            "circuit {}: another tenant has created target {}, and could recover this tenant's "
            "secret from a key to it; replace switch_key by \"publish\", and send results with "
            "`keylease job deliver`",
            QuoteText(circuit.name), QuoteText(target)));
        return true;
      }
      if (!IsTargetWithdrawn(keyring, tenant, target)) continue;
      errors.push_back(fmt::format(
          "circuit {}: an immediate regeneration or a deletion has withdrawn target {}, whose "
          "holder could "
          "recover the new secret; add a target with another name, register the circuit with it, "
          "and run `keylease keys extend`",
          QuoteText(circuit.name), QuoteText(target)));
      return true;
    }
    return false;
  });
  return errors;
}

bool HasSubscriptions(const v1::GetTenantResponse& tenant) {
  return !tenant.subscription_names().empty() || !tenant.pending_subscription_names().empty();
}

// Only the service can compile the catalog's models, so it says which further keys they need.
absl::Status AddModelKeys(GatewayPool& gateways, const ckks::ParameterChoice& parameters,
                          std::span<const v1::KeySlice> existing_keys, KeySelection& selection,
                          v1::SelectModelKeysRequest request = {}) {
  std::vector<v1::KeySlice> keys(existing_keys.begin(), existing_keys.end());
  for (const v1::KeySlice& slice : selection.slices) plan::MergeKey(slice, keys);
  *request.mutable_parameters() = parameters.ToProto();
  request.mutable_existing_keys()->Assign(keys.begin(), keys.end());
  KL_ASSIGN_OR_RETURN(const auto response, gateways.Call(&Calls::SelectModelKeys, request));
  for (const v1::KeySlice& slice : response.keys()) {
    KL_ASSIGN_OR_RETURN(const ckks::Parameters ring, parameters.GetKeyRing(slice));
    KL_RETURN_IF_ERROR(ckks::ValidateKeySlice(ring, slice));
    if (slice.role() == v1::KEY_ROLE_SWITCH) {
      return MakeError(ErrorCode::kPermissionDenied,
                       fmt::format("a model of the catalog asks for a switch key to target {}",
                                   QuoteText(slice.target())));
    }
    plan::MergeKey(slice, selection.slices);
  }
  std::ranges::copy(response.skipped_circuit_errors(),
                    std::back_inserter(selection.skipped_circuit_errors));
  selection.needs_public_keys |= response.needs_public_keys();
  return absl::OkStatus();
}

// A model's keys can leave `circuits` or another model without a plan, and the reverse. So both are
// checked until the keys stop growing.
absl::Status AddSubscriptionKeys(GatewayPool& gateways, const v1::GetTenantResponse& tenant,
                                 std::span<const compiler::Circuit> circuits,
                                 const ckks::ParameterChoice& parameters,
                                 std::span<const v1::KeySlice> existing_keys,
                                 KeySelection& selection) {
  const bool has_one_model =
      tenant.subscription_names_size() + tenant.pending_subscription_names_size() == 1;
  const size_t error_count = selection.skipped_circuit_errors.size();
  while (true) {
    const std::vector<v1::KeySlice> checked_slices = selection.slices;
    selection.skipped_circuit_errors.resize(error_count);
    KL_RETURN_IF_ERROR(AddModelKeys(gateways, parameters, existing_keys, selection));
    const auto is_checked = [&](const auto& key) { return plan::ContainsKey(checked_slices, key); };
    if (std::ranges::all_of(selection.slices, is_checked)) return absl::OkStatus();
    std::vector<v1::KeySlice> keys(existing_keys.begin(), existing_keys.end());
    plan::MergeKeys(selection.slices, keys);
    KL_ASSIGN_OR_RETURN(const auto missing_slices,
                        compiler::SelectMissingKeys(circuits, parameters, keys,
                                                    [&] { return CheckInterruption(gateways); }));
    if (missing_slices.empty() && has_one_model) return absl::OkStatus();
    plan::MergeKeys(missing_slices, selection.slices);
  }
}

}  // namespace

absl::StatusOr<KeySelection> KeyService::SelectKeys(
    const ckks::ParameterChoice& parameters, std::span<const v1::KeySlice> existing_keys) const {
  KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse tenant, GetTenant());
  KL_ASSIGN_OR_RETURN(std::vector<compiler::Circuit> circuits, GetCircuits(tenant));
  KeySelection selection{.skipped_circuit_errors =
                             RemoveWithdrawnCircuits(keyring_, tenant, circuits)};
  const auto select_slices = [&] {
    return compiler::SelectKeys(circuits, parameters, existing_keys, compiler::Objective::kKeyAware,
                                compiler::KeyForm::kHybrid,
                                [this] { return CheckInterruption(gateways_); });
  };
  auto slices = select_slices();
  if (HasErrorCode(slices.status(), ErrorCode::kInvalidCircuit)) {
    KL_ASSIGN_OR_RETURN(auto errors,
                        RemoveInvalidCircuits(gateways_, tenant, parameters, circuits));
    std::ranges::move(errors, std::back_inserter(selection.skipped_circuit_errors));
    if (circuits.empty() && !tenant.has_manifest() && !HasSubscriptions(tenant))
      return slices.status();
    slices = select_slices();
  }
  KL_ASSIGN_OR_RETURN(selection.slices, std::move(slices));
  selection.needs_public_keys =
      std::ranges::any_of(circuits, &compiler::Circuit::allows_public_key);
  if (HasSubscriptions(tenant)) {
    KL_RETURN_IF_ERROR(
        AddSubscriptionKeys(gateways_, tenant, circuits, parameters, existing_keys, selection));
  }
  return selection;
}

absl::StatusOr<std::vector<std::vector<v1::KeySlice>>> KeyService::SelectLeasedKeys(
    const ckks::ParameterChoice& parameters, std::span<const v1::KeySlice> existing_keys) const {
  KL_ASSIGN_OR_RETURN(v1::GetTenantResponse tenant, GetTenant());
  // A new coordinator learns the leases from their renewals. A version that runs now can only miss
  // a key that the selection omits.
  const std::vector<v1::KeySlice> current_keys = plan::GetManifestKeys(tenant.manifest());
  const bool keeps_parameters =
      tenant.manifest().identity().parameters_digest() == parameters.GetDigest();
  const bool omits_keys = std::ranges::any_of(current_keys, [&](const v1::KeySlice& key) {
    return !keeps_parameters || !plan::ContainsKey(existing_keys, key);
  });
  for (int count = 0; omits_keys && tenant.incomplete_leases_ms() > 0 && count < kMaxLeaseWaitCount;
       ++count) {
    KL_RETURN_IF_ERROR(
        WaitInterruptibly(gateways_, std::chrono::milliseconds(tenant.incomplete_leases_ms())));
    KL_ASSIGN_OR_RETURN(tenant, GetTenant());
  }
  std::vector<std::vector<v1::KeySlice>> leased_slices;
  for (const v1::CircuitLease& lease : tenant.replaced_leases()) {
    auto slices = SelectVersionKeys(lease, parameters, existing_keys);
    if (IsRetryable(slices.status()) || HasErrorCode(slices.status(), ErrorCode::kCancelled)) {
      return slices.status();
    }
    // The version may have been replaced to end the sharing with its target.
    if (slices.ok() && std::ranges::count(*slices, v1::KEY_ROLE_SWITCH, &v1::KeySlice::role) == 0) {
      leased_slices.push_back(*std::move(slices));
    }
  }
  return leased_slices;
}

bool KeyService::CanAddFasterKeys(const std::string& circuit_name,
                                  const std::string& circuit_digest) const {
  const absl::StatusOr<v1::GetTenantResponse> tenant = GetTenant();
  if (!tenant.ok() || keyring_.HasSealFingerprint(tenant->manifest().identity())) return false;
  const std::vector<v1::KeySlice> keys = plan::GetManifestKeys(tenant->manifest());
  // Other generations have the keys that their circuits asked for, and need no further compilation.
  if (keys.empty() || std::ranges::any_of(keys, &v1::KeySlice::has_shape)) return false;
  const auto parameters = ckks::ParameterChoice::FromProto(tenant->manifest().parameters());
  if (!parameters.ok()) return false;
  v1::CircuitLease version;
  version.set_circuit_name(circuit_name);
  version.set_circuit_digest(circuit_digest);
  version.set_has_private_weights(
      absl::c_linear_search(tenant->subscription_names(), circuit_name));
  const auto slices = SelectVersionKeys(version, *parameters, keys);
  return slices.ok() && !slices->empty();
}

absl::StatusOr<std::vector<v1::KeySlice>> KeyService::SelectVersionKeys(
    const v1::CircuitLease& version, const ckks::ParameterChoice& parameters,
    std::span<const v1::KeySlice> existing_keys) const {
  if (version.has_private_weights()) {
    v1::SelectModelKeysRequest request;
    request.set_circuit_name(version.circuit_name());
    request.set_circuit_digest(version.circuit_digest());
    KeySelection selection;
    KL_RETURN_IF_ERROR(AddModelKeys(gateways_, parameters, existing_keys, selection, request));
    return selection.slices;
  }
  v1::GetCircuitRequest request;
  request.set_circuit_name(version.circuit_name());
  request.set_circuit_digest(version.circuit_digest());
  KL_ASSIGN_OR_RETURN(const auto response, gateways_.Call(&Calls::GetCircuit, request));
  std::vector<compiler::Circuit> circuits;
  KL_ASSIGN_OR_RETURN(circuits.emplace_back(), compiler::ParseCircuit(response.circuit_json()));
  return compiler::SelectKeys(circuits, parameters, existing_keys, compiler::Objective::kKeyAware,
                              compiler::KeyForm::kHybrid,
                              [this] { return CheckInterruption(gateways_); });
}

absl::StatusOr<std::vector<compiler::Circuit>> KeyService::GetCircuits(
    const v1::GetTenantResponse& tenant) const {
  std::vector<v1::GetCircuitRequest> requests;
  for (const std::string& name : tenant.circuit_names()) {
    if (!absl::c_linear_search(tenant.subscription_names(), name))
      requests.emplace_back().set_circuit_name(name);
    if (!tenant.pending_circuit_digests().contains(name) ||
        absl::c_linear_search(tenant.pending_subscription_names(), name))
      continue;
    requests.emplace_back().set_circuit_name(name);
    requests.back().set_circuit_digest(tenant.pending_circuit_digests().at(name));
  }
  std::vector<compiler::Circuit> circuits;
  for (const v1::GetCircuitRequest& request : requests) {
    KL_ASSIGN_OR_RETURN(const auto response, gateways_.Call(&Calls::GetCircuit, request));
    KL_ASSIGN_OR_RETURN(circuits.emplace_back(), compiler::ParseCircuit(response.circuit_json()));
  }
  return circuits;
}

// A switch key reveals the new secret to whoever has taken a target with the old one.
absl::Status KeyService::WithdrawTargets(const v1::GetTenantResponse& tenant) const {
  KL_ASSIGN_OR_RETURN(std::vector<std::string> targets, keyring_.ListTargetNames());
  for (const v1::ManifestEntry& key : tenant.manifest().keys()) {
    if (key.slice().role() == v1::KEY_ROLE_SWITCH) targets.push_back(key.slice().target());
  }
  KL_ASSIGN_OR_RETURN(const auto circuits, GetCircuits(tenant));
  for (const compiler::Circuit& circuit : circuits) {
    std::ranges::move(ListTargets(circuit), std::back_inserter(targets));
  }
  for (const std::string& name : std::set(targets.begin(), targets.end())) {
    KL_RETURN_IF_ERROR(keyring_.WithdrawTarget(name, tenant.manifest()));
  }
  return absl::OkStatus();
}

}  // namespace keylease::client
