// Requests to one replica, from a client or from a peer.
#pragma once

#include "keylease/v1/store.pb.h"
#include "net/frames/channel.h"

namespace keylease::store {

// The outcome of one request to one replica.
struct Reply {
  size_t slot = 0;
  // The transport's failure or `response.error`.
  absl::Status status;
  // Empty after a failure of the transport.
  v1::StoreResponse response;
  Buffer payload;
  // From QuorumCall: the slot's last reply still holds, and has new permits. The rest is empty.
  bool is_permit_update = false;
};

// The replica must prove the name that `group` has for `slot`. A group that was recorded without
// names relies on the replica's own check of the request's slot. Not thread-safe.
class ReplicaChannel {
 public:
  ReplicaChannel(Runtime& runtime, const v1::StoreGroup& group, size_t slot);
  // For the polls of a store whose slot does not matter.
  ReplicaChannel(Runtime& runtime, Endpoint store, uint32_t group)
      : group_(group), slot_(0), channel_(runtime, std::move(store)) {}

  // Sets the group and the slot of `request`, which is used only during this call.
  Task<Reply> Call(v1::StoreRequest& request, Buffer payload = {});
  // Requests that the replica verify or fetch `name`, and does not wait for a response.
  void RequestRepair(const std::string& name);

  size_t GetSlot() const { return slot_; }
  net::Channel::Backlog GetBacklog() const { return channel_.GetBacklog(); }

 private:
  Task<Reply> Exchange(net::Message request, net::CallOptions options);

  const uint32_t group_;
  const size_t slot_;
  net::Channel channel_;
  TaskGroup repair_requests_;
};

}  // namespace keylease::store
