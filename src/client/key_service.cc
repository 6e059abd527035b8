#include "client/key_service.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <utility>

#include "base/identifiers.h"
#include "client/key_generator.h"
#include "client/parallel.h"
#include "plan/plan.h"

namespace keylease::client {
namespace {

using Calls = GatewayPool::Calls;

constexpr size_t kUploadMessageBytes = 1 << 20;
// Each holds a whole key in memory.
constexpr size_t kMaxConcurrentKeys = 16;

// Returns the slices that `stored_keys` lack, and adds the digests of the others to `commit`.
std::vector<v1::KeySlice> SkipStoredKeys(const std::vector<v1::KeySlice>& slices,
                                         const v1::BeginKeyUploadResponse& upload,
                                         v1::CommitKeysRequest& commit) {
  v1::Manifest stored_keys;
  *stored_keys.mutable_keys() = upload.uploaded_keys();
  std::vector<v1::KeySlice> missing_slices;
  for (const v1::KeySlice& slice : slices) {
    const absl::StatusOr<const v1::ManifestEntry*> entry = ckks::FindKey(stored_keys, slice);
    // A stored switch key may lead to a target that has since been replaced.
    if (entry.ok() && slice.role() != v1::KEY_ROLE_SWITCH) {
      commit.add_key_digests((*entry)->key_digest());
    } else {
      missing_slices.push_back(slice);
    }
  }
  return missing_slices;
}

std::vector<v1::KeySlice> RemoveCoveredSlices(const std::vector<v1::KeySlice>& slices,
                                              std::span<const v1::KeySlice> existing_keys) {
  std::vector<v1::KeySlice> remaining;
  for (const v1::KeySlice& slice : slices) {
    if (!plan::ContainsKey(existing_keys, slice)) plan::MergeKey(slice, remaining);
  }
  return remaining;
}

// Whether the tenant's generation has other parameters, under which `circuit` compiles.
bool NeedsCurrentParameters(const v1::GetTenantResponse& tenant, const ckks::Parameters& parameters,
                            const compiler::Circuit& circuit) {
  const auto current = ckks::Parameters::FromProto(tenant.manifest().parameters());
  return current.ok() && !(*current == parameters) && compiler::Compile(circuit, *current).ok();
}

// Removes the circuits that do not compile under `parameters`, and returns their errors.
absl::StatusOr<std::vector<std::string>> RemoveInvalidCircuits(
    const v1::GetTenantResponse& tenant, const ckks::Parameters& parameters,
    std::vector<compiler::Circuit>& circuits) {
  std::vector<std::string> errors;
  for (compiler::Circuit& circuit : std::exchange(circuits, {})) {
    const absl::Status status = compiler::Compile(circuit, parameters).status();
    if (status.ok()) {
      circuits.push_back(std::move(circuit));
      continue;
    }
    if (NeedsCurrentParameters(tenant, parameters, circuit)) return status;
    errors.emplace_back(status.message());
  }
  return errors;
}

}  // namespace

absl::StatusOr<KeyReport> KeyService::Generate(const ckks::Parameters& parameters,
                                               const KeyOptions& options) const {
  KL_ASSIGN_OR_RETURN(v1::GenerationIdentity identity, GetNextIdentity(parameters));
  KL_ASSIGN_OR_RETURN(const KeySelection selection,
                      options.slices ? KeySelection{RemoveCoveredSlices(*options.slices, {})}
                                     : SelectKeys(parameters));
  const std::vector<v1::KeySlice>& slices = selection.slices;
  // Whatever compromised the current secret may have compromised a pending one too.
  for (bool allow_resume = !options.immediate;; allow_resume = false) {
    KL_ASSIGN_OR_RETURN(
        const PendingSecret secret,
        keyring_.BeginGeneration(identity.generation(), parameters.GetDigest(), allow_resume));
    if (secret.is_resumed) {
      KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse tenant, GetTenant());
      // Its upload has finished since GetNextIdentity, so it was not interrupted.
      if (tenant.manifest().identity().generation() >= identity.generation()) continue;
    }
    identity.set_secret_key_id(secret.seed.secret_key_id);
    KL_ASSIGN_OR_RETURN(const KeyFactory make_key,
                        MakeKeyFactory(identity, parameters, secret.seed, slices));
    absl::StatusOr<KeyReport> report = Install(identity, parameters, slices, make_key, options);
    if (report.ok()) report->skipped_circuit_errors = selection.skipped_circuit_errors;
    // The service refuses a secret whose abandoned upload it has collected.
    if (!secret.is_resumed || !HasErrorCode(report.status(), ErrorCode::kGenerationConflict)) {
      return report;
    }
  }
}

