#include "coordinator/shard_client.h"

#include <fmt/format.h>

#include "base/status.h"
#include "net/node.h"
#include "runtime/combinators.h"
#include "runtime/synchronization.h"

namespace keylease::coordinator {
namespace {

// How long the direct route is tried alone.
constexpr std::chrono::milliseconds kRelayDelay{250};

// Returns an empty response after a failure.
v1::ShardResponse ParseResponse(const absl::StatusOr<net::Message>& reply) {
  v1::ShardResponse response;
  if (!reply.ok() || !response.ParseFromArray(reply->payload.GetView().data(),
                                              static_cast<int>(reply->payload.GetSize()))) {
    return {};
  }
  return response;
}

absl::Status MakeNoLeaderError(const std::string& shard) {
  return MakeError(ErrorCode::kUnavailable,
                   fmt::format("shard {} has no active coordinator", shard));
}

}  // namespace

ShardClient::ShardClient(Runtime& runtime, const v1::NodeConfig& config)
    : runtime_(runtime), config_(config) {
  SetDirectory({});
}

void ShardClient::SetDirectory(const v1::NodeDirectory& directory) {
  shard_names_.clear();
  channels_.clear();
  for (const auto& [shard, endpoints] : ListCoordinators(config_, directory)) {
    if (shard != config_.node().cell()) shard_names_.push_back(shard);
    for (const Endpoint& endpoint : endpoints) {
      if (endpoint.node_name == config_.node().name()) continue;
      channels_[shard].push_back(
          &channels_by_endpoint_.try_emplace(endpoint, runtime_, endpoint).first->second);
    }
  }
}

Task<absl::Status> ShardClient::ProbeLeader(std::string shard) {
  co_return (co_await FindRelay(std::move(shard))).status();
}

Task<absl::StatusOr<v1::ShardResponse>> ShardClient::Call(std::string shard,
                                                          v1::ShardRequest request) {
  // Only probes race, because a request such as `create_tenant` must not arrive twice.
  KL_CO_ASSIGN_OR_RETURN(net::Channel* const relay, co_await FindRelay(shard));
  LeaderResponse response = co_await SendRequest(shard, relay, request.SerializeAsString());
  if (!response) co_return MakeNoLeaderError(shard);
  KL_CO_RETURN_IF_ERROR(FromErrorProto(response->error()));
  co_return *std::move(response);
}

Task<v1::ShardResponse> ShardClient::RelayRequest(v1::ShardRequest::Relay relay) {
  v1::ShardResponse response;
  if (!channels_.contains(relay.shard())) co_return response;
  LeaderResponse relayed =
      co_await SendDirectly(relay.shard(), Buffer(std::move(*relay.mutable_request())));
  if (relayed) *response.mutable_relayed_response() = *std::move(relayed);
  co_return response;
}

Task<absl::StatusOr<net::Channel*>> ShardClient::FindRelay(std::string shard) {
  if (!channels_.contains(shard)) {
    co_return MakeError(ErrorCode::kFailedPrecondition,
                        fmt::format("{} does not know the shard {}; run `keylease cluster init`",
                                    config_.node().name(), shard));
  }
  v1::ShardRequest probe;
  probe.set_probe(true);
  std::optional<net::Channel*> found_relay;
  size_t pending_count = 0;
  Condition probe_ended(runtime_);
  TaskGroup probes;
  const auto start_probe = [&](net::Channel* relay) {
    ++pending_count;
    probes.Spawn(ForwardResult(SendRequest(shard, relay, probe.SerializeAsString()),
                               [&, relay](const LeaderResponse& response) {
                                 if (response && !found_relay) found_relay = relay;
                                 --pending_count;
                                 probe_ended.NotifyAll();
                               }));
  };
  start_probe(nullptr);
  if (pending_count > 0)
    co_await WhenAny(runtime_, probe_ended.Wait(), runtime_.Sleep(kRelayDelay));
  if (found_relay) co_return *found_relay;
  for (auto& [name, channels] : channels_) {
    for (net::Channel* channel : channels) start_probe(channel);
  }
  while (!found_relay && pending_count > 0) co_await probe_ended.Wait();
  if (!found_relay) co_return MakeNoLeaderError(shard);
  co_return *found_relay;
}

Task<ShardClient::LeaderResponse> ShardClient::SendRequest(std::string shard, net::Channel* relay,
                                                           std::string request) {
  if (relay == nullptr)
    co_return co_await SendDirectly(std::move(shard), Buffer(std::move(request)));
  v1::ShardRequest envelope;
  envelope.mutable_relay()->set_shard(std::move(shard));
  envelope.mutable_relay()->set_request(std::move(request));
  v1::ShardResponse response =
      ParseResponse(co_await relay->Call({.payload = Buffer(envelope.SerializeAsString())}));
  if (!response.has_relayed_response()) co_return std::nullopt;
  co_return std::move(*response.mutable_relayed_response());
}

Task<ShardClient::LeaderResponse> ShardClient::SendDirectly(std::string shard, Buffer request) {
  if (!channels_.contains(shard)) co_return std::nullopt;
  const std::vector<net::Channel*> channels = channels_.at(shard);
  AsyncQueue<absl::StatusOr<net::Message>> replies(runtime_);
  TaskGroup calls;
  for (net::Channel* channel : channels) {
    calls.Spawn(ForwardResult(channel->Call({.payload = request}),
                              [&](auto reply) { replies.Push(std::move(reply)); }));
  }
  for (size_t count = 0; count < channels.size(); ++count) {
    v1::ShardResponse response = ParseResponse(co_await replies.Pop());
    if (response.is_leader()) co_return response;
  }
  co_return std::nullopt;
}

}  // namespace keylease::coordinator
