#include "store/client/spare_manager.h"

#include "base/logging.h"
#include "net/zone_spread.h"
#include "runtime/combinators.h"
#include "store/client/membership.h"
#include "store/client/protocol.h"

namespace keylease::store {
namespace {

constexpr std::chrono::milliseconds kPollInterval{500};
constexpr std::chrono::seconds kPollTimeout{1};
constexpr std::chrono::seconds kInputCheckTimeout{20};
constexpr size_t kMaxConcurrentInputChecks = 32;

// Returns how long the serving holder of `observer_slot` has been unable to reach `slot`: zero if
// it reaches it, and nothing if that is unknown.
std::optional<Duration> GetUnreachableTime(
    const v1::StoreGroup& group, const std::map<std::string, v1::StoreResponse>& responses,
    size_t observer_slot, int slot) {
  const auto response = responses.find(group.node_names(static_cast<int>(observer_slot)));
  if (response == responses.end() || !response->second.is_serving() ||
      response->second.unreachable_ms_size() != kReplicaCount) {
    return std::nullopt;
  }
  const uint64_t milliseconds = response->second.unreachable_ms(slot);
  if (milliseconds == 0 && response->second.incarnations(slot) == 0) return std::nullopt;
  return std::chrono::milliseconds(milliseconds);
}

// Whether the candidate and both survivors have copied each other. With `includes_inputs`, the
// survivors also know that the replaced store has no input's only copy.
bool HaveAllCopied(const v1::StoreGroup& group,
                   const std::map<std::string, v1::StoreResponse>& responses,
                   bool includes_inputs) {
  const auto has_copied_survivor = [&](size_t distance) {
    const auto survivor = responses.find(
        group.node_names(static_cast<int>((group.candidate().slot() + distance) % kReplicaCount)));
    return survivor != responses.end() &&
           (survivor->second.has_copied_survivor() ||
            (!includes_inputs && survivor->second.has_copied_survivor_except_inputs()));
  };
  const auto candidate = responses.find(group.candidate().node_name());
  return candidate != responses.end() && candidate->second.has_copied() && has_copied_survivor(1) &&
         has_copied_survivor(2);
}

// Succeeds also if `input` has been deleted.
Task<absl::Status> CheckInputIsStored(ReplicaChannel& channel, uint64_t restore_epoch,
                                      v1::ObjectReference input) {
  v1::StoreRequest request;
  request.set_restore_epoch(restore_epoch);
  *request.mutable_scan()->mutable_range() = MakeRange(input.name());
  request.mutable_scan()->set_limit(1);
  const Reply reply = co_await channel.Call(request);
  KL_CO_RETURN_IF_ERROR(reply.status);
  const v1::StorePage& page = reply.response.page();
  const bool is_stored = page.objects_size() == 1 && !page.objects(0).lacks_content();
  co_return is_stored || page.tombstones_size() > 0 ? absl::OkStatus()
                                                    : MakeNotFoundError(input.name());
}

}  // namespace

SpareManager::SpareManager(Runtime& runtime, Options options)
    : runtime_(runtime), options_(std::move(options)) {
  for (const v1::NodeDescription& store : options_.stores) {
    if (store.is_spare()) AddGroup(store.store_group());
  }
  tasks_.Spawn(RunPeriodically(runtime, kPollInterval, [this] {
    for (const v1::StoreGroup& group : options_.get_groups()) {
      if (group.restore_epoch() != 0) AddGroup(group.index());
    }
  }));
}

void SpareManager::AddGroup(uint32_t index) {
  if (managed_indexes_.insert(index).second) tasks_.Spawn(ManageGroup(index));
}

Task<void> SpareManager::ManageGroup(uint32_t index) {
  // The epoch of the candidate, and a time since which the replaced store has counted for no write.
  std::pair<uint64_t, TimePoint> fence;
  for (TimePoint last_usable_time = runtime_.GetTime();;) {
    co_await runtime_.Sleep(kPollInterval);
    const std::vector<v1::StoreGroup> groups = options_.get_groups();
    const auto group = std::ranges::find(groups, index, &v1::StoreGroup::index);
    if (group == groups.end() || group->node_names_size() != kReplicaCount) continue;
    const Responses responses = co_await PollStores(*group);
    if (group->is_merged()) co_return;
    if (!group->has_candidate()) last_usable_time = runtime_.GetTime();

    // The stores know a later membership only if the metadata was restored from an old copy.
    std::optional<v1::StoreGroup> next;
    for (const auto& [name, response] : responses) {
      if (response.membership().epoch() > next.value_or(*group).epoch())
        next = response.membership();
    }
    if (!next) {
      bool is_complete = false;
      if (group->has_candidate() && HaveAllCopied(*group, responses, /*includes_inputs=*/false)) {
        if (fence.first != group->epoch()) fence = {group->epoch(), runtime_.GetTime()};
        is_complete = HaveAllCopied(*group, responses, /*includes_inputs=*/true);
        if (!is_complete) is_complete = co_await HasEarlierInputs(*group, fence.second);
      }
      next = group->has_candidate()
                 ? JudgeCandidate(*group, responses, is_complete, last_usable_time)
                 : ChooseCandidate(*group, responses);
      if (!next) continue;
      next->set_epoch(GetNextEpoch(group->epoch(), options_.term));
    }
    const absl::Status status = co_await options_.commit_group(*next);
    LogEvent(LogLevel::kWarning, "store_membership_changed",
             {{"membership", next->ShortDebugString()}, {"error", status}});
  }
}

Task<SpareManager::Responses> SpareManager::PollStores(v1::StoreGroup group) {
  std::map<std::string, std::string> addresses_by_name;
  for (const v1::NodeDescription& store : options_.stores) {
    if (store.store_group() == group.index()) addresses_by_name[store.name()] = store.address();
  }
  for (int slot = 0; slot < group.node_names_size(); ++slot) {
    addresses_by_name[group.node_names(slot)] = group.addresses(slot);
  }
  v1::StoreRequest request;
  request.set_epoch(group.epoch());
  request.set_restore_epoch(group.restore_epoch());
  *request.mutable_membership() = group;
  request.mutable_membership()->clear_restore_epoch();
  std::vector<Task<Reply>> calls;
  for (const auto& [name, address] : addresses_by_name) {
    ReplicaChannel& channel =
        channels_.try_emplace(name, runtime_, Endpoint{address, Role::kStore, name}, group.index())
            .first->second;
    calls.push_back(WhenAny(
        runtime_, channel.Call(request),
        ReturnAfter(runtime_, kPollTimeout, Reply{.status = MakeTimeoutError(kPollTimeout)})));
  }
  std::vector<Reply> replies = co_await WhenAll(runtime_, std::move(calls));
  Responses responses;
  auto reply = replies.begin();
  for (const auto& [name, address] : addresses_by_name) {
    if (reply->status.ok() && reply->response.epoch() >= group.epoch()) {
      responses[name] = std::move(reply->response);
    }
    ++reply;
  }
  co_return responses;
}

Task<bool> SpareManager::HasEarlierInputs(v1::StoreGroup group, TimePoint fence_time) {
  if (!options_.list_inputs) co_return false;
  std::vector<v1::ObjectReference> inputs;
  for (const v1::StoreGroup& source : options_.get_groups()) {
    if (source.index() != group.index() &&
        !(source.is_merged() && source.successor() == group.index())) {
      continue;
    }
    const absl::StatusOr<std::vector<v1::ObjectReference>> listed =
        co_await WithTimeout(runtime_, kInputCheckTimeout,
                             options_.list_inputs(source.index(), runtime_.GetTime() - fence_time));
    if (!listed.ok()) co_return false;
    inputs.insert(inputs.end(), listed->begin(), listed->end());
  }
  const int slot = static_cast<int>(group.candidate().slot());
  group.set_node_names(slot, group.candidate().node_name());
  group.set_addresses(slot, group.candidate().address());
  ReplicaChannel candidate(runtime_, group, slot);
  std::vector<Task<absl::Status>> checks;
  checks.reserve(inputs.size());
  for (const v1::ObjectReference& input : inputs) {
    checks.push_back(CheckInputIsStored(candidate, group.restore_epoch(), input));
  }
  const absl::Status status =
      co_await WithTimeout(runtime_, kInputCheckTimeout,
                           WhenAllSucceed(runtime_, std::move(checks), kMaxConcurrentInputChecks));
  // The membership may have changed meanwhile.
  co_return status.ok() && std::ranges::any_of(options_.get_groups(), [&](const auto& present) {
    return present.index() == group.index() && present.epoch() == group.epoch();
  });
}

std::optional<v1::StoreGroup> SpareManager::ChooseCandidate(v1::StoreGroup group,
                                                            const Responses& responses) const {
  for (int slot = 0; slot < group.node_names_size(); ++slot) {
    const auto is_lost_for = [&](size_t distance) {
      return GetUnreachableTime(group, responses, (slot + distance) % kReplicaCount, slot) >=
             options_.timeout;
    };
    if (!is_lost_for(1) || !is_lost_for(2)) continue;
    const v1::NodeDescription* spare = nullptr;
    uint64_t greatest_writable_bytes = 0;
    for (const v1::NodeDescription& store : options_.stores) {
      const auto response = responses.find(store.name());
      if (response != responses.end() && !FindHeldSlot(group, store.name()) &&
          response->second.writable_bytes() > greatest_writable_bytes &&
          KeepsZoneSpread(options_.stores, group.node_names(), group.node_names(slot), store)) {
        spare = &store;
        greatest_writable_bytes = response->second.writable_bytes();
      }
    }
    if (spare == nullptr) continue;
    group.mutable_candidate()->set_node_name(spare->name());
    group.mutable_candidate()->set_address(spare->address());
    group.mutable_candidate()->set_slot(slot);
    return group;
  }
  return std::nullopt;
}

std::optional<v1::StoreGroup> SpareManager::JudgeCandidate(v1::StoreGroup group,
                                                           const Responses& responses,
                                                           bool is_complete,
                                                           TimePoint& last_usable_time) const {
  const v1::StoreCandidate candidate = group.candidate();
  const int slot = static_cast<int>(candidate.slot());
  const auto response = responses.find(candidate.node_name());
  group.clear_candidate();
  if (is_complete) {
    group.set_node_names(slot, candidate.node_name());
    group.set_addresses(slot, candidate.address());
    return group;
  }
  if (response != responses.end() && response->second.writable_bytes() > 0) {
    last_usable_time = runtime_.GetTime();
  }
  const auto is_back_for = [&](size_t distance) {
    return GetUnreachableTime(group, responses, (slot + distance) % kReplicaCount, slot) ==
           Duration();
  };
  if (is_back_for(1) || is_back_for(2) ||
      runtime_.GetTime() - last_usable_time > options_.timeout) {
    return group;
  }
  return std::nullopt;
}

}  // namespace keylease::store
