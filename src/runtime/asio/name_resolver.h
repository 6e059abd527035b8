// Resolves host names so that a failed name server delays few connections and fails none.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "runtime/asio/thread_pool.h"
#include "runtime/runtime.h"

namespace keylease {

// The value of RES_OPTIONS for Keylease's programs: that of the environment, if it has one. By
// default glibc waits 5 s for a name server before it asks the next, which exceeds most timeouts.
std::string GetResolverOptions();
// Applies them to every lookup of the process, gRPC's included. Call it before the first thread.
void ApplyResolverOptions();

// Every call looks its name up again, because a replacement machine keeps the host name. If that
// fails or is slow, the call gets the last address instead. The certificate shows whether that
// still reaches the right node. Call the methods on the loop, unless they say otherwise.
class NameResolver {
 public:
  // Turns "host:port" into a numeric address. It may block.
  using LookupFunction = std::function<absl::StatusOr<std::string>(const std::string& address)>;

  NameResolver(Runtime& runtime, LookupFunction look_up)
      : runtime_(runtime), look_up_(std::move(look_up)) {}

  // A lookup outlasts a cancellation, and serves later calls.
  Task<absl::StatusOr<std::string>> ResolveAddress(std::string address);
  void StartLookup(const std::string& address);
  // Waits for the lookups in progress. Call it off the loop, which must then run the callbacks
  // that are posted before the resolver is destroyed.
  void Stop() { pool_.Stop(); }

 private:
  // A lookup blocks its thread while it waits for a name server.
  static constexpr size_t kMaxThreadCount = 64;

  struct Entry {
    // An error only until a lookup has succeeded.
    absl::StatusOr<std::string> numeric_address;
    // Of the lookup in progress.
    std::optional<TimePoint> start_time;
    std::vector<Promise<>> waiters;
  };

  void FinishLookup(const std::string& address, absl::StatusOr<std::string> result);

  Runtime& runtime_;
  const LookupFunction look_up_;
  std::map<std::string, Entry> entries_;
  BoundedThreadPool pool_{"resolver", kMaxThreadCount};
};

}  // namespace keylease
