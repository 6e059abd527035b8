#include "gateway/backend.h"

#include <algorithm>

#include "base/format_version.h"
#include "base/generation_identity.h"
#include "base/identifiers.h"
#include "base/machine.h"
#include "plan/plan.h"
#include "runtime/await.h"

namespace keylease::gateway {
namespace {

constexpr uint64_t kCallMemoryBytes = uint64_t{2} << 30;
constexpr size_t kMaxComputeThreadCount = 8;
constexpr size_t kPlanCacheBytes = size_t{512} << 20;
constexpr size_t kManifestCacheBytes = size_t{64} << 20;

absl::StatusOr<LoadedPlan> ParseLoadedPlan(std::string_view bytes) {
  KL_ASSIGN_OR_RETURN(v1::Plan plan, plan::ParsePlan(bytes));
  KL_ASSIGN_OR_RETURN(ckks::Parameters parameters, ckks::Parameters::FromProto(plan.parameters()));
  return LoadedPlan{std::move(plan), std::move(parameters)};
}

}  // namespace

Backend::Backend(const v1::NodeConfig& config, const TlsContext& tls,
                 std::unique_ptr<store::StoreClient> stores)
    : settings_(config.settings()),
      quota_(kCallMemoryBytes),
      plans_(kPlanCacheBytes, ParseLoadedPlan),
      manifests_(kManifestCacheBytes,
                 std::bind_front(ParseVersioned<v1::Manifest, kManifestVersion>,
                                 std::string_view("manifest"))),
      loops_(std::min(GetAllowedCpus().size(), kMaxComputeThreadCount)),
      stores_(std::move(stores)),
      cells_(config, tls, *stores_, tenants_) {}

absl::StatusOr<std::shared_ptr<const v1::Manifest>> Backend::LoadManifest(
    const v1::ObjectReference& reference) {
  const auto manifest = AwaitResult<store::MessageCache<v1::Manifest>::Result>(
      [&](auto done) { manifests_.Get(*stores_, reference, std::move(done)); });
  if (HasErrorCode(manifest.status(), ErrorCode::kDeleted)) {
    return MakeError(ErrorCode::kUnavailable, "the generation changed during the call");
  }
  KL_RETURN_IF_ERROR(manifest.status());
  return manifest->message;
}

absl::Status ValidateIdentity(const Identity& caller, const v1::GenerationIdentity& identity) {
  if (identity.tenant() != caller.name) {
    return MakeError(ErrorCode::kPermissionDenied,
                     fmt::format("the request names tenant {}, but the certificate is that of {}",
                                 QuoteText(identity.tenant()), caller.name));
  }
  if (identity.generation() == 0 || identity.secret_key_id().size() != kSecretKeyIdSize ||
      identity.parameters_digest().size() != kDigestSize) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("an identity needs a generation from 1, a secret_key_id of {} "
                                 "bytes and a parameters_digest of {} bytes",
                                 kSecretKeyIdSize, kDigestSize));
  }
  return absl::OkStatus();
}

}  // namespace keylease::gateway
