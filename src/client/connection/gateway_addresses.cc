#include "client/connection/gateway_addresses.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <thread>

#include "absl/synchronization/mutex.h"
#include "runtime/asio/socket.h"

namespace keylease::client {
namespace {

using Clock = std::chrono::steady_clock;

// Below the interval of GatewayConnections' checks, so that the next check notices it.
constexpr std::chrono::milliseconds kMaxPendingTime{80};
// No lookup is this slow unless a name server's timeout has passed.
constexpr std::chrono::milliseconds kMinTimeout{900};
constexpr std::chrono::seconds kRefreshInterval{30};

struct Entry {
  bool IsSlow(Clock::time_point now) const {
    return has_timed_out || now - start_time.value_or(now) > kMaxPendingTime;
  }

  std::vector<std::string> numeric_addresses;
  // Of the lookup in progress.
  std::optional<Clock::time_point> start_time;
  // These three are of the last lookup that has finished.
  std::optional<Clock::time_point> end_time;
  bool has_timed_out = false;
  bool has_failed = false;
};

}  // namespace

struct GatewayAddresses::State {
  const LookupFunction look_up;
  absl::Mutex mutex;
  std::map<std::string, Entry> entries ABSL_GUARDED_BY(mutex);
};

GatewayAddresses::GatewayAddresses(LookupFunction look_up)
    : state_(std::make_shared<State>(std::move(look_up))) {}

void GatewayAddresses::StartLookup(const std::string& address) {
  if (HasNumericHost(address)) return;
  const absl::MutexLock lock(&state_->mutex);
  std::optional<Clock::time_point>& start_time = state_->entries[address].start_time;
  if (start_time) return;
  start_time = Clock::now();
  // A lookup cannot be cancelled, and must not delay the closing of the client.
  std::thread([state = state_, address] {
    absl::StatusOr<std::vector<std::string>> result = state->look_up(address);
    const absl::MutexLock result_lock(&state->mutex);
    Entry& entry = state->entries[address];
    entry.end_time = Clock::now();
    entry.has_timed_out = *entry.end_time - *std::exchange(entry.start_time, {}) >= kMinTimeout;
    entry.has_failed = !result.ok();
    if (result.ok()) entry.numeric_addresses = *std::move(result);
  }).detach();
}

void GatewayAddresses::RefreshIfStale(const std::string& address) {
  {
    const absl::MutexLock lock(&state_->mutex);
    const Entry& entry = state_->entries[address];
    if (entry.end_time && !entry.has_timed_out &&
        Clock::now() - *entry.end_time < kRefreshInterval) {
      return;
    }
  }
  StartLookup(address);
}

std::optional<std::string> GatewayAddresses::FindFallbackTarget(const std::string& address) const {
  const absl::MutexLock lock(&state_->mutex);
  const auto entry = state_->entries.find(address);
  if (entry == state_->entries.end() || entry->second.numeric_addresses.empty())
    return std::nullopt;
  // All names have the same name servers.
  const bool is_slow = std::ranges::any_of(
      state_->entries,
      [now = Clock::now()](const auto& other) { return other.second.IsSlow(now); });
  if (!is_slow && !entry->second.has_failed) return std::nullopt;
  const std::vector<std::string>& addresses = entry->second.numeric_addresses;
  return fmt::format("{}:{}", addresses.front().starts_with('[') ? "ipv6" : "ipv4",
                     fmt::join(addresses, ","));
}

}  // namespace keylease::client
