#include "worker/peer_client.h"

#include <algorithm>

#include "common/status.h"

namespace keylease::worker {
namespace {

using std::chrono::milliseconds;

constexpr size_t kMaxPeerCount = 64;
constexpr milliseconds kSkipDuration{5000};
// The stores also have every key, but only a recomputation replaces a value.
constexpr milliseconds kKeyTimeout{1000};
constexpr milliseconds kValueTimeout{3000};
constexpr uint64_t kMinBytesPerMillisecond = 10'000;

// Passes each message of the stream that `open(context)` returns to `consume`.
template <typename Message, typename Open, typename Consume>
absl::Status ReadStream(const PeerClient::Call& call, milliseconds timeout, Open open,
                        Consume consume) {
  grpc::ClientContext context;
  SetTimeout(context, timeout + milliseconds(call.byte_count / kMinBytesPerMillisecond));
  const std::stop_callback cancel_on_stop(call.stop, [&context] { context.TryCancel(); });
  const std::unique_ptr<grpc::ClientReader<Message>> reader = open(&context);
  absl::Status status;
  Message message;
  while (status.ok() && reader->Read(&message)) status = consume(message);
  if (!status.ok()) context.TryCancel();
  status.Update(FromGrpcStatus(reader->Finish()));
  return status;
}

}  // namespace

absl::Status PeerClient::ReadKey(const Call& call, const v1::ReadKeyRequest& request,
                                 const std::function<absl::Status(std::string_view)>& consume) {
  const Peer peer = GetPeer(call.address);
  if (Clock::now() < peer.skip_until) {
    return MakeError(ErrorCode::kOverloaded, "the previous read from this peer failed");
  }
  absl::Status status = ReadStream<v1::KeyPiece>(
      call, kKeyTimeout,
      [&](grpc::ClientContext* context) { return peer.stub->ReadKey(context, request); },
      [&](const v1::KeyPiece& piece) { return consume(piece.content()); });
  if (!status.ok() && !HasErrorCode(status, ErrorCode::kOverloaded)) SkipPeer(call.address);
  return status;
}

absl::StatusOr<v1::KeptValue> PeerClient::ReadValue(const Call& call,
                                                    const v1::ReadValueRequest& request) {
  const Peer peer = GetPeer(call.address);
  v1::KeptValue value;
  KL_RETURN_IF_ERROR(ReadStream<v1::KeptValue>(
      call, kValueTimeout,
      [&](grpc::ClientContext* context) { return peer.stub->ReadValue(context, request); },
      [&](v1::KeptValue& message) {
        value.Swap(&message);
        return absl::OkStatus();
      }));
  return value;
}

PeerClient::Peer PeerClient::GetPeer(const std::string& address) {
  const std::lock_guard lock(mutex_);
  if (peers_.size() >= kMaxPeerCount && !peers_.contains(address)) {
    peers_.erase(
        std::min_element(peers_.begin(), peers_.end(), [](const auto& left, const auto& right) {
          return left.second.last_use < right.second.last_use;
        }));
  }
  Peer& peer = peers_[address];
  if (!peer.stub) peer.stub = v1::Peer::NewStub(tls_.CreateChannel(address, Role::kWorker));
  peer.last_use = Clock::now();
  return peer;
}

void PeerClient::SkipPeer(const std::string& address) {
  const std::lock_guard lock(mutex_);
  const auto found = peers_.find(address);
  if (found != peers_.end()) found->second.skip_until = Clock::now() + kSkipDuration;
}

}  // namespace keylease::worker
