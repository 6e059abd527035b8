// Compares the identity of a store's disk with that in etcd and those of its peers.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "keylease/v1/node.pb.h"
#include "store/client/replica_channel.h"
#include "store/replica/async_store.h"
#include "store/replica/identity_choice.h"

namespace keylease::store {

// Records the cluster's identity on an empty disk, and marks a disk with another to be set aside.
// Not thread-safe.
class IdentityMonitor {
 public:
  struct Options {
    v1::NodeConfig config;
    // The membership in `config`.
    v1::StoreGroup topology;
    std::function<const v1::StoreGroup&()> get_membership;
    // Whether both peers accept this store's identity.
    std::function<bool()> is_replicating;
    // Called once, when GetStatus becomes OK.
    std::function<void()> handle_confirmation;
  };

  // `store` must outlive this.
  IdentityMonitor(Runtime& runtime, AsyncStore& store, Options options);

  // OK once a peer, a coordinator or the operator has confirmed the identity. Otherwise the reason.
  const absl::Status& GetStatus() const { return status_; }
  // GetStatus, or why a confirmed disk does not have the restore epoch that etcd has.
  const absl::Status& GetProblem() const { return status_.ok() ? conflict_ : status_; }
  // Whether the store must be reopened, which sets its data aside.
  bool MustSetDataAside() const { return must_set_data_aside_; }
  const v1::DiskIdentity& GetIdentity() const { return identity_; }
  v1::DiskState DescribeDisk() const;
  // Returns the deleted tenants that the polled stores of this identity last reported, in order.
  std::vector<std::string> ListDeletedTenants() const;

  // `restore_epoch` is from a coordinator's request. Zero has no effect.
  void ExpectRestoreEpoch(uint64_t restore_epoch);
  // Fails with UNAVAILABLE if the data must be set aside first.
  Task<absl::Status> Assign(v1::IdentityAssignment assignment);

 private:
  struct PolledStore {
    PolledStore(Runtime& runtime, Endpoint endpoint, uint32_t group)
        : channel(runtime, std::move(endpoint), group) {}

    ReplicaChannel channel;
    // Absent unless the latest call succeeded.
    std::optional<v1::DiskState> state;
  };

  bool HasOtherEpoch() const;
  // While it returns true, nothing is polled.
  bool IsSettled() const { return status_.ok() && !HasOtherEpoch() && options_.is_replicating(); }
  Task<void> RunChecks();
  Task<absl::Status> CheckIdentity();
  Task<absl::Status> ApplyAssignment(v1::IdentityAssignment assignment);
  // Requires `lock_`.
  Task<absl::Status> AdoptIdentity(v1::DiskIdentity identity, bool keeps_other_data);
  void AddStore(const std::string& name, const std::string& address);
  void AddHolders(const v1::StoreGroup& membership);
  Task<void> PollStore(PolledStore& store);
  Duration GetPollInterval() const;

  Runtime& runtime_;
  AsyncStore& store_;
  const Options options_;
  // Empty on an empty disk.
  v1::DiskIdentity identity_;
  uint64_t expected_epoch_ = 0;
  bool is_used_ = false;
  bool must_set_data_aside_ = false;
  absl::Status status_;
  absl::Status conflict_;
  Semaphore lock_;
  std::map<std::string, PolledStore> stores_by_name_;
  TaskGroup tasks_;
};

}  // namespace keylease::store
