#include "client/connection/gateway_probe.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "net/grpc/rpc.h"

namespace keylease::client {
namespace {

constexpr std::chrono::seconds kProbeInterval{1};
// Enough for a TLS handshake through a queue of two seconds.
constexpr std::chrono::seconds kProbeTimeout{10};
// A handshake costs milliseconds of CPU time. Without a limit for the whole process, the probes of
// many clients in a briefly slow process would keep it slow.
constexpr std::chrono::milliseconds kConnectionInterval{10};
constexpr int kMaxConnectionBurst = 200;

// Returns whether a probe of this process may open a connection now.
bool TakeConnectionPermit(Ping::Clock::time_point now) {
  static std::mutex mutex;
  static Ping::Clock::time_point next_permit_time = Ping::Clock::time_point::min();
  const std::lock_guard lock(mutex);
  if (now < next_permit_time) return false;
  next_permit_time = std::max(next_permit_time, now - kMaxConnectionBurst * kConnectionInterval) +
                     kConnectionInterval;
  return true;
}

}  // namespace

Ping::Ping(GatewayStub stub, std::optional<std::chrono::seconds> timeout) : stub_(std::move(stub)) {
  if (timeout) SetTimeout(context_, *timeout);
  stub_->async()->Ping(&context_, &request_, &response_, [this](const grpc::Status& status) {
    // A gateway's own errors have details, and no transport error is UNIMPLEMENTED.
    has_response_ = status.ok() || !status.error_details().empty() ||
                    status.error_code() == grpc::StatusCode::UNIMPLEMENTED;
    is_serving_ = has_response_ && status.error_code() != grpc::StatusCode::UNAVAILABLE;
    latency_ = Clock::now() - start_time_;
    finished_.Notify();
  });
}

Ping::~Ping() {
  Cancel();
  finished_.WaitForNotification();
}

void GatewayProbe::Update(Clock::time_point now) {
  // Pings of an earlier series tell nothing about the present.
  if (now - std::exchange(last_update_time_, now) > 2 * kProbeInterval) unresponsive_since_.reset();
  pings_.remove_if([&](const Ping& ping) {
    if (!ping.IsFinished()) return false;
    if (ping.HasResponse()) {
      latency_ = ping.GetLatency();
      is_serving_ = ping.IsServing();
      response_time_ = std::max(response_time_, ping.GetStartTime() + latency_);
      unresponsive_since_.reset();
      responsive_stub_ = ping.GetStub();
      responsive_start_time_ = ping.GetStartTime();
      is_responsive_stub_idle_ = true;
    }
    return true;
  });
  // Each further outstanding ping delays the next by another interval.
  if (now - last_start_time_ < std::max<int64_t>(1, pings_.size()) * kProbeInterval) return;
  const bool reuses_stub = is_responsive_stub_idle_ && responsive_start_time_ > discard_time_;
  if (!reuses_stub && !TakeConnectionPermit(now)) return;
  is_responsive_stub_idle_ = false;
  last_start_time_ = now;
  if (!unresponsive_since_) unresponsive_since_ = now;
  pings_.emplace_back(reuses_stub ? responsive_stub_ : create_stub_(), kProbeTimeout);
}

GatewayStub GatewayProbe::TakeResponsiveStub(Clock::time_point now) {
  if (responsive_start_time_ <= discard_time_) return nullptr;
  DiscardConnections(now);
  return std::move(responsive_stub_);
}

}  // namespace keylease::client
