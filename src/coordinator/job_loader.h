// Reads the plans and manifests that jobs name.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "coordinator/term_context.h"
#include "keylease/v1/keys.pb.h"
#include "keylease/v1/plan.pb.h"
#include "store/client/message_cache.h"

namespace keylease::coordinator {

// Outlives the terms, and is destroyed after the store client.
struct ObjectCaches {
  ObjectCaches();

  store::MessageCache<v1::Plan> plans;
  store::MessageCache<v1::Manifest> manifests;
};

struct JobDefinition {
  store::StoredMessage<v1::Plan> plan;
  store::StoredMessage<v1::Manifest> manifest;
};
using JobDefinitionPointer = std::shared_ptr<const JobDefinition>;

// Calls `done` on the loop. Of each reference, only the group, name and digest are used.
void LoadJobDefinition(TermContext& context, ObjectCaches& caches, const v1::ObjectReference& plan,
                       const v1::ObjectReference& manifest,
                       std::function<void(absl::StatusOr<JobDefinitionPointer>)> done);

}  // namespace keylease::coordinator
