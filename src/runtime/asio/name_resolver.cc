#include "runtime/asio/name_resolver.h"

#include <cstdlib>

#include "base/logging.h"
#include "runtime/combinators.h"

namespace keylease {
namespace {

// Exceeds a healthy name server's response time, and leaves most of the 0.8 s of a probe.
constexpr std::chrono::milliseconds kFreshAddressTimeout{100};
constexpr std::chrono::milliseconds kSlowLookupDuration{900};

}  // namespace

std::string GetResolverOptions() {
  const char* const options = std::getenv("RES_OPTIONS");
  // These are glibc's least timeout and its most attempts.
  return options != nullptr ? options : "timeout:1 attempts:5";
}

void ApplyResolverOptions() { setenv("RES_OPTIONS", GetResolverOptions().c_str(), 0); }

Task<absl::StatusOr<std::string>> NameResolver::ResolveAddress(std::string address) {
  StartLookup(address);
  Entry& entry = entries_.at(address);
  const Duration timeout = *entry.start_time + kFreshAddressTimeout - runtime_.GetTime();
  if (entry.numeric_address.ok() && timeout <= Duration()) co_return entry.numeric_address;
  Future<> finished(runtime_);
  entry.waiters.push_back(finished.GetPromise());
  if (entry.numeric_address.ok()) {
    co_await WhenAny(runtime_, IgnoreResult(AwaitFuture(std::move(finished))),
                     runtime_.Sleep(timeout));
  } else {
    co_await finished;
  }
  co_return entry.numeric_address;
}

void NameResolver::StartLookup(const std::string& address) {
  Entry& entry = entries_[address];
  if (entry.start_time) return;
  entry.start_time = runtime_.GetTime();
  pool_.Submit([this, address] {
    runtime_.Post([this, address, result = look_up_(address)] { FinishLookup(address, result); });
  });
}

void NameResolver::FinishLookup(const std::string& address, absl::StatusOr<std::string> result) {
  Entry& entry = entries_.at(address);
  const Duration duration = runtime_.GetTime() - *std::exchange(entry.start_time, std::nullopt);
  if (duration >= kSlowLookupDuration) {
    LogEvent(LogLevel::kWarning, "name_lookup_slow",
             {{"address", address}, {"seconds", ToSeconds(duration)}, {"error", result.status()}});
  }
  if (result.ok() || !entry.numeric_address.ok()) entry.numeric_address = std::move(result);
  for (const Promise<>& waiter : std::exchange(entry.waiters, {})) waiter.SetValue();
}

}  // namespace keylease