absl::StatusOr<KeyReport> KeyService::Extend(const KeyOptions& options) const {
  KL_ASSIGN_OR_RETURN(const v1::Manifest manifest, GetManifest());
  KL_ASSIGN_OR_RETURN(const auto parameters, ckks::Parameters::FromProto(manifest.parameters()));
  const std::vector<v1::KeySlice> existing_keys = plan::GetManifestKeys(manifest);
  KL_ASSIGN_OR_RETURN(const KeySelection selection,
                      options.slices
                          ? KeySelection{RemoveCoveredSlices(*options.slices, existing_keys)}
                          : SelectKeys(parameters, existing_keys));
  const std::vector<v1::KeySlice>& slices = selection.slices;
  if (slices.empty())
    return KeyReport{.manifest = manifest,
                     .skipped_circuit_errors = selection.skipped_circuit_errors};
  KL_ASSIGN_OR_RETURN(const SecretSeed seed, keyring_.LoadGeneration(manifest.identity()));
  KL_ASSIGN_OR_RETURN(const KeyFactory make_key,
                      MakeKeyFactory(manifest.identity(), parameters, seed, slices));
  KL_ASSIGN_OR_RETURN(KeyReport report, Install(manifest.identity(), parameters, slices, make_key,
                                                {.progress = options.progress}));
  report.skipped_circuit_errors = selection.skipped_circuit_errors;
  return report;
}

absl::StatusOr<v1::Manifest> KeyService::GetManifest() const {
  KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse tenant, GetTenant());
  if (tenant.has_manifest()) return tenant.manifest();
  return MakeError(ErrorCode::kMissingKey,
                   fmt::format("tenant {} has no keys yet; run `keylease keys generate`",
                               QuoteText(tenant.tenant())));
}

absl::StatusOr<KeySelection> KeyService::SelectKeys(
    const ckks::Parameters& parameters, std::span<const v1::KeySlice> existing_keys) const {
  KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse tenant, GetTenant());
  std::vector<compiler::Circuit> circuits;
  for (const std::string& name : tenant.circuit_names()) {
    v1::GetCircuitRequest request;
    request.set_circuit_name(name);
    KL_ASSIGN_OR_RETURN(const auto response, gateways_.Call(&Calls::GetCircuit, request));
    KL_ASSIGN_OR_RETURN(circuits.emplace_back(), compiler::ParseCircuit(response.circuit_json()));
  }
  KeySelection selection;
  auto slices = compiler::SelectKeys(circuits, parameters, existing_keys);
  if (HasErrorCode(slices.status(), ErrorCode::kInvalidCircuit)) {
    KL_ASSIGN_OR_RETURN(selection.skipped_circuit_errors,
                        RemoveInvalidCircuits(tenant, parameters, circuits));
    if (circuits.empty() && !tenant.has_manifest()) return slices.status();
    slices = compiler::SelectKeys(circuits, parameters, existing_keys);
  }
  KL_ASSIGN_OR_RETURN(selection.slices, std::move(slices));
  return selection;
}

absl::StatusOr<v1::GenerationIdentity> KeyService::GetNextIdentity(
    const ckks::Parameters& parameters) const {
  KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse tenant, GetTenant());
  if (!parameters.IsSecure() && !tenant.allow_insecure_parameters()) {
    return MakeError(ErrorCode::kInsecureParameters,
                     fmt::format("parameters {} are insecure, and this cluster does not allow "
                                 "that; use small, medium or full",
                                 parameters.GetName()));
  }
  v1::GenerationIdentity identity;
  identity.set_tenant(tenant.tenant());
  identity.set_generation(tenant.manifest().identity().generation() + 1);
  identity.set_parameters_digest(parameters.GetDigest());
  return identity;
}

