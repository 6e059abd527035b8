#include "coordinator/shard/tenant_merge.h"

#include <algorithm>
#include <map>
#include <string>
#include <tuple>

#include "absl/container/flat_hash_set.h"
#include "coordinator/shard/noise_usage.h"
#include "coordinator/shard/records.h"
#include "coordinator/shard/request_log.h"
#include "ledger/certificate_set.h"
#include "tenancy/circuit_revisions.h"
#include "tenancy/key_restrictions.h"

namespace keylease::coordinator {
namespace {

// A stub and a deleted tenant have nothing to merge.
bool IsFinal(const v1::TenantRecord& tenant) {
  return IsStub(tenant) || tenant.state() == v1::TENANT_STATE_DELETED;
}

// No change of a record decreases either of these two tuples.
auto GetLifecycleVersion(const v1::TenantRecord& tenant) {
  return std::tuple(tenant.location().move_count(), IsStub(tenant), tenant.state(),
                    tenant.revision());
}

auto GetDefinitionVersion(const v1::TenantRecord& tenant) {
  return std::tuple(tenant.current().identity().generation(), tenant.circuit_deletion_count(),
                    tenant.circuit_revision());
}

// A later revision of `record` may also be that of a copy with other content.
uint64_t GetComparedRevision(const v1::TenantRecord& record, uint64_t full_revision) {
  return record.compared_revision() != 0 ? record.compared_revision() : full_revision;
}

bool HasLaterDefinitions(const v1::TenantRecord& copy, const v1::TenantRecord& record,
                         uint64_t full_revision) {
  const v1::GenerationIdentity& copied = copy.current().identity();
  const v1::GenerationIdentity& recorded = record.current().identity();
  // Only a generation that has been copied can have been acknowledged.
  if (copied.generation() == recorded.generation() &&
      copied.secret_key_id() != recorded.secret_key_id()) {
    return true;
  }
  return std::pair(GetDefinitionVersion(copy), copy.revision()) >
         std::pair(GetDefinitionVersion(record), GetComparedRevision(record, full_revision));
}

bool HasRequestMissingFrom(const v1::TenantRecord& tenant, const v1::TenantRecord& other) {
  return !tenant.applied_request_ids().empty() &&
         !IsRequestApplied(other, *tenant.applied_request_ids().rbegin());
}

// Unlike a revocation, each change of the settings records its request.
bool HasLaterSettings(const v1::TenantRecord& copy, const v1::TenantRecord& record,
                      uint64_t full_revision) {
  return std::tuple(HasRequestMissingFrom(copy, record), copy.revision()) >
         std::tuple(HasRequestMissingFrom(record, copy),
                    GetComparedRevision(record, full_revision));
}

template <typename Field>
void AddMissingValues(const Field& source, Field& target) {
  absl::flat_hash_set<typename Field::value_type> known(target.begin(), target.end());
  for (const auto& value : source) {
    if (known.insert(value).second) *target.Add() = value;
  }
}

void AddMissingCircuits(const v1::TenantRecord& source, v1::TenantRecord& target) {
  // Sorted, because a simulation must replay.
  for (const auto& [name, object] : std::map<std::string, v1::ObjectReference>(
           source.circuits().begin(), source.circuits().end())) {
    if (!target.mutable_circuits()->insert({name, object}).second) continue;
    if (source.pending_circuits().contains(name)) {
      (*target.mutable_pending_circuits())[name] = source.pending_circuits().at(name);
    }
    for (const v1::CatalogModel& model : source.subscribed_models()) {
      if (model.name() == name) *target.add_subscribed_models() = model;
    }
    RecordCircuitChange(target, name);
  }
}

}  // namespace

v1::TenantRecord MergeTenantRecords(const v1::TenantRecord& record, uint64_t full_revision,
                                    const v1::TenantRecord& copy) {
  const v1::TenantRecord& later_revision = copy.revision() > record.revision() ? copy : record;
  const v1::TenantRecord& later_lifecycle =
      GetLifecycleVersion(copy) > GetLifecycleVersion(record) ? copy : record;
  const bool is_copy_primary = IsFinal(record) || IsFinal(copy)
                                   ? &later_lifecycle == &copy
                                   : HasLaterDefinitions(copy, record, full_revision);
  v1::TenantRecord merged = is_copy_primary ? copy : record;
  merged.set_revision(later_revision.revision());
  if (IsFinal(record) || IsFinal(copy)) return merged;

  const v1::TenantRecord& other = is_copy_primary ? record : copy;
  if (other.circuit_revision() > merged.circuit_revision()) {
    merged.set_circuit_revision(other.circuit_revision() + 1);
  }
  // A deletion that has not been copied is still collectable, so neither has deleted a circuit that
  // the other has.
  if (record.circuit_deletion_count() == copy.circuit_deletion_count() &&
      record.collectable_circuit_objects().empty()) {
    AddMissingCircuits(other, merged);
  }
  merged.set_state(std::max(record.state(), copy.state()));
  if (later_lifecycle.has_location()) *merged.mutable_location() = later_lifecycle.location();
  const v1::TenantRecord& later_settings =
      HasLaterSettings(copy, record, full_revision) ? copy : record;
  *merged.mutable_settings() = later_settings.settings();
  merged.set_retention_revision(later_settings.retention_revision());
  merged.set_operator_revision(std::max(record.operator_revision(), copy.operator_revision()));
  ledger::MergeCertificates(other, merged);
  AddMissingValues(other.overflow_groups(), *merged.mutable_overflow_groups());
  AddMissingValues(other.recent_serials(), *merged.mutable_recent_serials());
  if (other.has_submit_certificate()) merged.set_has_submit_certificate(true);
  if (other.has_key_restrictions()) {
    MergeCommittedRestrictions(other.key_restrictions(), *merged.mutable_key_restrictions());
  }
  merged.set_result_bytes(later_revision.result_bytes());
  *merged.mutable_usage() = later_revision.usage();
  MergeSecretUsage(other, merged);
  return merged;
}

}  // namespace keylease::coordinator
