// Keeps requests that an overloaded coordinator would only refuse away from it.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <tuple>

#include "keylease/v1/coordinator.pb.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace keylease::gateway {

// Once such a coordinator has refused a request, only a window of similar ones may be pending, and
// the others get the same refusal. A refusal halves the window, and stays in it for its lifetime.
// Any other response widens it by one. Until the first refusal, the requests above a fixed count
// wait here, so that the refusal applies to them too. Not thread-safe.
class AdmissionThrottle {
 public:
  // The tenant, the plan's digest and the bit width of the record count.
  using Key = std::tuple<std::string, std::string, int>;
  // The request is pending until this is destroyed.
  using Permit = std::shared_ptr<const void>;

  static Key GetKey(const v1::TenantRequest& request);

  Task<absl::StatusOr<Permit>> WaitForPermit(Runtime& runtime, Key key);
  void RecordResponse(const Key& key, const v1::TenantResponse& response, TimePoint now);

 private:
  struct Window {
    size_t size = 0;
    absl::Status refusal;
    // In ascending order.
    std::deque<TimePoint> refusal_expiry_times;
    TimePoint expiry_time;
    // Each pending request holds a copy.
    Permit permit = std::make_shared<bool>();
  };

  // Returns null if `key` has no window.
  absl::StatusOr<Permit> AcquirePermit(const Key& key, TimePoint now);

  std::map<Key, Window> windows_;
  // For the requests without a window. Each that waits or is pending holds a copy.
  std::map<Key, std::shared_ptr<Semaphore>> semaphores_;
  TimePoint next_sweep_time_ = TimePoint::min();
};

}  // namespace keylease::gateway
