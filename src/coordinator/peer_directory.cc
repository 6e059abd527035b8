#include "coordinator/peer_directory.h"

#include <algorithm>
#include <set>
#include <vector>

#include "coordinator/leader_choice.h"
#include "runtime/combinators.h"

namespace keylease::coordinator {
namespace {

using std::chrono::microseconds;
using std::chrono::seconds;

constexpr Duration kTickInterval = std::chrono::milliseconds(100);
constexpr int64_t kHeartbeatTickCount = kHeartbeatLifetime / kTickInterval;
// A shard's standby that can lead has by then replaced a leader that lacks the scheduler.
constexpr int64_t kLeadershipTickCount = seconds(8) / kTickInterval;
// An absent peer keeps its measurements for this long.
constexpr int64_t kRetentionTickCount = seconds(10) / kTickInterval;

constexpr size_t kSelectedPeerCount = 3;
constexpr size_t kEchoCount = 3;
constexpr Duration kEchoInterval = seconds(4);
// The selected peers of both roles then send one echo request per kEchoInterval.
constexpr Duration kSparseEchoInterval = 2 * kSelectedPeerCount * kEchoInterval;

// The upper one of an even count.
uint64_t FindMedian(std::vector<uint64_t> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

}  // namespace

PeerDirectory::PeerDirectory(Runtime& runtime) : runtime_(runtime) {
  task_.Spawn(RunPeriodically(runtime, kTickInterval, [this] {
    if (++tick_ % kHeartbeatTickCount != 0) return;
    std::erase_if(peers_, [this](const auto& entry) {
      return entry.second.expiry_tick + kRetentionTickCount < tick_;
    });
    worker_count_ = std::ranges::count_if(
        peers_, [](const auto& entry) { return std::get<Role>(entry.first) == Role::kWorker; });
  }));
}

PeerDirectory::Peer& PeerDirectory::FindOrAddPeer(const Identity& identity) {
  return peers_[{identity.role, std::hash<std::string>()(identity.name), identity.name}];
}

bool PeerDirectory::RecordHeartbeat(const Identity& identity, v1::Heartbeat heartbeat,
                                    OwnState own_state) {
  Peer& peer = FindOrAddPeer(identity);
  const TimePoint now = runtime_.GetTime();
  peer.expiry_tick = tick_ + kHeartbeatTickCount - 1;
  if (heartbeat.is_leader()) peer.leadership_expiry_tick = tick_ + kLeadershipTickCount;
  if (heartbeat.has_echo()) {
    if (peer.echoes.size() == kEchoCount) peer.echoes.pop_front();
    v1::Heartbeat::Echo& echo = peer.echoes.emplace_back(heartbeat.echo());
    if (own_state.is_overloaded) echo.clear_network_delay_us();
    // The heartbeats wait behind such an echo request, and a standby has no streams instead.
    if (!own_state.is_leader && microseconds(echo.round_trip_time_us()) >= kHeartbeatLifetime) {
      peer.next_echo_time = now + kSparseEchoInterval;
    }
  }
  peer.heartbeat = std::move(heartbeat);
  if (identity.role == Role::kCoordinator || now < peer.next_echo_time ||
      (own_state.is_congested && now < next_congested_echo_time_)) {
    return false;
  }
  if (std::ranges::count(SelectPeers(identity.role), &peer) == 0) {
    peer.echoes.clear();
    return false;
  }
  peer.next_echo_time = now + (own_state.is_congested ? kSparseEchoInterval : kEchoInterval);
  next_congested_echo_time_ = now + kEchoInterval;
  return true;
}

void PeerDirectory::RecordStream(const Identity& identity) {
  Tick& expiry_tick = FindOrAddPeer(identity).expiry_tick;
  expiry_tick = std::max(expiry_tick, tick_);
}

std::vector<const PeerDirectory::Peer*> PeerDirectory::SelectPeers(Role role) const {
  std::vector<const Peer*> peers;
  for (auto entry = peers_.lower_bound({role, 0, ""});
       entry != peers_.end() && std::get<Role>(entry->first) == role &&
       peers.size() < kSelectedPeerCount;
       ++entry) {
    peers.push_back(&entry->second);
  }
  return peers;
}

v1::Reachability::Link PeerDirectory::SummarizeLink(Role role) const {
  using Echo = v1::Heartbeat::Echo;
  const std::vector<const Peer*> peers = SelectPeers(role);
  // A peer without enough measurements counts as fast in the minimums and as slow in the maximum.
  std::vector<uint64_t> min_delays_us(peers.size());
  std::vector<uint64_t> min_round_trips_us(peers.size());
  std::vector<uint64_t> max_round_trips_us(peers.size(), UINT64_MAX);
  size_t measured_count = 0;
  for (const Peer* peer : peers) {
    if (peer->echoes.size() < kEchoCount) continue;
    const auto [fastest, slowest] =
        std::ranges::minmax(peer->echoes, {}, &Echo::round_trip_time_us);
    min_delays_us[measured_count] =
        std::ranges::min(peer->echoes, {}, &Echo::network_delay_us).network_delay_us();
    min_round_trips_us[measured_count] = fastest.round_trip_time_us();
    max_round_trips_us[measured_count++] = slowest.round_trip_time_us();
  }
  v1::Reachability::Link link;
  if (2 * measured_count <= peers.size()) return link;
  link.set_sample_count(measured_count * kEchoCount);
  // Each value holds for most of the peers.
  std::ranges::sort(min_delays_us);
  link.set_min_delay_us(min_delays_us[(peers.size() - 1) / 2]);
  link.set_min_round_trip_us(FindMedian(std::move(min_round_trips_us)));
  link.set_max_round_trip_us(FindMedian(std::move(max_round_trips_us)));
  return link;
}

// A shard counts if one of its coordinators is present, and its leader was so recently.
uint32_t PeerDirectory::CountShards() const {
  std::set<std::string_view> present_shards;
  std::set<std::string_view> led_shards;
  for (const auto& [key, peer] : peers_) {
    if (std::get<Role>(key) != Role::kCoordinator) continue;
    if (tick_ <= peer.expiry_tick) present_shards.insert(peer.heartbeat.shard());
    if (tick_ <= peer.leadership_expiry_tick) led_shards.insert(peer.heartbeat.shard());
  }
  return std::ranges::count_if(led_shards,
                               [&](auto shard) { return present_shards.contains(shard); });
}

void PeerDirectory::FillReachability(v1::Reachability& reachability) const {
  const std::set<std::string_view> draining_workers(reachability.draining_workers().begin(),
                                                    reachability.draining_workers().end());
  // Whether it is usable, and its bytes.
  std::pair<bool, uint64_t> largest_worker;
  for (const auto& [key, peer] : peers_) {
    const auto& [role, hash, name] = key;
    const bool is_worker = role == Role::kWorker;
    if (tick_ > peer.expiry_tick || role == Role::kCoordinator ||
        (is_worker && draining_workers.contains(name))) {
      continue;
    }
    const bool is_usable = !peer.heartbeat.lacks_stores();
    auto& counts = *(is_worker ? reachability.mutable_workers() : reachability.mutable_gateways());
    counts.set_count(counts.count() + 1);
    counts.set_usable_count(counts.usable_count() + (is_usable ? 1 : 0));
    if (is_worker) {
      largest_worker = std::max(largest_worker, {is_usable, peer.heartbeat.budget_bytes()});
    }
  }
  reachability.set_largest_worker_bytes(largest_worker.second);
  reachability.set_shard_count(CountShards());
  *reachability.mutable_gateway_link() = SummarizeLink(Role::kGateway);
  *reachability.mutable_worker_link() = SummarizeLink(Role::kWorker);
}

}  // namespace keylease::coordinator
