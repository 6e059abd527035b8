// The links of the gateways, the workers or the shards that are attached to the leader.
#pragma once

#include <algorithm>
#include <functional>
#include <list>
#include <utility>
#include <vector>

#include "base/logging.h"
#include "net/frames/message_stream.h"

namespace keylease::coordinator {

// Closes the links that miss heartbeats. Declare it after what its handlers use: the destructor
// closes every link, and calls no handler. Not thread-safe.
template <typename Incoming, typename Outgoing>
class PeerSet {
 public:
  struct Peer {
    Peer(Runtime& runtime, net::Connection connection) : stream(runtime, std::move(connection)) {}
    // From the peer's certificate.
    const std::string& GetName() const { return stream.GetPeer().name; }

    net::MessageStream<Incoming, Outgoing> stream;
    // Cancelled when the link ends.
    TaskGroup tasks;
    // See Handlers::on_silence_change.
    bool is_silent = false;
  };

  struct Handlers {
    // Must send the first message, which tells the peer that this coordinator leads.
    std::function<void(Peer&)> on_attach;
    std::function<void(Peer&, Incoming&)> on_message;
    std::function<void(Peer&)> on_detach;
    // Optional. Called when Peer::is_silent has changed. A peer is silent while it stays attached
    // only because many are late at once, and enough others show that this node hears its peers.
    std::function<void(Peer&)> on_silence_change;
  };

  PeerSet(Runtime& runtime, Handlers handlers) : runtime_(runtime), handlers_(std::move(handlers)) {
    tasks_.Spawn(RunPeriodically(runtime, net::kHeartbeatInterval, [this] { CheckHeartbeats(); }));
  }

  void Attach(net::Connection connection) { tasks_.Spawn(ServePeer(std::move(connection))); }

  std::list<Peer>& GetPeers() { return peers_; }
  // Omits the peers that have begun to look for another leader.
  void AppendResponsivePeers(std::vector<Identity>& identities) const {
    for (const Peer& peer : peers_) {
      if (IsResponsive(peer)) identities.push_back(peer.stream.GetPeer());
    }
  }
  // Whether another process with the name of the peer of `connection` is responsive.
  bool HasOtherInstance(const net::Connection& connection) const {
    return std::ranges::any_of(peers_, [&](const Peer& peer) {
      return IsResponsive(peer) && peer.GetName() == connection.peer.name &&
             peer.stream.GetPeerInstanceId() != connection.peer_instance_id;
    });
  }

 private:
  // In missed heartbeats. A late peer is taken to have failed, unless many are late at once. Then
  // the cause is more likely this node or its network, and detaching them would add to the load.
  static constexpr int kSuspectCount = 3;
  static constexpr int kFailureCount = 5;
  static constexpr size_t kMaxIndependentFailureCount = 4;
  // No peer counts as silent unless one in this many is responsive.
  static constexpr size_t kMaxPeersPerResponsivePeer = 3;

  static bool IsResponsive(const Peer& peer) {
    return peer.stream.GetMissedHeartbeatCount() < kSuspectCount;
  }

  Task<void> ServePeer(net::Connection connection) {
    const auto peer = peers_.emplace(peers_.end(), runtime_, std::move(connection));
    const absl::Cleanup erase_peer = [&] { peers_.erase(peer); };
    handlers_.on_attach(*peer);
    const absl::Status reason =
        co_await peer->stream.Run([&](Incoming& message) { handlers_.on_message(*peer, message); });
    LogEvent(LogLevel::kDebug, "peer_link_closed", {{"peer", peer->GetName()}, {"error", reason}});
    handlers_.on_detach(*peer);
  }

  size_t CountLatePeers(int missed_count) const {
    return std::ranges::count_if(peers_, [&](const Peer& peer) {
      return peer.stream.GetMissedHeartbeatCount() >= missed_count;
    });
  }

  void CheckHeartbeats() {
    // The peers' intervals are not aligned, so those of one failure differ by one.
    if (CountLatePeers(kFailureCount - 1) <= kMaxIndependentFailureCount) CloseFailedLinks();
    if (handlers_.on_silence_change) UpdateSilence();
  }

  void UpdateSilence() {
    const size_t responsive_count = peers_.size() - CountLatePeers(kSuspectCount);
    const bool hears_peers = responsive_count * kMaxPeersPerResponsivePeer >= peers_.size();
    for (Peer& peer : peers_) {
      const bool is_silent = hears_peers && peer.stream.GetMissedHeartbeatCount() >= kFailureCount;
      if (std::exchange(peer.is_silent, is_silent) != is_silent) handlers_.on_silence_change(peer);
    }
  }

  void CloseFailedLinks() {
    for (Peer& peer : peers_) {
      if (peer.stream.GetMissedHeartbeatCount() < kFailureCount) continue;
      LogEvent(LogLevel::kWarning, "peer_unresponsive", {{"peer", peer.GetName()}});
      peer.stream.Close(MakeError(ErrorCode::kUnavailable, "the peer has missed its heartbeats"));
    }
  }

  Runtime& runtime_;
  const Handlers handlers_;
  std::list<Peer> peers_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
