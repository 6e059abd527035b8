// The plans and manifests that tasks refer to.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "plan/keyset.h"
#include "store/client/message_cache.h"
#include "worker/environment.h"
#include "worker/loaded_plan.h"

namespace keylease::worker {

using plan::Keyset;

struct Program {
  std::shared_ptr<const LoadedPlan> plan;
  std::shared_ptr<const Keyset> keyset;
};

// Reads each object once, verified by its digest, and keeps the most recently used ones.
class Catalog {
 public:
  explicit Catalog(const Environment& environment);

  // Calls `done` later, on the strand. Fails unless the manifest belongs to `identity` and has the
  // plan's parameters.
  void Load(const v1::GenerationIdentity& identity, const v1::ObjectReference& manifest,
            const v1::ObjectReference& plan, std::function<void(absl::StatusOr<Program>)> done);

  // Makes the next Load read both objects again.
  void DropCachedObjects(const v1::ObjectReference& manifest, const v1::ObjectReference& plan);

 private:
  const Environment& environment_;
  store::MessageCache<LoadedPlan> plans_;
  store::MessageCache<Keyset> keysets_;
};

}  // namespace keylease::worker
