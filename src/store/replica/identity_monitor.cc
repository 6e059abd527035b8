#include "store/replica/identity_monitor.h"

#include <algorithm>
#include <set>

#include "net/node.h"
#include "runtime/combinators.h"

namespace keylease::store {
namespace {

constexpr std::chrono::milliseconds kUnconfirmedPollInterval{20};
constexpr std::chrono::milliseconds kConfirmedPollInterval{500};

}  // namespace

IdentityMonitor::IdentityMonitor(Runtime& runtime, AsyncStore& store, Options options)
    : runtime_(runtime),
      store_(store),
      options_(std::move(options)),
      identity_(store.GetDiskStateAtOpen().identity()),
      is_used_(store.GetDiskStateAtOpen().is_used()),
      status_(MakeError(ErrorCode::kUnavailable,
                        "waiting for a peer to confirm the identity of the disk")),
      lock_(runtime, 1) {
  tasks_.Spawn(RunChecks());
}

v1::DiskState IdentityMonitor::DescribeDisk() const {
  v1::DiskState state;
  if (identity_.ByteSizeLong() > 0) *state.mutable_identity() = identity_;
  state.set_is_used(is_used_);
  // The index changes only after the confirmation.
  if (!status_.ok()) state.set_index_digest(store_.GetDiskStateAtOpen().index_digest());
  *state.mutable_membership() = options_.get_membership();
  return state;
}

std::vector<std::string> IdentityMonitor::ListDeletedTenants() const {
  std::set<std::string> tenants;
  for (const auto& [name, store] : stores_by_name_) {
    if (!store.state || !IsSameIdentity(store.state->identity(), identity_)) continue;
    tenants.insert(store.state->deleted_tenants().begin(), store.state->deleted_tenants().end());
  }
  return {tenants.begin(), tenants.end()};
}

void IdentityMonitor::ExpectRestoreEpoch(uint64_t restore_epoch) {
  if (restore_epoch != 0) expected_epoch_ = restore_epoch;
  if (!HasOtherEpoch()) conflict_ = absl::OkStatus();
}

bool IdentityMonitor::HasOtherEpoch() const {
  return expected_epoch_ != 0 && expected_epoch_ != identity_.restore_epoch();
}

Duration IdentityMonitor::GetPollInterval() const {
  return status_.ok() ? kConfirmedPollInterval : kUnconfirmedPollInterval;
}

Task<void> IdentityMonitor::RunChecks() {
  for (const v1::NodeDescription& node : GetPeers(options_.config, Role::kStore)) {
    if (node.store_group() == options_.topology.index()) AddStore(node.name(), node.address());
  }
  while (!must_set_data_aside_) {
    co_await runtime_.Sleep(GetPollInterval());
    if (IsSettled()) continue;
    const Semaphore::Permit permit = co_await lock_.Acquire();
    if (must_set_data_aside_) break;
    const absl::Status status = co_await CheckIdentity();
    // A confirmation lasts while the peers are down.
    if (!status_.ok()) status_ = status;
    conflict_ = HasOtherEpoch() ? status : absl::OkStatus();
  }
}

Task<absl::Status> IdentityMonitor::CheckIdentity() {
  IdentityEvidence evidence{options_.config.node().name(), options_.config.cluster_id(),
                            options_.topology, expected_epoch_};
  evidence.states[evidence.node_name] = DescribeDisk();
  for (const auto& [name, store] : stores_by_name_) {
    if (store.state) evidence.states[name] = *store.state;
  }
  // A spare may have been added after this node read its configuration.
  for (const auto& [name, state] : evidence.states) {
    if (MatchesCluster(state.identity(), evidence.cluster_id)) AddHolders(state.membership());
  }
  KL_CO_ASSIGN_OR_RETURN(v1::DiskIdentity identity, ChooseIdentity(evidence));
  co_return co_await AdoptIdentity(std::move(identity), /*keeps_other_data=*/false);
}

Task<absl::Status> IdentityMonitor::Assign(v1::IdentityAssignment assignment) {
  if (assignment.identity().restore_epoch() == 0 || assignment.identity().cluster_id().empty()) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "an assigned identity needs a cluster_id and a restore_epoch");
  }
  // The cancellation of a request must not separate a disk write from its effect on this object.
  Future<absl::Status> outcome(runtime_);
  tasks_.Spawn(ForwardResult(ApplyAssignment(std::move(assignment)),
                             [promise = outcome.GetPromise()](absl::Status status) mutable {
                               promise.SetValue(std::move(status));
                             }));
  co_return co_await outcome;
}

Task<absl::Status> IdentityMonitor::ApplyAssignment(v1::IdentityAssignment assignment) {
  const Semaphore::Permit permit = co_await lock_.Acquire();
  if (must_set_data_aside_) co_return status_;
  KL_CO_RETURN_IF_ERROR(co_await AdoptIdentity(
      assignment.identity(), IsSameIdentity(identity_, assignment.replaced_identity())));
  ExpectRestoreEpoch(identity_.restore_epoch());
  co_return absl::OkStatus();
}

Task<absl::Status> IdentityMonitor::AdoptIdentity(v1::DiskIdentity identity,
                                                  bool keeps_other_data) {
  const bool is_same = IsSameIdentity(identity_, identity);
  if (is_same) {
    MergeIdentity(identity_, identity);
  } else if (is_used_ && !keeps_other_data) {
    KL_CO_RETURN_IF_ERROR(co_await store_.Call(
        [](LocalStore& store) { return store.GetDirectory().StartSettingDataAside(); }));
    must_set_data_aside_ = true;
    status_ = MakeError(ErrorCode::kUnavailable,
                        "the disk is of another cluster, or from the other side of a restore");
    co_return status_;
  }
  absl::Status status;
  if (identity.SerializeAsString() != identity_.SerializeAsString()) {
    status = co_await store_.Call(
        [identity](LocalStore& store) { return store.RecordIdentity(identity); });
    if (status.ok()) identity_ = std::move(identity);
  }
  // A full disk of an earlier release serves without its stamp.
  if ((status.ok() || is_same) && !std::exchange(status_, absl::OkStatus()).ok()) {
    is_used_ = true;
    options_.handle_confirmation();
  }
  co_return status;
}

void IdentityMonitor::AddStore(const std::string& name, const std::string& address) {
  if (name == options_.config.node().name()) return;
  const auto [entry, is_new] = stores_by_name_.try_emplace(
      name, runtime_, Endpoint{address, Role::kStore, name}, options_.topology.index());
  if (is_new) tasks_.Spawn(PollStore(entry->second));
}

void IdentityMonitor::AddHolders(const v1::StoreGroup& membership) {
  for (int slot = 0; slot < std::min(membership.node_names_size(), membership.addresses_size());
       ++slot) {
    AddStore(membership.node_names(slot), membership.addresses(slot));
  }
}

Task<void> IdentityMonitor::PollStore(PolledStore& store) {
  for (;; co_await runtime_.Sleep(GetPollInterval())) {
    if (IsSettled()) {
      store.state.reset();
      continue;
    }
    v1::StoreRequest request;
    request.set_describe_disk(true);
    request.set_include_deleted_tenants(status_.ok());
    const Reply reply = co_await store.channel.Call(request);
    store.state = reply.status.ok() ? std::optional(reply.response.disk()) : std::nullopt;
  }
}

}  // namespace keylease::store
