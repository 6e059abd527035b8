#include "worker/peer_client.h"

#include <algorithm>

#include "worker/pending_result.h"

namespace keylease::worker {
namespace {

using std::chrono::milliseconds;

constexpr size_t kMaxPeerCount = 32;
constexpr milliseconds kSuspensionDuration{5000};
// The stores also have every key, but only a recomputation replaces a value.
constexpr milliseconds kKeyTimeout{500};
constexpr milliseconds kValueTimeout{3000};
constexpr uint64_t kMinBytesPerMillisecond = 10'000;

struct Response {
  v1::PeerResponse header;
  std::string payload;
};

absl::StatusOr<Response> CallPeer(net::FrameChannel& channel, const PeerClient::Call& call,
                                  const v1::PeerRequest& request, milliseconds timeout) {
  PendingResult<net::Frame> pending;
  KL_RETURN_IF_ERROR(
      channel.Call(request.SerializeAsString(), nullptr, call.byte_count, pending.GetCallback()));
  KL_ASSIGN_OR_RETURN(
      net::Frame frame,
      pending.Wait(call.stop, timeout + milliseconds(call.byte_count / kMinBytesPerMillisecond)));
  Response response{.payload = std::move(frame.payload)};
  if (!response.header.ParseFromString(frame.header)) {
    return MakeError(ErrorCode::kDataLoss, "the peer's response is malformed");
  }
  KL_RETURN_IF_ERROR(FromErrorProto(response.header.error()));
  return response;
}

}  // namespace

absl::StatusOr<std::string> PeerClient::ReadKey(const Call& call,
                                                const v1::ReadKeyRequest& request) {
  const Peer peer = GetPeer(call.address);
  if (Clock::now() < peer.suspended_until) {
    return MakeError(ErrorCode::kOverloaded, "the previous read from this peer failed");
  }
  v1::PeerRequest header;
  *header.mutable_read_key() = request;
  KL_ASSIGN_OR_RETURN(Response response, CallPeer(*peer.channel, call, header, kKeyTimeout));
  return std::move(response.payload);
}

absl::StatusOr<SerializedValue> PeerClient::ReadValue(const Call& call,
                                                      const v1::ReadValueRequest& request) {
  v1::PeerRequest header;
  *header.mutable_read_value() = request;
  KL_ASSIGN_OR_RETURN(Response response,
                      CallPeer(*GetPeer(call.address).channel, call, header, kValueTimeout));
  return SerializedValue{std::make_shared<const std::string>(std::move(response.payload)),
                         response.header.digest()};
}

PeerClient::Peer PeerClient::GetPeer(const std::string& address) {
  // Declared before the lock, because closing a channel waits for its threads.
  decltype(peers_)::node_type evicted;
  const std::lock_guard lock(mutex_);
  if (peers_.size() >= kMaxPeerCount && !peers_.contains(address)) {
    evicted = peers_.extract(
        std::min_element(peers_.begin(), peers_.end(), [](const auto& left, const auto& right) {
          return left.second.last_use < right.second.last_use;
        }));
  }
  Peer& peer = peers_[address];
  if (!peer.channel) {
    peer.channel = std::make_shared<net::FrameChannel>(credentials_, address, Role::kWorker);
  }
  peer.last_use = Clock::now();
  return peer;
}

void PeerClient::SuspendPeer(const std::string& address) {
  const std::lock_guard lock(mutex_);
  const auto found = peers_.find(address);
  if (found != peers_.end()) found->second.suspended_until = Clock::now() + kSuspensionDuration;
}

}  // namespace keylease::worker
