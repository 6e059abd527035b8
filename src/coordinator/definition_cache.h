// The plans and manifests that recent admissions have used.
#pragma once

#include <string>

#include "absl/container/flat_hash_map.h"
#include "coordinator/job_loader.h"
#include "keylease/v1/tenant.pb.h"

namespace keylease::coordinator {

// Saves an admission the locks, copies and key check of LoadJobDefinition. For use on the loop.
class DefinitionCache {
 public:
  using Callback = std::function<void(absl::StatusOr<JobDefinitionPointer>)>;

  DefinitionCache(TermContext& context, ObjectCaches& caches);

  // Calls `done` on the loop, possibly before it returns, with the plan and the tenant's current
  // manifest. Fails with PLAN_MISMATCH if there is no such plan, and if the keys do not cover it.
  void Get(const v1::TenantRecord& tenant, const std::string& plan_digest, Callback done);

 private:
  // By the digest of the plan, followed by that of the manifest.
  using Definitions = absl::flat_hash_map<std::string, JobDefinitionPointer>;

  TermContext& context_;
  ObjectCaches& caches_;
  // Those used in the present and in the previous retention interval.
  Definitions current_;
  Definitions previous_;
};

}  // namespace keylease::coordinator
