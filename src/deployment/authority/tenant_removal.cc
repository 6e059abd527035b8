#include "deployment/authority/tenant_removal.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <set>
#include <sstream>
#include <thread>

#include "absl/algorithm/container.h"
#include "base/digest.h"
#include "base/file_io.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "net/credential_monitor.h"
#include "net/serial_bound.h"
#include "tenancy/tenant_id.h"

namespace keylease::deployment {
namespace {

// Empty files in a tenant's directory.
constexpr char kDeletionFile[] = "deleted";
constexpr char kRevocationExtension[] = ".revoked";
// Of a revocation bound with which that tenant and every later one of its name are created.
constexpr char kInheritedBoundExtension[] = ".inherited";
// In the cluster directory. It has an empty file for each withdrawn version. The file of its
// digest has the Unix times in milliseconds of its publication and its withdrawal, until that
// content is published again.
constexpr char kWithdrawalDirectory[] = "withdrawn-models";

constexpr std::chrono::milliseconds kPollInterval{100};

bool IsRecordedAsDeleted(const ClusterDirectory& directory, const std::string& tenant_id) {
  std::error_code ignored;
  return std::filesystem::exists(directory.GetTenantDirectory(tenant_id) / kDeletionFile, ignored);
}

uint32_t CountDeletedTenants(const ClusterDirectory& directory, const std::string& name) {
  uint32_t count = 0;
  while (IsRecordedAsDeleted(directory, FormatTenantId(name, count + 1))) ++count;
  return count;
}

std::vector<std::string> ListSerials(const ClusterDirectory& directory,
                                     const std::string& tenant_id, std::string_view extension) {
  std::vector<std::string> serials;
  std::error_code ignored;
  for (const auto& file :
       std::filesystem::directory_iterator(directory.GetTenantDirectory(tenant_id), ignored)) {
    if (file.path().extension() == extension) serials.push_back(file.path().stem());
  }
  std::sort(serials.begin(), serials.end());
  return serials;
}

absl::StatusOr<v1::TenantRecord> RequestDeletion(const ClusterClient& cluster,
                                                 const std::string& tenant_id) {
  v1::UpdateTenantRequest request;
  request.set_name(tenant_id);
  request.set_delete_tenant(true);
  return cluster.UpdateTenant(request);
}

// Fails with NOT_FOUND unless the tenant is active. Unlike GetShard, it needs no other shard.
absl::StatusOr<v1::TenantRecord> ReadTenant(const ClusterClient& cluster,
                                            const std::string& tenant_id) {
  v1::UpdateTenantRequest empty_update;
  empty_update.set_name(tenant_id);
  return cluster.UpdateTenant(empty_update);
}

// A tenant that a restore has lost also needs the record that refuses its certificates.
absl::StatusOr<v1::TenantRecord> CreateAndRequestDeletion(const ClusterClient& cluster,
                                                          const std::string& tenant_id) {
  v1::CreateTenantRequest creation = MakeCreationRequest(cluster.GetDirectory(), tenant_id);
  creation.set_is_deleted(true);
  KL_RETURN_IF_ERROR(cluster.CreateTenant(creation).status());
  return RequestDeletion(cluster, tenant_id);
}

// The name includes the time, because a restored catalog uses later version numbers again.
std::filesystem::path GetWithdrawalPath(const ClusterDirectory& directory,
                                        const v1::CatalogModel& model) {
  return directory.GetPath() / kWithdrawalDirectory /
         fmt::format("{}-{}-{}", model.name(), model.version(), model.published_unix_ms());
}

std::filesystem::path GetDigestWithdrawalPath(const ClusterDirectory& directory,
                                              const v1::CatalogModel& model) {
  return directory.GetPath() / kWithdrawalDirectory / EncodeHex(model.source().digest());
}

// Whether the content of `model` was withdrawn after its publication, as a version that `catalog`
// lacks because a restore separates the two.
absl::StatusOr<bool> IsDigestWithdrawn(const ClusterDirectory& directory,
                                       const v1::TenantRecord& catalog,
                                       const v1::CatalogModel& model) {
  const absl::StatusOr<std::string> text = ReadFile(GetDigestWithdrawalPath(directory, model));
  if (HasErrorCode(text.status(), ErrorCode::kNotFound)) return false;
  KL_RETURN_IF_ERROR(text.status());
  uint64_t published_unix_ms = 0;
  uint64_t withdrawn_unix_ms = 0;
  std::istringstream(*text) >> published_unix_ms >> withdrawn_unix_ms;
  return model.published_unix_ms() < withdrawn_unix_ms &&
         absl::c_none_of(
             catalog.models(),
             [&](const v1::CatalogModel& other) {
               return other.name() == model.name() &&
                      other.published_unix_ms() == published_unix_ms;
             });
}

absl::Status ReapplyWithdrawals(const ClusterClient& cluster, const v1::TenantRecord& catalog) {
  v1::UpdateTenantRequest request;
  request.set_name(catalog.name());
  for (const v1::CatalogModel& model : catalog.models()) {
    const std::filesystem::path path = GetWithdrawalPath(cluster.GetDirectory(), model);
    std::error_code error;
    const bool is_recorded = std::filesystem::exists(path, error);
    if (error) return MakeFileError("read", path, error.value());
    KL_ASSIGN_OR_RETURN(const bool is_digest_withdrawn,
                        IsDigestWithdrawn(cluster.GetDirectory(), catalog, model));
    if ((!is_recorded && !is_digest_withdrawn) || model.is_withdrawn()) continue;
    v1::ModelSelector& selector = *request.add_withdrawn_models();
    selector.set_name(model.name());
    selector.set_version(model.version());
  }
  return request.withdrawn_models().empty() ? absl::OkStatus()
                                            : cluster.UpdateTenant(request).status();
}

// Whether `serial` differs in at most two digits from `known_serial`.
bool IsSimilarSerial(std::string_view serial, std::string_view known_serial) {
  if (serial.size() != known_serial.size()) return false;
  int difference_count = 0;
  for (size_t index = 0; index < serial.size(); ++index) {
    if (serial[index] != known_serial[index]) ++difference_count;
  }
  return difference_count <= 2;
}

// Returns the serial numbers that `directory` has of tenants, nodes, operator and authorities.
std::vector<std::string> ListDirectorySerials(const ClusterDirectory& directory) {
  std::vector<std::string> serials;
  std::error_code ignored;
  for (const auto& entry :
       std::filesystem::directory_iterator(directory.GetTenantDirectory(""), ignored)) {
    absl::c_copy(ListIssuedSerials(directory, entry.path().filename()),
                 std::back_inserter(serials));
  }
  const v1::TlsFiles operator_files = directory.GetOperatorTlsFiles();
  std::vector<std::string> paths = {operator_files.identity(),
                                    operator_files.authority_certificate()};
  for (const v1::NodeDescription& node : directory.GetNodes()) {
    paths.push_back(directory.GetNodeTlsFiles(node.name()).identity());
    absl::c_copy(directory.GetAuthority().ListNodeSerials(node.name()),
                 std::back_inserter(serials));
  }
  for (const std::string& path : paths) {
    for (const CertificateInfo& certificate : ListCertificates(ReadFile(path).value_or(""))) {
      serials.push_back(certificate.serial);
    }
  }
  return serials;
}

// Whether a restore may have lost the record of `serial`, which `tenant` is not known to have. It
// is false for a mistyped number and for another owner's, whose revocation must not appear to
// succeed.
absl::StatusOr<bool> IsPossiblyLostSerial(const ClusterClient& cluster,
                                          const v1::TenantRecord& tenant,
                                          const std::string& serial) {
  constexpr size_t kSerialDigitCount = 16;
  // The first digit of every number of DeriveSerialBlock, and of no tenant's.
  constexpr char kNodeSerialPrefix = '2';
  // The clock of a command that reached the cluster may have been ahead, up to this time.
  const uint64_t end_unix_ms =
      ReadCredentialStatus(cluster.GetDirectory().GetOperatorTlsFiles()).authority_expiry_unix_s() *
      1000;
  if (tenant.restore_unix_ms() == 0 || serial.size() != kSerialDigitCount ||
      serial.starts_with(kNodeSerialPrefix) || fmt::format("{:x}", ParseSerial(serial)) != serial ||
      GetIssueUnixMilliseconds(serial) >= end_unix_ms) {
    return false;
  }
  const auto is_similar = [&](const std::string& known_serial) {
    return IsSimilarSerial(serial, known_serial);
  };
  if (absl::c_any_of(ListDirectorySerials(cluster.GetDirectory()), is_similar)) return false;
  // The directory may be older than the tenants' records.
  KL_ASSIGN_OR_RETURN(const v1::GetShardResponse shard, cluster.GetShard());
  return absl::c_none_of(shard.tenants(), [&](const v1::TenantRecord& record) {
    return absl::c_any_of(record.recent_serials(), is_similar);
  });
}

// Adds the entries that revoke `issued_serials` and every other certificate issued so far, whose
// time may be that of the bound in `revoked_serials`. `restore_id` has no value while a restore has
// lost the tenant.
void AddCurrentBound(const std::set<std::string>& issued_serials,
                     const google::protobuf::RepeatedPtrField<std::string>& revoked_serials,
                     std::optional<uint64_t> restore_id, v1::UpdateTenantRequest& request) {
  uint64_t latest_unix_ms = std::max(GetUnixMilliseconds(), FindRevocationBound(revoked_serials));
  for (const std::string& serial : issued_serials) {
    latest_unix_ms = std::max(latest_unix_ms, GetIssueUnixMilliseconds(serial));
  }
  request.add_revoke_serials(FormatRevocationBound(latest_unix_ms + 1));
  // The bound suffices if no restore has followed the epoch's start. Keeping the epoch keeps later
  // certificates valid if a restore loses this revocation.
  if (restore_id && HasRestoreId(FindRevocationEpoch(revoked_serials), *restore_id)) return;
  request.add_revoke_serials(FormatRevocationEpoch(latest_unix_ms + 1, restore_id.value_or(0)));
}

// A tenant that was created again after a restore has only the time of MakeCreationRequest.
uint64_t GetRestoreId(const v1::TenantRecord& tenant) {
  return tenant.restore_unix_ms() != 0 ? tenant.restore_unix_ms() : tenant.min_generation();
}

// Makes the creation of `tenant_id`, and of each later tenant of its name, revoke the certificates
// issued so far. It begins no epoch, which would later refuse those that another copy of the
// directory issues. With `is_creation_only`, a `tenant_id` that a restore brings back is
// unaffected.
absl::Status RecordCurrentBound(const ClusterDirectory& directory, const std::string& tenant_id,
                                bool is_creation_only) {
  const std::filesystem::path path = directory.GetTenantDirectory(tenant_id);
  KL_RETURN_IF_ERROR(CreateDirectories(path));
  const std::string bound = FormatRevocationBound(GetUnixMilliseconds());
  KL_RETURN_IF_ERROR(WriteFileAtomically(path / (bound + kInheritedBoundExtension), ""));
  if (is_creation_only) return absl::OkStatus();
  return WriteFileAtomically(path / (bound + kRevocationExtension), "");
}

// Returns the latest bound that RecordCurrentBound has recorded for `tenant_id` or a predecessor,
// or 0.
uint64_t FindInheritedBound(const ClusterDirectory& directory, const std::string& tenant_id) {
  google::protobuf::RepeatedPtrField<std::string> bounds;
  for (uint32_t ordinal = 1;; ++ordinal) {
    const std::string earlier_id = FormatTenantId(GetNameOfTenant(tenant_id), ordinal);
    for (std::string& bound : ListSerials(directory, earlier_id, kInheritedBoundExtension)) {
      bounds.Add(std::move(bound));
    }
    if (earlier_id == tenant_id || !IsRecordedAsDeleted(directory, earlier_id)) break;
  }
  return FindRevocationBound(bounds);
}

}  // namespace

v1::CreateTenantRequest MakeCreationRequest(const ClusterDirectory& directory,
                                            const std::string& tenant_id) {
  v1::CreateTenantRequest request;
  request.set_name(tenant_id);
  request.set_allow_existing(true);
  for (std::string& serial : ListSerials(directory, tenant_id, kRevocationExtension)) {
    request.add_revoked_serials(std::move(serial));
  }
  const uint64_t bound_unix_ms = FindInheritedBound(directory, tenant_id);
  if (bound_unix_ms > FindRevocationBound(request.revoked_serials())) {
    request.add_revoked_serials(FormatRevocationBound(bound_unix_ms));
  }
  // The time bounds its generations, as in a restore without evidence.
  if (!ListIssuedSerials(directory, tenant_id).empty()) {
    request.set_min_generation(GetUnixMilliseconds());
  }
  return request;
}

absl::Status RecordWithdrawal(const ClusterDirectory& directory, const v1::CatalogModel& model) {
  const std::filesystem::path path = GetWithdrawalPath(directory, model);
  KL_RETURN_IF_ERROR(CreateDirectories(path.parent_path()));
  std::error_code ignored;
  // A repeated withdrawal spares later publications.
  if (!std::filesystem::exists(path, ignored)) {
    KL_RETURN_IF_ERROR(WriteFileAtomically(
        GetDigestWithdrawalPath(directory, model),
        fmt::format("{} {}\n", model.published_unix_ms(),
                    std::max(model.published_unix_ms(), GetUnixMilliseconds()))));
  }
  return WriteFileAtomically(path, "");
}

void RecordPublication(const ClusterDirectory& directory, const v1::CatalogModel& model) {
  // If the file stays, its time still precedes this publication.
  std::error_code ignored;
  std::filesystem::remove(GetDigestWithdrawalPath(directory, model), ignored);
}

absl::StatusOr<std::string> FindTenantId(const ClusterDirectory& directory,
                                         const std::string& name) {
  KL_RETURN_IF_ERROR(ValidateName("tenant name", name));
  return FormatTenantId(name, CountDeletedTenants(directory, name) + 1);
}

absl::StatusOr<std::string> ResolveTenantId(const ClusterClient& cluster, const std::string& name) {
  KL_ASSIGN_OR_RETURN(std::string tenant_id, FindTenantId(cluster.GetDirectory(), name));
  absl::Status status = ReadTenant(cluster, tenant_id).status();
  if (status.ok()) return tenant_id;
  if (!HasErrorCode(status, ErrorCode::kNotFound)) return status;
  KL_ASSIGN_OR_RETURN(const v1::GetShardResponse shard, cluster.GetShard());
  for (const v1::TenantRecord& tenant : shard.inactive_tenants()) {
    if (GetNameOfTenant(tenant.name()) != name) continue;
    KL_RETURN_IF_ERROR(RecordTenantDeletion(cluster.GetDirectory(), tenant.name()));
  }
  return FindTenantId(cluster.GetDirectory(), name);
}

absl::Status RecordTenantDeletion(const ClusterDirectory& directory, const std::string& tenant_id) {
  KL_RETURN_IF_ERROR(CreateDirectories(directory.GetTenantDirectory(tenant_id)));
  return WriteFileAtomically(directory.GetTenantDirectory(tenant_id) / kDeletionFile, "");
}

absl::Status DeleteTenant(const ClusterClient& cluster, const std::string& name,
                          std::chrono::seconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  KL_ASSIGN_OR_RETURN(std::string tenant_id, ResolveTenantId(cluster, name));
  absl::StatusOr<v1::TenantRecord> tenant =
      ListIssuedSerials(cluster.GetDirectory(), tenant_id).empty()
          ? RequestDeletion(cluster, tenant_id)
          : CreateAndRequestDeletion(cluster, tenant_id);
  if (HasErrorCode(tenant.status(), ErrorCode::kNotFound)) {
    // This repeats a deletion, has a mistyped name, or is meant for a tenant of which a restore
    // left no record.
    const uint32_t count = CountDeletedTenants(cluster.GetDirectory(), name);
    KL_RETURN_IF_ERROR(
        RecordCurrentBound(cluster.GetDirectory(), tenant_id, /*is_creation_only=*/count == 0));
    if (count == 0) {
      return MakeError(ErrorCode::kNotFound,
                       fmt::format("tenant {} does not exist; if it is created later, it refuses "
                                   "the certificates issued so far",
                                   name));
    }
    tenant_id = FormatTenantId(name, count);
    tenant = RequestDeletion(cluster, tenant_id);
  }
  KL_RETURN_IF_ERROR(tenant.status());
  KL_RETURN_IF_ERROR(RecordTenantDeletion(cluster.GetDirectory(), tenant_id));
  while (tenant->state() != v1::TENANT_STATE_DELETED) {
    if (std::chrono::steady_clock::now() >= deadline) {
      return MakeError(ErrorCode::kDeadlineExceeded,
                       fmt::format("tenant {} is refused, but after {} s some store group has not "
                                   "deleted its objects; the cluster keeps trying",
                                   name, timeout.count()));
    }
    std::this_thread::sleep_for(kPollInterval);
    KL_ASSIGN_OR_RETURN(tenant, RequestDeletion(cluster, tenant_id));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<std::string>> RevokeTenantCertificates(
    const ClusterClient& cluster, const std::string& name, std::vector<std::string> serials) {
  const ClusterDirectory& directory = cluster.GetDirectory();
  KL_ASSIGN_OR_RETURN(const std::string tenant_id, ResolveTenantId(cluster, name));
  const std::vector<std::string> recorded_serials = ListIssuedSerials(directory, tenant_id);
  std::set<std::string> issued_serials(recorded_serials.begin(), recorded_serials.end());
  // A tenant that a restore has lost gets its revocations when it is created again.
  const absl::StatusOr<v1::TenantRecord> tenant = ReadTenant(cluster, tenant_id);
  if (tenant.ok()) {
    issued_serials.insert(tenant->recent_serials().begin(), tenant->recent_serials().end());
  } else if (issued_serials.empty() || !HasErrorCode(tenant.status(), ErrorCode::kNotFound)) {
    return tenant.status();
  }
  const bool revokes_all = serials.empty();
  if (revokes_all) serials.assign(issued_serials.begin(), issued_serials.end());
  v1::UpdateTenantRequest request;
  request.set_name(tenant_id);
  for (const std::string& serial : serials) {
    bool is_revocable = issued_serials.contains(serial);
    if (!is_revocable && tenant.ok()) {
      KL_ASSIGN_OR_RETURN(is_revocable, IsPossiblyLostSerial(cluster, *tenant, serial));
    }
    if (!is_revocable) {
      return MakeError(ErrorCode::kNotFound,
                       fmt::format("tenant {} has no certificate {}; its serial numbers are: {}",
                                   name, QuoteText(serial), fmt::join(issued_serials, ", ")));
    }
    request.add_revoke_serials(serial);
  }
  // The directory and the record may both be older than a certificate.
  if (revokes_all && tenant.ok()) {
    AddCurrentBound(issued_serials, tenant->revoked_serials(), GetRestoreId(*tenant), request);
  } else if (revokes_all) {
    AddCurrentBound(issued_serials, MakeCreationRequest(directory, tenant_id).revoked_serials(),
                    std::nullopt, request);
  }
  if (tenant.ok()) {
    KL_RETURN_IF_ERROR(cluster.UpdateTenant(request).status());
    // An interrupted command may have committed its epoch without recording it in the directory.
    const std::string epoch = FindRevocationEpoch(tenant->revoked_serials());
    if (!epoch.empty()) request.add_revoke_serials(epoch);
  }
  KL_RETURN_IF_ERROR(CreateDirectories(directory.GetTenantDirectory(tenant_id)));
  for (const std::string& serial : request.revoke_serials()) {
    KL_RETURN_IF_ERROR(WriteFileAtomically(
        directory.GetTenantDirectory(tenant_id) / (serial + kRevocationExtension), ""));
  }
  return serials;
}

absl::Status ReapplyRevocations(const ClusterClient& cluster, const v1::TenantRecord& tenant) {
  v1::UpdateTenantRequest request;
  request.set_name(tenant.name());
  for (const std::string& serial :
       ListSerials(cluster.GetDirectory(), tenant.name(), kRevocationExtension)) {
    if (!absl::c_linear_search(tenant.revoked_serials(), serial))
      request.add_revoke_serials(serial);
  }
  return request.revoke_serials().empty() ? absl::OkStatus()
                                          : cluster.UpdateTenant(request).status();
}

absl::Status ReapplyTenantRemovals(const ClusterClient& cluster) {
  const ClusterDirectory& directory = cluster.GetDirectory();
  KL_ASSIGN_OR_RETURN(const v1::GetShardResponse shard, cluster.GetShard());
  std::error_code ignored;
  for (const auto& entry :
       std::filesystem::directory_iterator(directory.GetTenantDirectory(""), ignored)) {
    const std::string tenant_id = entry.path().filename();
    const auto has_id = [&](const v1::TenantRecord& tenant) { return tenant.name() == tenant_id; };
    if (!IsRecordedAsDeleted(directory, tenant_id) ||
        absl::c_any_of(shard.inactive_tenants(), has_id)) {
      continue;
    }
    KL_RETURN_IF_ERROR(CreateAndRequestDeletion(cluster, tenant_id).status());
  }
  for (const v1::TenantRecord& tenant : shard.inactive_tenants()) {
    if (tenant.name() == kCatalogTenantId) KL_RETURN_IF_ERROR(ReapplyWithdrawals(cluster, tenant));
  }
  for (const v1::TenantRecord& tenant : shard.tenants()) {
    if (IsRecordedAsDeleted(directory, tenant.name())) continue;
    KL_RETURN_IF_ERROR(ReapplyRevocations(cluster, tenant));
  }
  return absl::OkStatus();
}

std::vector<std::string> ListIssuedSerials(const ClusterDirectory& directory,
                                           const std::string& tenant_id) {
  return ListSerials(directory, tenant_id, ".pem");
}

}  // namespace keylease::deployment
