// A store that has lost its disk may have acknowledged either of its peers' versions of a name. If
// it cannot tell which, it stores an abstention: a third version, which no other store has and no
// reader returns. The name is then undecided until it is deleted.
#pragma once

#include <string>

#include "base/digest.h"
#include "store/client/protocol.h"

namespace keylease::store {

inline std::string GetAbstentionContent(size_t slot) {
  return "keylease abstention " + std::to_string(slot);
}

inline bool IsAbstention(const v1::StoredObject& object) {
  static const size_t content_size = GetAbstentionContent(0).size();
  for (size_t slot = 0; object.size() == content_size && slot < kReplicaCount; ++slot) {
    if (object.digest() == ComputeDigest(GetAbstentionContent(slot))) return true;
  }
  return false;
}

}  // namespace keylease::store
