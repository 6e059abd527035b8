#include "worker/catalog.h"

#include <fmt/format.h>

#include "base/format_version.h"
#include "base/generation_identity.h"
#include "runtime/status_join.h"

namespace keylease::worker {
namespace {

// Stored sizes.
constexpr size_t kPlanCacheBytes = size_t{24} << 20;
constexpr size_t kManifestCacheBytes = size_t{4} << 20;

absl::StatusOr<Program> ValidateProgram(const v1::GenerationIdentity& identity, Program program) {
  if (!IsSameGeneration(identity, program.keyset->GetIdentity())) {
    return MakeError(ErrorCode::kKeyMismatch,
                     fmt::format("the manifest is of {}, but the job is of {}",
                                 DescribeGeneration(program.keyset->GetIdentity()),
                                 DescribeGeneration(identity)));
  }
  KL_RETURN_IF_ERROR(program.keyset->CheckParameters(program.plan->GetContext()->GetParameters()));
  return program;
}

}  // namespace

Catalog::Catalog(const Environment& environment)
    : environment_(environment),
      plans_(kPlanCacheBytes, LoadedPlan::Parse),
      keysets_(
          kManifestCacheBytes,
          [storage =
               environment.options.key_storage](std::string_view bytes) -> absl::StatusOr<Keyset> {
            KL_ASSIGN_OR_RETURN(const auto manifest,
                                ParseVersioned<v1::Manifest, kManifestVersion>("manifest", bytes));
            return Keyset::Create(manifest, storage);
          }) {}

void Catalog::Load(const v1::GenerationIdentity& identity, const v1::ObjectReference& manifest,
                   const v1::ObjectReference& plan,
                   std::function<void(absl::StatusOr<Program>)> done) {
  struct Objects {
    store::StoredMessage<LoadedPlan> plan;
    store::StoredMessage<Keyset> keyset;
  };
  const auto objects = std::make_shared<Objects>();
  StatusJoin join(
      [this, identity, objects, done = std::move(done)](const absl::Status& status) mutable {
        const Program program{objects->plan.message, objects->keyset.message};
        environment_.strand.Post(
            [done = std::move(done),
             result = status.ok() ? ValidateProgram(identity, program) : status] { done(result); });
      });
  keysets_.Load(environment_.stores, manifest, objects->keyset, join);
  plans_.Load(environment_.stores, plan, objects->plan, join);
}

void Catalog::DropCachedObjects(const v1::ObjectReference& manifest,
                                const v1::ObjectReference& plan) {
  keysets_.Erase(manifest.name());
  plans_.Erase(plan.name());
}

}  // namespace keylease::worker
