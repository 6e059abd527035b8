#include "client/connection/gateway_probe.h"

#include <algorithm>
#include <utility>

#include "net/grpc/rpc.h"

namespace keylease::client {
namespace {

constexpr std::chrono::seconds kProbeInterval{1};
// Enough for a TLS handshake through a queue of two seconds.
constexpr std::chrono::seconds kProbeTimeout{10};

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
    } else if (ping.GetStub() == responsive_stub_) {
      // gRPC would repeat its connection attempts.
      responsive_stub_ = nullptr;
      is_responsive_stub_idle_ = false;
    }
    return true;
  });
  const auto has_unread_bytes = [](const Ping& ping) {
    return GetStubState(ping.GetStub()).sockets->HasUnreadBytes();
  };
  if (std::ranges::any_of(pings_, has_unread_bytes)) {
    unresponsive_since_ = now;
    return;
  }
  // Each further outstanding ping delays the next by another interval.
  if (now - last_start_time_ < std::max<int64_t>(1, pings_.size()) * kProbeInterval) return;
  const bool reuses_stub = is_responsive_stub_idle_ && responsive_start_time_ > discard_time_;
  GatewayStub stub = reuses_stub ? responsive_stub_ : nullptr;
  const ConnectionAdmission admission = AdmitConnection(route_key_, stub, create_stub_);
  if (admission == ConnectionAdmission::kBusy) return;
  if (!unresponsive_since_) unresponsive_since_ = now;
  if (admission == ConnectionAdmission::kFailing) return;
  is_responsive_stub_idle_ = false;
  last_start_time_ = now;
  pings_.emplace_back(std::move(stub), kProbeTimeout);
}

GatewayStub GatewayProbe::TakeResponsiveStub(Clock::time_point now) {
  if (responsive_start_time_ <= discard_time_) return nullptr;
  DiscardConnections(now);
  return std::move(responsive_stub_);
}

}  // namespace keylease::client
