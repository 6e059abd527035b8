#include "client/connection/gateway_stub.h"

#include <grpcpp/channel.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <vector>

#include "net/grpc/rpc.h"

namespace keylease::client {
namespace {

using Clock = std::chrono::steady_clock;

// An attempt is late after this time, and a failed one counts for this long.
constexpr std::chrono::seconds kAttemptPeriod{1};

// The connection attempts on one route.
class AttemptSet {
 public:
  bool Contains(const grpc::Channel* channel) const {
    return std::ranges::find(attempts_, channel, &Attempt::channel) != attempts_.end();
  }
  bool IsFull() const { return attempts_.size() >= kMaxConnectionAttemptCount; }
  bool IsFailing(Clock::time_point now) const {
    return now > success_time_ + kAttemptPeriod &&
           std::ranges::any_of(attempts_, [now](const Attempt& attempt) {
             return attempt.has_failed || now > attempt.start_time + kAttemptPeriod;
           });
  }

  void AddAttempt(grpc::Channel* channel, Clock::time_point now) {
    attempts_.push_back({channel, now});
  }

  void RemoveEndedAttempts(Clock::time_point now) {
    std::erase_if(attempts_, [&](Attempt& attempt) {
      const grpc_connectivity_state state =
          attempt.channel != nullptr ? attempt.channel->GetState(false) : GRPC_CHANNEL_SHUTDOWN;
      if (state == GRPC_CHANNEL_READY) success_time_ = now;
      attempt.has_failed |= state == GRPC_CHANNEL_TRANSIENT_FAILURE;
      return state == GRPC_CHANNEL_READY ||
             now - attempt.start_time >
                 (state == GRPC_CHANNEL_CONNECTING ? kConnectionAttemptTimeout : kAttemptPeriod);
    });
  }

  void ForgetChannel(const grpc::Channel* channel, Clock::time_point now) {
    RemoveEndedAttempts(now);
    const auto attempt = std::ranges::find(attempts_, channel, &Attempt::channel);
    if (attempt != attempts_.end()) attempt->channel = nullptr;
  }

 private:
  struct Attempt {
    // Null once its stub is destroyed.
    grpc::Channel* channel;
    Clock::time_point start_time;
    bool has_failed = false;
  };

  std::vector<Attempt> attempts_;
  Clock::time_point success_time_;
};

struct ProcessAttempts {
  std::mutex mutex;
  std::map<std::string, AttemptSet> by_route;
};

ProcessAttempts& GetProcessAttempts() {
  static auto& attempts = *new ProcessAttempts;
  return attempts;
}

struct StubDeleter {
  void operator()(v1::Gateway::Stub* stub) {
    {
      ProcessAttempts& attempts = GetProcessAttempts();
      const std::lock_guard lock(attempts.mutex);
      attempts.by_route[state.route_key].ForgetChannel(state.channel.get(), Clock::now());
    }
    delete stub;
    state.channel = nullptr;
  }

  StubState state;
};

}  // namespace

GatewayStub CreateGatewayStub(StubState state) {
  v1::Gateway::Stub* const stub = v1::Gateway::NewStub(state.channel).release();
  return {stub, StubDeleter{std::move(state)}};
}

const StubState& GetStubState(const GatewayStub& stub) {
  return std::get_deleter<StubDeleter>(stub)->state;
}

ConnectionAdmission AdmitConnection(const std::string& route_key, GatewayStub& stub,
                                    const StubFactory& create_stub) {
  if (stub && GetStubState(stub).channel->GetState(false) == GRPC_CHANNEL_READY) {
    return ConnectionAdmission::kGranted;
  }
  ProcessAttempts& process_attempts = GetProcessAttempts();
  const std::lock_guard lock(process_attempts.mutex);
  AttemptSet& attempts = process_attempts.by_route[route_key];
  const Clock::time_point now = Clock::now();
  attempts.RemoveEndedAttempts(now);
  if (stub && attempts.Contains(GetStubState(stub).channel.get())) {
    return ConnectionAdmission::kGranted;
  }
  if (attempts.IsFull()) {
    return attempts.IsFailing(now) ? ConnectionAdmission::kFailing : ConnectionAdmission::kBusy;
  }
  if (!stub) stub = create_stub();
  attempts.AddAttempt(GetStubState(stub).channel.get(), now);
  return ConnectionAdmission::kGranted;
}

}  // namespace keylease::client
