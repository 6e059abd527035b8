// The attach streams of gateways or of workers.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <unordered_set>
#include <utility>
#include <vector>

#include "base/logging.h"
#include "coordinator/term_context.h"
#include "net/grpc/message_stream.h"

namespace keylease::coordinator {

// Exchanges heartbeats, closes silent streams, and writes to each stream once per batch of events.
// Only Accept and CloseAll may be called outside the event loop.
template <typename Incoming, typename Outgoing>
class StreamSet {
 public:
  using Stream = ServerStream<Incoming, Outgoing>;

  struct Peer {
    // From the peer's certificate.
    std::string name;
    std::shared_ptr<Stream> stream;
    Outgoing outbox;
    bool is_dirty = false;
  };
  using PeerPointer = std::shared_ptr<Peer>;

  struct Handlers {
    std::function<void(const PeerPointer&)> on_attach;
    std::function<void(const PeerPointer&, Incoming&)> on_message;
    std::function<void(const PeerPointer&)> on_detach;
  };

  StreamSet(TermContext& context, Handlers handlers)
      : context_(context), handlers_(std::move(handlers)) {
    writer_.PostPeriodically(net::kHeartbeatInterval, [this] { CloseFailedStreams(); });
  }

  // Must not be called during or after CloseAll.
  Task<void> Accept(Runtime& runtime, net::Connection connection) {
    const std::string name = connection.peer.name;
    return Stream::Accept(runtime, std::move(connection),
                          [&](const std::shared_ptr<Stream>& stream) {
                            auto peer = std::make_shared<Peer>();
                            peer->name = name;
                            peer->stream = stream;
                            {
                              const std::lock_guard lock(open_peers_mutex_);
                              open_peers_.insert(peer);
                            }
                            context_.GetLoop().Post([this, peer] {
                              peers_.insert(peer);
                              handlers_.on_attach(peer);
                            });
                            auto post_message = context_.BindToLoop([this, peer](Incoming message) {
                              if (peers_.contains(peer)) handlers_.on_message(peer, message);
                              handled_messages_.push_back(std::move(message));
                            });
                            return typename Stream::Handlers{
                                std::move(post_message),
                                context_.BindToLoop([this, peer](const absl::Status& /*status*/) {
                                  Detach(peer);
                                  const std::lock_guard lock(open_peers_mutex_);
                                  open_peers_.erase(peer);
                                })};
                          });
  }

  // Returns the message that the next Flush sends to `peer`.
  Outgoing& GetOutbox(const PeerPointer& peer) {
    if (!std::exchange(peer->is_dirty, true)) dirty_peers_.push_back(peer);
    return peer->outbox;
  }

  const std::unordered_set<PeerPointer>& GetPeers() const { return peers_; }

  // Closes the stream and ignores what still arrives on it.
  void Detach(const PeerPointer& peer) {
    peer->stream->Close();
    if (peers_.erase(peer) > 0) handlers_.on_detach(peer);
  }

  void Flush() {
    if (dirty_peers_.empty() && handled_messages_.size() < kMaxHandledMessageCount) return;
    std::vector<std::pair<PeerPointer, Outgoing>> writes;
    for (const PeerPointer& peer : std::exchange(dirty_peers_, {})) {
      writes.emplace_back(peer, std::exchange(peer->outbox, {}));
      peer->is_dirty = false;
    }
    writer_.Post([writes = std::move(writes), garbage = std::exchange(handled_messages_, {})] {
      for (const auto& write : writes) {
        write.first->stream->Send([&](Outgoing& message) { message.MergeFrom(write.second); });
      }
    });
  }

  void CloseAll() {
    for (const PeerPointer& peer : ListOpenPeers()) peer->stream->Close();
  }

 private:
  // A peer that is silent for longer is taken to have failed, unless many are silent at once. Then
  // the cause is more likely this node or its network, and detaching them would add to the load.
  static constexpr int kFailureIntervals = 5;
  static constexpr size_t kMaxIndependentFailureCount = 4;
  static constexpr size_t kMaxHandledMessageCount = 64;

  std::vector<PeerPointer> ListOpenPeers() {
    const std::lock_guard lock(open_peers_mutex_);
    return {open_peers_.begin(), open_peers_.end()};
  }

  // Runs on `writer_`, so that a long batch of the loop does not look like a failure.
  void CloseFailedStreams() {
    const std::vector<PeerPointer> peers = ListOpenPeers();
    size_t late_count = 0;
    for (const PeerPointer& peer : peers) {
      if (peer->stream->GetMissedHeartbeatCount() >= kFailureIntervals) ++late_count;
    }
    const int limit = late_count > kMaxIndependentFailureCount ? net::kMaxMissedHeartbeatCount
                                                               : kFailureIntervals;
    for (const PeerPointer& peer : peers) {
      if (peer->stream->GetMissedHeartbeatCount() <= limit) continue;
      LogEvent(LogLevel::kWarning, "peer_silent",
               {{"peer", peer->name}, {"late_peer_count", late_count}});
      peer->stream->Close();
    }
  }

  TermContext& context_;
  const Handlers handlers_;
  std::unordered_set<PeerPointer> peers_;
  std::vector<PeerPointer> dirty_peers_;
  // `writer_` destroys these, to save the loop's time.
  std::vector<Incoming> handled_messages_;

  // Includes streams whose attachment the loop has not processed yet.
  std::mutex open_peers_mutex_;
  std::unordered_set<PeerPointer> open_peers_;

  EventLoop writer_;
};

}  // namespace keylease::coordinator
