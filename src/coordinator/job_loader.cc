#include "coordinator/job_loader.h"

#include <memory>

#include "base/format_version.h"
#include "plan/plan.h"
#include "runtime/status_join.h"

namespace keylease::coordinator {
namespace {

constexpr size_t kPlanCacheBytes = size_t{1} << 30;
constexpr size_t kManifestCacheBytes = size_t{64} << 20;

}  // namespace

ObjectCaches::ObjectCaches()
    : plans(kPlanCacheBytes, plan::ParsePlan),
      manifests(kManifestCacheBytes, [](std::string_view bytes) {
        return ParseVersioned<v1::Manifest, kManifestVersion>("manifest", bytes);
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
