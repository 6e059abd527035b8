// KeyService's deletion of a switch_key target.
#include <fmt/format.h>

#include <algorithm>

#include "base/identifiers.h"
#include "client/keys/key_service.h"
#include "plan/plan.h"

namespace keylease::client {

absl::StatusOr<bool> KeyService::DeleteTarget(const std::string& name,
                                              const ProgressCallback& progress) const {
  KL_RETURN_IF_ERROR(ValidateName("target name", name));
  KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse tenant, GetTenant());
  KL_ASSIGN_OR_RETURN(const std::vector<compiler::Circuit> circuits, GetCircuits(tenant));
  for (const compiler::Circuit& circuit : circuits) {
    if (std::ranges::count(circuit.nodes, name, &compiler::CircuitNode::target) == 0) continue;
    return MakeError(ErrorCode::kFailedPrecondition,
                     fmt::format("circuit {} switches to target {}; replace it, or remove it with "
                                 "`keylease circuit delete`",
                                 QuoteText(circuit.name), QuoteText(name)));
  }
  if (tenant.has_prepared()) {
    return MakeError(
        ErrorCode::kFailedPrecondition,
        fmt::format(
            "the prepared generation may switch to target {}; run `keylease keys activate` first",
            QuoteText(name)));
  }
  const bool has_switch_key =
      std::ranges::count(plan::GetManifestKeys(tenant.manifest()), name, &v1::KeySlice::target) > 0;
  KL_ASSIGN_OR_RETURN(const std::vector<std::string> target_names, keyring_.ListTargetNames());
  // A copy of the file, on another host or from a backup, must get no new switch key.
  if (has_switch_key || std::ranges::count(target_names, name) > 0) {
    KL_RETURN_IF_ERROR(keyring_.WithdrawTarget(name, tenant.manifest(), /*is_deletion=*/true));
    KL_RETURN_IF_ERROR(PublishRestrictions());
  }
  if (has_switch_key) {
    KL_ASSIGN_OR_RETURN(const ckks::ParameterChoice parameters, GetDefaultParameters());
    KL_RETURN_IF_ERROR(Generate(parameters, {.progress = progress}).status());
  }
  const absl::Status status = keyring_.RemoveTarget(name);
  // Another host may hold the target's secret.
  if (!has_switch_key || !HasErrorCode(status, ErrorCode::kNotFound)) KL_RETURN_IF_ERROR(status);
  return has_switch_key;
}

}  // namespace keylease::client
