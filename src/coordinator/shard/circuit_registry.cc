#include "coordinator/shard/circuit_registry.h"

#include <fmt/format.h>

#include <algorithm>

#include "coordinator/shard/request_log.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"
#include "tenancy/circuit_revisions.h"
#include "tenancy/object_names.h"
#include "tenancy/subscriptions.h"

namespace keylease::coordinator {
namespace {

constexpr int kMaxModelVersionCount = 1024;

v1::AuditAction GetRegistrationAction(const v1::TenantRecord& tenant,
                                      const v1::TenantRequest::PutCircuit& put) {
  if (IsCatalogObject(put.object().name())) return v1::AUDIT_ACTION_SUBSCRIBE_CIRCUIT;
  const auto registered = tenant.circuits().find(put.name());
  if (registered == tenant.circuits().end()) return v1::AUDIT_ACTION_REGISTER_CIRCUIT;
  if (put.keep_registered_version()) return v1::AUDIT_ACTION_STORE_CIRCUIT_VERSION;
  return registered->second.digest() == put.object().digest() ? v1::AUDIT_ACTION_REGISTER_CIRCUIT
                                                              : v1::AUDIT_ACTION_REPLACE_CIRCUIT;
}

// The gateway has named or listed circuit objects by a record with `deletion_count`.
absl::Status CheckNoDeletionSince(const v1::TenantRecord& tenant, uint64_t deletion_count) {
  if (deletion_count == tenant.circuit_deletion_count()) return absl::OkStatus();
  return MakeError(ErrorCode::kUnavailable, "a circuit was deleted during the call");
}

v1::AuditEvent MakeModelEvent(v1::AuditAction action, const v1::CatalogModel& model) {
  v1::AuditEvent event =
      MakeCircuitEvent(action, kOperatorCertificate, model.name(), model.source().digest());
  event.set_detail(fmt::format("version {}", model.version()));
  return event;
}

template <typename Predicate>
void EraseModels(google::protobuf::RepeatedPtrField<v1::CatalogModel>& models,
                 Predicate predicate) {
  models.erase(std::remove_if(models.begin(), models.end(), predicate), models.end());
}

// Forgets the oldest withdrawn versions beyond the limit. Each name keeps its last version, whose
// number the next one follows.
void PruneWithdrawnModels(v1::TenantRecord& catalog) {
  std::map<std::string, uint32_t> last_versions;
  for (const v1::CatalogModel& model : catalog.models())
    last_versions[model.name()] = model.version();
  int excess_count = catalog.models_size() - kMaxModelVersionCount;
  EraseModels(*catalog.mutable_models(), [&](const v1::CatalogModel& model) {
    return model.is_withdrawn() && model.version() != last_versions[model.name()] &&
           excess_count-- > 0;
  });
}

}  // namespace

CircuitRegistry::CircuitRegistry(const ShardContext& context, Registry& registry,
                                 RecordBackup& backup)
    : context_(context), registry_(registry), backup_(backup) {
  for (auto& [name, tenant] : registry_.GetTenants()) MaybeStartCollection(tenant);
}

absl::Status CircuitRegistry::PutCircuit(v1::TenantRecord& tenant,
                                         const v1::TenantRequest& request) {
  registry_.VerifyTenant(tenant);
  const v1::TenantRequest::PutCircuit& put = request.put_circuit();
  if (IsRequestApplied(tenant, request.request_id())) return absl::OkStatus();
  KL_RETURN_IF_ERROR(CheckCircuitUnchanged(tenant, put.name(), GetSeenRevision(request)));
  KL_RETURN_IF_ERROR(CheckNoDeletionSince(tenant, put.circuit_deletion_count()));
  v1::AuditEvent event =
      MakeCircuitEvent(GetRegistrationAction(tenant, put), request.certificate_serial(), put.name(),
                       put.object().digest());
  if (event.action() == v1::AUDIT_ACTION_STORE_CIRCUIT_VERSION) {
    MarkRequestApplied(tenant, request.request_id());
    stored_object_names_[{tenant.name(), put.name()}].insert(put.object().name());
    registry_.CommitTenant(tenant, {std::move(event)});
    return absl::OkStatus();
  }
  if (!tenant.circuits().contains(put.name()) && tenant.circuits().size() >= kMaxCircuitCount) {
    return MakeError(ErrorCode::kLimitExceeded,
                     fmt::format("tenant {} has reached the limit of {} circuits; remove one with "
                                 "`keylease circuit delete`",
                                 tenant.name(), kMaxCircuitCount));
  }
  if (!put.checked_manifest_digest().empty() &&
      put.checked_manifest_digest() != tenant.current().manifest().digest()) {
    return MakeError(ErrorCode::kUnavailable, "the keys changed during the registration");
  }
  MarkRequestApplied(tenant, request.request_id());
  if (const auto registered = tenant.circuits().find(put.name());
      registered != tenant.circuits().end()) {
    AddSubscription(tenant, put.name(), registered->second);
  }
  AddSubscription(tenant, put.name(), put.object());
  tenant.mutable_pending_circuits()->erase(put.name());
  auto& circuits =
      put.is_pending() ? *tenant.mutable_pending_circuits() : *tenant.mutable_circuits();
  circuits[put.name()] = put.object();
  RecordCircuitChange(tenant, put.name());
  if (put.is_pending()) event.set_detail("takes effect with its keys");
  registry_.CommitTenant(tenant, {std::move(event)});
  return absl::OkStatus();
}

absl::Status CircuitRegistry::DeleteCircuit(v1::TenantRecord& tenant,
                                            const v1::TenantRequest& request) {
  registry_.VerifyTenant(tenant);
  const v1::TenantRequest::DeleteCircuit& deletion = request.delete_circuit();
  const std::string& name = deletion.name();
  if (IsRequestApplied(tenant, request.request_id())) return absl::OkStatus();
  KL_RETURN_IF_ERROR(CheckCircuitUnchanged(tenant, name, GetSeenRevision(request)));
  if (!tenant.circuits().contains(name)) {
    MarkRequestApplied(tenant, request.request_id());
    RecordCircuitChange(tenant, name);
    registry_.CommitTenant(tenant);
    return absl::OkStatus();
  }
  if (deletion.circuit_revision() != tenant.circuit_revision()) {
    return MakeError(ErrorCode::kUnavailable, "the circuits or keys changed during the deletion");
  }
  v1::AuditEvent event =
      MakeCircuitEvent(v1::AUDIT_ACTION_DELETE_CIRCUIT, request.certificate_serial(), name,
                       tenant.circuits().at(name).digest());
  MarkRequestApplied(tenant, request.request_id());
  EraseModels(*tenant.mutable_subscribed_models(),
              [&](const v1::CatalogModel& model) { return model.name() == name; });
  tenant.mutable_circuits()->erase(name);
  tenant.mutable_pending_circuits()->erase(name);
  std::set<std::string> object_names(deletion.object_names().begin(),
                                     deletion.object_names().end());
  if (auto stored = stored_object_names_.extract({tenant.name(), name})) {
    object_names.merge(stored.mapped());
  }
  tenant.mutable_collectable_circuit_objects()->Add(object_names.begin(), object_names.end());
  RecordCircuitChange(tenant, name);
  tenant.set_circuit_deletion_count(tenant.circuit_deletion_count() + 1);
  registry_.CommitTenant(tenant, {std::move(event)});
  MaybeStartCollection(tenant);
  return absl::OkStatus();
}

void CircuitRegistry::MaybeStartCollection(v1::TenantRecord& tenant) {
  if (tenant.collectable_circuit_objects().empty()) return;
  if (collecting_tenants_.insert(tenant.name()).second) tasks_.Spawn(CollectObjects(tenant));
}

Task<void> CircuitRegistry::CollectObjects(v1::TenantRecord& tenant) {
  for (Backoff backoff(context_.runtime, {}); !tenant.collectable_circuit_objects().empty();) {
    const auto names = tenant.collectable_circuit_objects();
    co_await backup_.WaitUntilCopied(tenant);
    std::vector<Task<absl::Status>> deletions;
    for (const std::string& name : names) {
      deletions.push_back(DeleteInHomeGroups(context_, tenant, name));
    }
    if (!(co_await WhenAllSucceed(context_.runtime, std::move(deletions))).ok()) {
      co_await backoff.Wait();
      continue;
    }
    registry_.VerifyTenant(tenant);
    // Later deletions have appended their names, and the tenant's deletion clears all.
    auto& remaining_names = *tenant.mutable_collectable_circuit_objects();
    remaining_names.DeleteSubrange(0, std::min(names.size(), remaining_names.size()));
    registry_.CommitTenant(tenant);
  }
  collecting_tenants_.erase(tenant.name());
}

absl::StatusOr<v1::TenantResponse> CircuitRegistry::PublishModel(
    v1::TenantRecord& catalog, v1::CatalogModel model, uint64_t request_id,
    std::optional<uint64_t> seen_revision) {
  registry_.VerifyTenant(catalog);
  v1::CatalogModel newest;
  v1::CatalogModel newest_equal = model;
  for (const v1::CatalogModel& published : catalog.models()) {
    if (published.name() == model.name()) newest = published;
    if (published.source().digest() == model.source().digest()) newest_equal = published;
  }
  v1::TenantResponse response;
  if (IsRequestApplied(catalog, request_id)) {
    *response.add_models() = std::move(newest_equal);
    return response;
  }
  KL_RETURN_IF_ERROR(CheckCircuitUnchanged(catalog, model.name(), seen_revision));
  if (!newest.is_withdrawn() && newest.source().digest() == model.source().digest()) {
    MarkRequestApplied(catalog, request_id);
    if (seen_revision) RecordCircuitChange(catalog, model.name());
    registry_.CommitTenant(catalog);
    *response.add_models() = std::move(newest);
    return response;
  }
  if (std::ranges::count(catalog.models(), false, &v1::CatalogModel::is_withdrawn) >=
      kMaxModelVersionCount) {
    return MakeError(ErrorCode::kLimitExceeded,
                     fmt::format("the catalog has reached its limit of {} versions; remove some "
                                 "with `keylease catalog withdraw`",
                                 kMaxModelVersionCount));
  }
  MarkRequestApplied(catalog, request_id);
  if (seen_revision) RecordCircuitChange(catalog, model.name());
  model.set_version(newest.version() + 1);
  model.set_published_unix_ms(context_.runtime.GetUnixMilliseconds());
  *catalog.add_models() = *response.add_models() = model;
  PruneWithdrawnModels(catalog);
  registry_.CommitTenant(catalog, {MakeModelEvent(v1::AUDIT_ACTION_PUBLISH_MODEL, model)});
  return response;
}

absl::StatusOr<v1::TenantResponse> CircuitRegistry::WithdrawModel(
    v1::TenantRecord& catalog, const v1::ModelSelector& selector) {
  registry_.VerifyTenant(catalog);
  const bool is_repeated = IsRequestApplied(catalog, selector.request_id());
  if (!is_repeated) {
    KL_RETURN_IF_ERROR(CheckCircuitUnchanged(catalog, selector.name(), GetSeenRevision(selector)));
  }
  // A job names only a digest, so the versions with the same content are withdrawn together. The
  // repetition of a withdrawal spares later publications. By digest, the last version to withdraw.
  std::map<std::string, uint32_t> last_versions;
  for (const v1::CatalogModel& model : catalog.models()) {
    if (model.name() != selector.name()) continue;
    if (selector.version() != 0 && model.version() != selector.version()) continue;
    uint32_t& last_version = last_versions[model.source().digest()];
    last_version = std::max(last_version, model.is_withdrawn() ? model.version() : UINT32_MAX);
  }
  v1::TenantResponse response;
  std::vector<v1::AuditEvent> events;
  for (v1::CatalogModel& model : *catalog.mutable_models()) {
    const auto last_version = last_versions.find(model.source().digest());
    if (last_version == last_versions.end()) continue;
    if (!model.is_withdrawn() && !is_repeated && model.version() <= last_version->second) {
      events.push_back(MakeModelEvent(v1::AUDIT_ACTION_WITHDRAW_MODEL, model));
      model.set_is_withdrawn(true);
    }
    if (model.is_withdrawn()) *response.add_models() = model;
  }
  if (is_repeated || (events.empty() && selector.request_id() == 0)) return response;
  MarkRequestApplied(catalog, selector.request_id());
  if (selector.has_seen_circuit_revision()) RecordCircuitChange(catalog, selector.name());
  registry_.CommitTenant(catalog, std::move(events));
  return response;
}

}  // namespace keylease::coordinator
