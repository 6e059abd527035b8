// Gives the slot of a lost store to a spare of its group. The active coordinator runs it.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "keylease/v1/node.pb.h"
#include "store/client/replica_channel.h"

namespace keylease::store {

// It polls the stores of a group with the committed membership, which they adopt, and commits:
// 1. a candidate for a slot that both other holders have found unreachable or stalled for the
//    timeout;
// 2. the candidate as holder, once it has copied from both of them; or no candidate, if the holder
//    responds again or the candidate fails.
// tests/models/spare_store.pml checks the protocol. The polls also tell every store the restore
// epoch that etcd has, so they cover the groups without spares. Not thread-safe.
class SpareManager {
 public:
  struct Options {
    // The holders and the spares of the topology.
    std::vector<v1::NodeDescription> stores;
    Duration timeout;
    // Of the coordinator's leadership. Epochs start from it, so that none is used twice after
    // metadata was lost.
    uint64_t term = 0;
    // Returns the committed memberships.
    std::function<std::vector<v1::StoreGroup>()> get_groups;
    // Finishes once the membership is durable.
    std::function<Task<absl::Status>(v1::StoreGroup)> commit_group;
    // Returns the group's inputs that jobs still need, of those whose upload was admitted at least
    // `min_age` ago. If this is null, a spare waits while the lost store may have an only copy.
    std::function<Task<absl::StatusOr<std::vector<v1::ObjectReference>>>(uint32_t group,
                                                                         Duration min_age)>
        list_inputs;
  };

  SpareManager(Runtime& runtime, Options options);

 private:
  // By node name. A store that did not respond at the present epoch or a later one is absent.
  using Responses = std::map<std::string, v1::StoreResponse>;

  void AddGroup(uint32_t index);
  Task<void> ManageGroup(uint32_t index);
  Task<Responses> PollStores(v1::StoreGroup group);
  // These two return the next membership without its epoch, or nothing. `is_complete` says that
  // the replaced store has no only copy of an object that is still needed.
  std::optional<v1::StoreGroup> ChooseCandidate(v1::StoreGroup group,
                                                const Responses& responses) const;
  std::optional<v1::StoreGroup> JudgeCandidate(v1::StoreGroup group, const Responses& responses,
                                               bool is_complete, TimePoint& last_usable_time) const;
  // Whether the candidate has every input that was written before `fence_time` and is still needed.
  Task<bool> HasEarlierInputs(v1::StoreGroup group, TimePoint fence_time);

  Runtime& runtime_;
  const Options options_;
  std::set<uint32_t> managed_indexes_;
  // By node name.
  std::map<std::string, ReplicaChannel> channels_;
  TaskGroup tasks_;
};

}  // namespace keylease::store
