#include "store/client/replica_channel.h"

#include "runtime/combinators.h"
#include "store/client/protocol.h"

namespace keylease::store {
namespace {

Endpoint GetReplicaEndpoint(const v1::StoreGroup& group, int slot) {
  return {group.addresses(slot), Role::kStore,
          slot < group.node_names_size() ? group.node_names(slot) : ""};
}

}  // namespace

ReplicaChannel::ReplicaChannel(Runtime& runtime, const v1::StoreGroup& group, size_t slot)
    : group_(group.index()),
      slot_(slot),
      channel_(runtime, GetReplicaEndpoint(group, static_cast<int>(slot))) {}

Task<Reply> ReplicaChannel::Call(v1::StoreRequest& request, Buffer payload) {
  request.set_group(group_);
  request.set_slot(slot_);
  uint64_t response_size = request.read().length();
  for (const v1::StoredObject& object : request.read_batch().objects()) {
    response_size += object.size();
  }
  return Exchange({request.SerializeAsString(), std::move(payload)},
                  {response_size, request.is_deferrable() ? kMaxDeferral : Duration()});
}

void ReplicaChannel::RequestRepair(const std::string& name) {
  v1::StoreRequest request;
  request.set_repair(name);
  repair_requests_.Spawn(IgnoreResult(Call(request)));
}

Task<Reply> ReplicaChannel::Exchange(net::Message request, net::CallOptions options) {
  absl::StatusOr<net::Message> message = co_await channel_.Call(std::move(request), options);
  if (!message.ok()) co_return Reply{slot_, message.status()};
  Reply reply{.slot = slot_, .payload = std::move(message->payload)};
  if (!reply.response.ParseFromString(message->header) ||
      reply.response.incarnations_size() != kReplicaCount) {
    co_return Reply{slot_, MakeError(ErrorCode::kUnavailable,
                                     channel_.GetServer().address + " sent a malformed response")};
  }
  reply.status = FromErrorProto(reply.response.error());
  co_return reply;
}

}  // namespace keylease::store