absl::StatusOr<KeyReport> KeyService::Install(const v1::GenerationIdentity& identity,
                                              const ckks::Parameters& parameters,
                                              const std::vector<v1::KeySlice>& slices,
                                              const KeyFactory& make_key,
                                              const KeyOptions& options) const {
  v1::BeginKeyUploadRequest begin;
  v1::CommitKeysRequest commit;
  *begin.mutable_identity() = *commit.mutable_identity() = identity;
  *begin.mutable_parameters() = *commit.mutable_parameters() = parameters.ToProto();
  commit.set_immediate(options.immediate);
  KL_ASSIGN_OR_RETURN(const auto upload, gateways_.Call(&Calls::BeginKeyUpload, begin));
  const std::vector<v1::KeySlice> missing_slices = SkipStoredKeys(slices, upload, commit);

  Progress progress{Phase::kUploadingKeys};
  for (const v1::KeySlice& slice : missing_slices) {
    progress.total_count += ckks::GetWireKeyBytes(parameters, slice.limb_count());
  }
  KL_RETURN_IF_ERROR(ReportProgress(options.progress, progress));
  KeyReport report{.uploaded_key_count = missing_slices.size()};
  std::vector<std::string> key_digests(missing_slices.size());
  std::mutex report_mutex;
  const size_t thread_count =
      std::min(kMaxConcurrentKeys, thread_count_ == 0 ? GetAvailableCpuCount() : thread_count_);
  KL_RETURN_IF_ERROR(RunInParallel(missing_slices.size(), thread_count, [&](size_t index) {
    const absl::StatusOr<ckks::SerializedKey> key = make_key(missing_slices[index]);
    KL_RETURN_IF_ERROR(key.status());
    KL_RETURN_IF_ERROR(UploadKey(commit, *key));
    key_digests[index] = key->entry.key_digest();
    const std::lock_guard lock(report_mutex);
    report.uploaded_byte_count += key->bytes.size();
    progress.completed_count +=
        ckks::GetWireKeyBytes(parameters, missing_slices[index].limb_count());
    return ReportProgress(options.progress, progress);
  }));
  commit.mutable_key_digests()->Add(key_digests.begin(), key_digests.end());
  KL_ASSIGN_OR_RETURN(report.manifest, Commit(commit, options.progress));
  return report;
}

absl::StatusOr<v1::GetTenantResponse> KeyService::GetTenant() const {
  return gateways_.Call(&Calls::GetTenant, v1::GetTenantRequest());
}

absl::StatusOr<KeyFactory> KeyService::MakeKeyFactory(
    const v1::GenerationIdentity& identity, const ckks::Parameters& parameters,
    const SecretSeed& seed, const std::vector<v1::KeySlice>& slices) const {
  const std::shared_ptr<const ckks::Context> context = ckks::Context::Get(parameters);
  std::map<std::string, std::shared_ptr<const SecretKey>> targets;
  for (const v1::KeySlice& slice : slices) {
    KL_RETURN_IF_ERROR(ckks::ValidateKeySlice(parameters, slice));
    if (slice.role() != v1::KEY_ROLE_SWITCH) continue;
    KL_ASSIGN_OR_RETURN(const SecretSeed target_seed, keyring_.LoadTarget(slice.target()));
    targets[slice.target()] = std::make_shared<SecretKey>(context, target_seed);
  }
  return [identity, targets, secret = std::make_shared<const SecretKey>(context, seed)](
             const v1::KeySlice& slice) -> absl::StatusOr<ckks::SerializedKey> {
    const SecretKey* target =
        slice.role() == v1::KEY_ROLE_SWITCH ? targets.at(slice.target()).get() : nullptr;
    KL_ASSIGN_OR_RETURN(ckks::SerializedKey key, GenerateKey(*secret, identity, slice, target));
    KL_RETURN_IF_ERROR(CheckKey(*secret, identity, key, target));
    return key;
  };
}

absl::Status KeyService::UploadKey(const v1::CommitKeysRequest& commit,
                                   const ckks::SerializedKey& key) const {
  const std::string_view bytes = key.bytes;
  return gateways_.CallBlocking([&](GatewayPool::Stub& stub, grpc::ClientContext& context) {
    v1::ManifestEntry entry;
    const auto writer = stub.UploadKey(&context, &entry);
    v1::UploadKeyRequest request;
    *request.mutable_identity() = commit.identity();
    *request.mutable_parameters() = commit.parameters();
    *request.mutable_entry() = key.entry;
    for (size_t offset = 0; offset < bytes.size(); offset += kUploadMessageBytes) {
      request.mutable_data()->assign(bytes.substr(offset, kUploadMessageBytes));
      if (!writer->Write(request)) break;
      request.Clear();
    }
    writer->WritesDone();
    return writer->Finish();
  });
}

absl::StatusOr<v1::Manifest> KeyService::Commit(const v1::CommitKeysRequest& request,
                                                const ProgressCallback& progress) const {
  while (true) {
    KL_RETURN_IF_ERROR(ReportProgress(progress, {Phase::kActivatingKeys}));
    const absl::StatusOr<v1::CommitKeysResponse> response =
        gateways_.Call(&Calls::CommitKeys, request);
    if (response.ok()) return response->manifest();
    if (!HasErrorCode(response.status(), ErrorCode::kUnavailable)) return response.status();
    // A drain may outlast the retry timeout. Continue while the service shows it in progress.
    KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse tenant, GetTenant());
    if (!tenant.has_manifest() || tenant.generation_acknowledged()) {
      KL_ASSIGN_OR_RETURN(const auto last_response, gateways_.Call(&Calls::CommitKeys, request));
      return last_response.manifest();
    }
  }
}

}  // namespace keylease::client
