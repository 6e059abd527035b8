// The plans and manifests that tasks refer to.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "keylease/v1/plan.pb.h"
#include "store/client/message_cache.h"
#include "worker/environment.h"
#include "worker/keyset.h"

namespace keylease::worker {

// A plan with what every task of it would otherwise derive again. Immutable.
struct LoadedPlan {
  static absl::StatusOr<LoadedPlan> Parse(std::string_view bytes);

  v1::Plan message;
  std::string digest;
  std::string parameters_digest;
  // Per stage, a digest that two stages share exactly if their constants are equal.
  std::vector<std::string> constant_set_digests;
  // Per value, whether there is one ciphertext for the job instead of one per chunk.
  std::vector<bool> is_batch_value;
};

struct Program {
  std::shared_ptr<const LoadedPlan> plan;
  std::shared_ptr<const Keyset> keyset;
};

// Reads each object once, verified by its digest, and keeps the most recently used ones.
class Catalog {
 public:
  explicit Catalog(const Environment& environment);

  // Calls `done` later, on the strand. Fails unless the manifest belongs to `identity` and has the
  // plan's parameters. If `plan` has no name, only the manifest is loaded.
  void Load(const v1::GenerationIdentity& identity, const v1::ObjectReference& manifest,
            const v1::ObjectReference& plan, std::function<void(absl::StatusOr<Program>)> done);

 private:
  const Environment& environment_;
  store::MessageCache<LoadedPlan> plans_;
  store::MessageCache<Keyset> keysets_;
};

}  // namespace keylease::worker
