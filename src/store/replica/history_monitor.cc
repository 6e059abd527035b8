#include "store/replica/history_monitor.h"

#include <algorithm>
#include <set>

#include "base/history.h"
#include "base/logging.h"
#include "net/node.h"
#include "store/client/membership.h"

namespace keylease::store {
namespace {

constexpr std::chrono::milliseconds kUnconfirmedPollInterval{20};
constexpr std::chrono::milliseconds kConfirmedPollInterval{500};
// The first decision waits this long for a third store, which may have a later history.
constexpr std::chrono::milliseconds kFirstResponseTimeout{500};

absl::Status MakeUnconfirmedError() {
  return MakeError(ErrorCode::kUnavailable,
                   "waiting for a peer to confirm the history of the disk");
}

// Whether `node_name` holds a slot, and another holder has not finished refilling its disk.
bool HasRefillingPeer(const std::string& node_name, const v1::History& history,
                      const DiskStates& states) {
  const v1::StoreGroup* membership = &states.at(node_name).membership();
  for (const auto& [name, state] : states) {
    if (IsSameHistory(state.history(), history) &&
        state.membership().epoch() > membership->epoch()) {
      membership = &state.membership();
    }
  }
  return FindHeldSlot(*membership, node_name) &&
         std::ranges::any_of(states, [&](const auto& entry) {
           return FindHeldSlot(*membership, entry.first) && entry.second.history().is_refilling() &&
                  IsSameHistory(entry.second.history(), history);
         });
}

// Empty disks cannot tell whether a spare holds a slot, and so the only copy of the group's data.
absl::Status CheckSparesResponded(const v1::NodeConfig& config, const DiskStates& states) {
  for (const v1::NodeDescription& node : GetPeers(config, Role::kStore)) {
    if (node.store_group() == config.node().store_group() && !states.contains(node.name())) {
      return MakeError(ErrorCode::kUnavailable, "waiting for the spare " + node.name() +
                                                    ", which may have the group's data");
    }
  }
  return absl::OkStatus();
}

}  // namespace

HistoryMonitor::HistoryMonitor(Runtime& runtime, AsyncStore& store, Options options)
    : runtime_(runtime),
      store_(store),
      options_(std::move(options)),
      history_(store.GetDiskStateAtOpen().history()),
      is_used_(store.GetDiskStateAtOpen().is_used()),
      status_(MakeUnconfirmedError()) {
  tasks_.Spawn(RunChecks());
}

v1::DiskState HistoryMonitor::DescribeDisk() const {
  v1::DiskState state;
  if (!history_.ids().empty()) *state.mutable_history() = GetUpdatedHistory();
  state.set_is_used(is_used_);
  // The index changes only after the confirmation.
  if (!status_.ok()) state.set_index_digest(store_.GetDiskStateAtOpen().index_digest());
  *state.mutable_membership() = options_.get_membership();
  return state;
}

v1::History HistoryMonitor::GetUpdatedHistory() const {
  v1::History history = history_;
  if (options_.has_all_content()) history.clear_is_refilling();
  history.set_majority_loss_count(
      std::max(history.majority_loss_count(), peer_majority_loss_count_));
  return history;
}

std::vector<std::string> HistoryMonitor::ListDeletedTenants() const {
  std::set<std::string> tenants;
  for (const auto& [name, store] : stores_by_name_) {
    if (!store.state || !IsSameHistory(store.state->history(), history_)) continue;
    tenants.insert(store.state->deleted_tenants().begin(), store.state->deleted_tenants().end());
  }
  return {tenants.begin(), tenants.end()};
}

void HistoryMonitor::RaiseMajorityLossCount(uint32_t count) {
  peer_majority_loss_count_ = std::max(peer_majority_loss_count_, count);
}

Duration HistoryMonitor::GetPollInterval() const {
  return status_.ok() ? kConfirmedPollInterval : kUnconfirmedPollInterval;
}

Task<void> HistoryMonitor::RunChecks() {
  for (const v1::NodeDescription& node : GetPeers(options_.config, Role::kStore)) {
    if (node.store_group() == options_.topology.index()) AddStore(node.name(), node.address());
  }
  const TimePoint first_deadline = runtime_.GetTime() + kFirstResponseTimeout;
  const auto has_finished_call = [](const auto& entry) { return entry.second.has_finished_call; };
  while (!has_other_history_) {
    // The store's status waits for the record of a finished refill.
    const bool is_refilling =
        history_.is_refilling() &&
        FindHeldSlot(options_.get_membership(), options_.config.node().name());
    co_await runtime_.Sleep(is_refilling ? kUnconfirmedPollInterval : GetPollInterval());
    if (v1::History history = GetUpdatedHistory();
        history.is_refilling() != history_.is_refilling() ||
        history.majority_loss_count() != history_.majority_loss_count()) {
      const absl::Status status = co_await RecordHistory(std::move(history));
      if (!status.ok()) co_await runtime_.Sleep(GetPollInterval());
    }
    if (status_.ok() && options_.is_replicating()) continue;
    if (runtime_.GetTime() < first_deadline &&
        !std::ranges::all_of(stores_by_name_, has_finished_call)) {
      continue;
    }
    const absl::Status status = co_await CheckHistory();
    // A confirmation lasts while the peers are down.
    if (status_.ok() && !has_other_history_) continue;
    status_ = status;
    if (!status_.ok()) continue;
    is_used_ = true;
    options_.handle_confirmation();
  }
}

Task<absl::Status> HistoryMonitor::CheckHistory() {
  const std::string& node_name = options_.config.node().name();
  const std::string& cluster_id = options_.config.cluster_id();
  DiskStates states = {{node_name, DescribeDisk()}};
  for (const auto& [name, store] : stores_by_name_) {
    if (store.state) states[name] = *store.state;
  }
  // A spare may have been added after this node read its configuration.
  for (const auto& [name, state] : states) {
    if (MatchesCluster(state.history(), cluster_id)) AddHolders(state.membership());
  }
  KL_CO_ASSIGN_OR_RETURN(HistoryChoice choice,
                         ChooseHistory(node_name, cluster_id, options_.topology, states));
  if (IsSameHistory(history_, choice.history)) {
    MergeHistory(history_, choice.history);
    choice.history.set_is_refilling(history_.is_refilling());
    if (choice.history.ids_size() > history_.ids_size() ||
        choice.history.majority_loss_count() > history_.majority_loss_count()) {
      // The recorded identifiers suffice, so a full disk does not matter.
      co_await IgnoreResult(RecordHistory(choice.history));
    }
    co_return choice.has_majority ? absl::OkStatus() : MakeUnconfirmedError();
  }
  if (choice.has_equal_index) {
    // The disk's own identifiers are dropped, so that they admit no further disk.
    choice.history.clear_is_refilling();
    KL_CO_RETURN_IF_ERROR(co_await RecordHistory(std::move(choice.history)));
    co_return choice.has_majority ? absl::OkStatus() : MakeUnconfirmedError();
  }
  if (is_used_) {
    // This store has served, so it yields only to a later history.
    if (status_.ok() && options_.was_caught_up() &&
        choice.history.creation_unix_ms() <= history_.creation_unix_ms()) {
      co_return absl::OkStatus();
    }
    KL_CO_RETURN_IF_ERROR(co_await store_.Call(
        [](LocalStore& store) { return store.GetDirectory().StartSettingDataAside(); }));
    has_other_history_ = true;
    co_return MakeError(ErrorCode::kUnavailable,
                        "the disk is of another cluster, or from before a restore");
  }
  choice.history.set_is_refilling(std::ranges::any_of(states, [&](const auto& entry) {
    return entry.second.is_used() && IsSameHistory(entry.second.history(), choice.history);
  }));
  if (choice.history.ids().empty()) {
    KL_CO_RETURN_IF_ERROR(CheckSparesResponded(options_.config, states));
    choice.history.set_cluster_id(cluster_id);
    choice.history.add_ids(runtime_.GenerateRandom());
    choice.history.set_creation_unix_ms(runtime_.GetUnixMilliseconds());
  } else if (choice.history.is_refilling() &&
             (!choice.has_majority || HasRefillingPeer(node_name, choice.history, states))) {
    const uint32_t count = choice.history.majority_loss_count() + 1;
    if (!ConfirmMajorityLoss(count)) co_return MakeUnconfirmedError();
    choice.history.set_majority_loss_count(count);
  }
  KL_CO_RETURN_IF_ERROR(co_await RecordHistory(std::move(choice.history)));
  co_return choice.has_majority ? absl::OkStatus() : MakeUnconfirmedError();
}

bool HistoryMonitor::ConfirmMajorityLoss(uint32_t count) {
  if (!majority_loss_ || majority_loss_->count != count) {
    majority_loss_ = {count, runtime_.GetTime()};
  }
  return std::ranges::all_of(stores_by_name_, [&](const auto& entry) {
    return !entry.second.state || entry.second.call_time > majority_loss_->time;
  });
}

Task<absl::Status> HistoryMonitor::RecordHistory(v1::History history) {
  KL_CO_RETURN_IF_ERROR(
      co_await store_.Call([history](LocalStore& store) { return store.RecordHistory(history); }));
  history_ = std::move(history);
  co_return absl::OkStatus();
}

void HistoryMonitor::AddStore(const std::string& name, const std::string& address) {
  if (name == options_.config.node().name()) return;
  const auto [entry, is_new] = stores_by_name_.try_emplace(
      name, runtime_, Endpoint{address, Role::kStore, name}, options_.topology.index());
  if (is_new) tasks_.Spawn(PollStore(entry->second));
}

void HistoryMonitor::AddHolders(const v1::StoreGroup& membership) {
  for (int slot = 0; slot < std::min(membership.node_names_size(), membership.addresses_size());
       ++slot) {
    AddStore(membership.node_names(slot), membership.addresses(slot));
  }
}

Task<void> HistoryMonitor::PollStore(PolledStore& store) {
  for (;; co_await runtime_.Sleep(GetPollInterval())) {
    if (status_.ok() && options_.is_replicating()) {
      store.state.reset();
      continue;
    }
    v1::StoreRequest request;
    request.set_describe_disk(true);
    request.set_include_deleted_tenants(status_.ok());
    const TimePoint call_time = runtime_.GetTime();
    const Reply reply = co_await store.channel.Call(request);
    store.call_time = call_time;
    store.has_finished_call = true;
    store.state = reply.status.ok() ? std::optional(reply.response.disk()) : std::nullopt;
  }
}

}  // namespace keylease::store
