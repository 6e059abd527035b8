#include "coordinator/shard/definition_loader.h"

#include <fmt/format.h>

#include "base/digest.h"
#include "base/format_version.h"
#include "plan/plan.h"
#include "runtime/combinators.h"

namespace keylease::coordinator {
namespace {

constexpr size_t kCacheBytes = size_t{128} << 20;
// A plan can have 128 MiB, and takes twice that while it is parsed.
constexpr size_t kMaxConcurrentReadCount = 4;

template <typename Message>
absl::StatusOr<Message> ParseMessage(std::string_view bytes);

template <>
absl::StatusOr<v1::Manifest> ParseMessage(std::string_view bytes) {
  return ParseVersioned<v1::Manifest, kManifestVersion>("manifest", bytes);
}

template <>
absl::StatusOr<v1::Plan> ParseMessage(std::string_view bytes) {
  KL_ASSIGN_OR_RETURN(v1::Plan plan, plan::ParsePlan(bytes));
  for (v1::PlanConstant& constant : *plan.mutable_constants()) constant.clear_values();
  for (v1::Stage& stage : *plan.mutable_stages()) stage.clear_instructions();
  // A cleared field keeps its memory, and a copy has none.
  return v1::Plan(plan);
}

}  // namespace

std::shared_ptr<const NoiseCharges> JobDefinition::GetNoiseCharges(uint64_t record_count) const {
  constexpr size_t kMaxCachedCount = 32;
  if (const auto cached = noise_charges.find(record_count); cached != noise_charges.end()) {
    return cached->second;
  }
  if (noise_charges.size() == kMaxCachedCount) noise_charges.clear();
  return noise_charges[record_count] = std::make_shared<NoiseCharges>(
             coordinator::GetNoiseCharges(*plan.message, *manifest.message, record_count));
}

DefinitionLoader::DefinitionLoader(const ShardContext& context)
    : context_(context),
      read_permits_(context.runtime, kMaxConcurrentReadCount),
      plans_(context.runtime, kCacheBytes),
      manifests_(context.runtime, kCacheBytes),
      definitions_(context.runtime, kCacheBytes) {}

template <typename Message>
Task<absl::StatusOr<typename DefinitionLoader::Cache<Message>::Entry>>
DefinitionLoader::ReadMessage(std::string tenant, v1::ObjectReference reference,
                              store::GroupList groups) {
  using Entry = typename Cache<Message>::Entry;
  // The size in `reference` may be absent, and the tenant's turn must not wait for a dead group.
  KL_CO_ASSIGN_OR_RETURN(
      const v1::ObjectReference stored,
      co_await store::StatInGroups(context_.stores, std::move(groups), reference.name()));
  if (stored.digest() != reference.digest()) {
    co_return MakeError(
        ErrorCode::kDataLoss,
        fmt::format("object {} has the digest {}", stored.name(), EncodeHex(stored.digest())));
  }
  Semaphore& tenant_permits =
      tenant_read_permits_.try_emplace(tenant, context_.runtime, 1).first->second;
  const Semaphore::Permit tenant_permit = co_await tenant_permits.Acquire();
  Semaphore::Permit permit = co_await read_permits_.Acquire();
  KL_CO_ASSIGN_OR_RETURN(Buffer bytes, co_await context_.stores.Get(stored));
  co_return co_await ProcessBytes(
      context_.runtime, stored.size(),
      [stored, bytes = std::move(bytes), permit = std::move(permit)]() -> absl::StatusOr<Entry> {
        KL_ASSIGN_OR_RETURN(Message parsed, ParseMessage<Message>(bytes.GetView()));
        const auto message = std::make_shared<const Message>(std::move(parsed));
        return Entry{std::make_shared<StoredMessage<Message>>(stored, message),
                     message->SpaceUsedLong()};
      });
}

Task<absl::StatusOr<StoredMessage<v1::Manifest>>> DefinitionLoader::LoadManifest(
    std::string tenant, v1::ObjectReference reference) {
  KL_CO_ASSIGN_OR_RETURN(const auto manifest,
                         co_await manifests_.GetOrLoad(reference.name(), [this, tenant, reference] {
                           return ReadMessage<v1::Manifest>(tenant, reference, {reference.group()});
                         }));
  co_return *manifest;
}

Task<absl::StatusOr<DefinitionLoader::DefinitionCache::Entry>> DefinitionLoader::ReadDefinition(
    std::string tenant, v1::ObjectReference plan_reference, store::GroupList plan_groups,
    v1::ObjectReference manifest_reference) {
  const auto plan = co_await plans_.GetOrLoad(plan_reference.name(), [=, this] {
    return ReadMessage<v1::Plan>(tenant, plan_reference, plan_groups);
  });
  if (HasErrorCode(plan.status(), ErrorCode::kNotFound)) {
    co_return MakeError(ErrorCode::kPlanMismatch,
                        fmt::format("tenant {} has no plan {}; encrypt the batch again", tenant,
                                    EncodeHex(plan_reference.digest())));
  }
  KL_CO_RETURN_IF_ERROR(plan.status());
  KL_CO_ASSIGN_OR_RETURN(const auto manifest, co_await LoadManifest(tenant, manifest_reference));
  KL_CO_RETURN_IF_ERROR(plan::CheckKeysCoverPlan(*(*plan)->message, *manifest.message));
  // The entry keeps both messages after their own caches have evicted them.
  co_return DefinitionCache::Entry{
      std::make_shared<JobDefinition>(
          **plan, manifest,
          std::make_shared<CircuitVersion>((*plan)->message->circuit_name(),
                                           (*plan)->message->circuit_digest())),
      (*plan)->message->SpaceUsedLong() + manifest.message->SpaceUsedLong()};
}

Task<absl::StatusOr<JobDefinitionPointer>> DefinitionLoader::LoadDefinition(
    std::string tenant, v1::ObjectReference plan, store::GroupList plan_groups,
    v1::ObjectReference manifest) {
  // A manifest names its tenant.
  std::string key = plan.digest() + manifest.digest();
  return definitions_.GetOrLoad(
      std::move(key), [this, tenant = std::move(tenant), plan = std::move(plan),
                       plan_groups = std::move(plan_groups), manifest = std::move(manifest)] {
        return ReadDefinition(tenant, plan, plan_groups, manifest);
      });
}

}  // namespace keylease::coordinator
