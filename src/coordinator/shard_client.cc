#include "coordinator/shard_client.h"

#include <fmt/format.h>

#include "base/status.h"
#include "net/node.h"
#include "runtime/combinators.h"
#include "runtime/synchronization.h"

namespace keylease::coordinator {

ShardClient::ShardClient(Runtime& runtime, const v1::NodeConfig& config) : runtime_(runtime) {
  for (const std::string& shard : ListShardNames(config)) {
    if (shard == config.node().cell()) continue;
    shard_names_.push_back(shard);
    for (const Endpoint& endpoint : GetCoordinatorEndpoints(config, shard)) {
      channels_[shard].emplace_back(runtime, endpoint);
    }
  }
}

Task<absl::StatusOr<v1::ShardResponse>> ShardClient::Call(std::string shard,
                                                          v1::ShardRequest request) {
  const auto channels = channels_.find(shard);
  if (channels == channels_.end()) {
    co_return MakeError(
        ErrorCode::kFailedPrecondition,
        fmt::format("the configuration of a coordinator lacks the shard {}; restart it "
                    "with a topology that has every shard",
                    shard));
  }
  const Buffer payload(request.SerializeAsString());
  AsyncQueue<absl::StatusOr<net::Message>> replies(runtime_);
  TaskGroup calls;
  for (net::Channel& channel : channels->second) {
    calls.Spawn(ForwardResult(channel.Call({.payload = payload}),
                              [&](auto reply) { replies.Push(std::move(reply)); }));
  }
  for (size_t count = 0; count < channels->second.size(); ++count) {
    const absl::StatusOr<net::Message> reply = co_await replies.Pop();
    v1::ShardResponse response;
    if (!reply.ok() ||
        !response.ParseFromArray(reply->payload.GetView().data(),
                                 static_cast<int>(reply->payload.GetSize())) ||
        !response.is_leader()) {
      continue;
    }
    KL_CO_RETURN_IF_ERROR(FromErrorProto(response.error()));
    co_return response;
  }
  co_return MakeError(ErrorCode::kUnavailable,
                      fmt::format("shard {} has no active coordinator", shard));
}

}  // namespace keylease::coordinator
