// Finds the store groups that a coordinator cannot reach.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "runtime/runtime.h"
#include "store/client/object_store.h"

namespace keylease::coordinator {

// Reads a quorum of every store group twice a second. Not thread-safe.
class StoreProbe {
 public:
  // `stores` serves nothing else, so that the load of this node does not delay a probe.
  StoreProbe(Runtime& runtime, std::unique_ptr<store::ObjectStore> stores);

  void AddGroups(const std::vector<v1::StoreGroup>& groups);
  // Neither holds for an unknown group, or for a few seconds after a group's last response.
  bool IsReachable(uint32_t group) const;
  bool IsUnreachable(uint32_t group) const;

 private:
  struct Group {
    TimePoint response_time;
    bool has_responded = false;
  };

  Task<void> ProbeGroup(uint32_t index);

  Runtime& runtime_;
  const std::unique_ptr<store::ObjectStore> stores_;
  std::map<uint32_t, Group> groups_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
