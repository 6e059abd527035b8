#include "coordinator/job_loader.h"

#include <memory>

#include "common/format_version.h"
#include "common/status_join.h"
#include "compiler/plan.h"

namespace keylease::coordinator {
namespace {

constexpr size_t kPlanCacheBytes = size_t{1} << 30;
constexpr size_t kManifestCacheBytes = size_t{64} << 20;

}  // namespace

ObjectCaches::ObjectCaches()
    : plans(kPlanCacheBytes, compiler::ParsePlan),
      manifests(kManifestCacheBytes, [](std::string_view bytes) {
        return ParseVersioned<v1::Manifest>("manifest", bytes);
      }) {}

void LoadJobDefinition(TermContext& context, ObjectCaches& caches, const v1::ObjectReference& plan,
                       const v1::ObjectReference& manifest,
                       std::function<void(absl::StatusOr<JobDefinitionPointer>)> done) {
  const auto definition = std::make_shared<JobDefinition>();
  StatusJoin join(
      context.BindToLoop([definition, done = std::move(done)](const absl::Status& status) {
        if (!status.ok()) return done(status);
        done(definition);
      }));
  caches.plans.Load(context.GetStores(), plan, definition->plan, join);
  caches.manifests.Load(context.GetStores(), manifest, definition->manifest, join);
}

}  // namespace keylease::coordinator
