#include "coordinator/definition_cache.h"

#include <fmt/format.h>

#include "base/digest.h"
#include "base/identifiers.h"
#include "base/object_names.h"
#include "plan/plan.h"

namespace keylease::coordinator {
namespace {

// An entry keeps its plan in memory beyond the capacity of ObjectCaches, so it is short-lived.
constexpr std::chrono::seconds kRetentionInterval{5};

}  // namespace

DefinitionCache::DefinitionCache(TermContext& context, ObjectCaches& caches)
    : context_(context), caches_(caches) {
  context_.GetLoop().PostPeriodically(kRetentionInterval,
                                      [this] { previous_ = std::exchange(current_, {}); });
}

void DefinitionCache::Get(const v1::TenantRecord& tenant, const std::string& plan_digest,
                          Callback done) {
  std::string key = plan_digest + tenant.current().manifest().digest();
  if (const auto hit = current_.find(key); hit != current_.end()) return done(hit->second);
  if (auto entry = previous_.extract(key)) {
    return done(current_.insert(std::move(entry)).position->second);
  }
  v1::ObjectReference plan;
  plan.set_group(tenant.home_group());
  plan.set_name(GetPlanName(tenant.name(), plan_digest));
  plan.set_digest(plan_digest);
  auto on_loaded = [this, &tenant, plan_digest, key = std::move(key), done = std::move(done)](
                       const absl::StatusOr<JobDefinitionPointer>& definition) {
    if (HasErrorCode(definition.status(), ErrorCode::kNotFound)) {
      return done(MakeError(ErrorCode::kPlanMismatch,
                            fmt::format("tenant {} has no plan {}; encrypt the batch again",
                                        tenant.name(), EncodeHex(plan_digest))));
    }
    if (!definition.ok()) return done(definition);
    const absl::Status coverage =
        plan::CheckKeysCoverPlan(*(*definition)->plan.message, *(*definition)->manifest.message);
    if (!coverage.ok()) return done(coverage);
    current_[key] = *definition;
    done(definition);
  };
  LoadJobDefinition(context_, caches_, plan, tenant.current().manifest(), std::move(on_loaded));
}

}  // namespace keylease::coordinator
