#include "bench/simulation/simulated_clients.h"

#include "base/status.h"
#include "client/connection/gateway_pool.h"
#include "gateway/limits/submission_limiter.h"

namespace keylease::scheduler {
namespace {

using gateway::SubmissionLimiter;

// From a client to a gateway, or back.
constexpr double kLinkDelaySeconds = 1e-3;
// A gateway then stores the input of an unfinished job, which frees its slot.
constexpr double kMaxHoldSeconds = 3;

}  // namespace

SimulatedClients::SimulatedClients(EventQueue& events, size_t gateway_count, Submitter submit)
    : events_(events),
      submit_(std::move(submit)),
      clients_(client::GatewayPool::kMaxWindowGrowthInterval) {
  while (gateways_.size() < gateway_count) {
    gateways_.emplace_back(SubmissionLimiter::kMaxGrowthInterval);
  }
  PollWindows();
}

void SimulatedClients::SubmitJob(size_t job_index, SubmissionFlow flow) {
  jobs_[job_index] = {std::move(flow), events_.GetTime()};
  EnterClientWindow(job_index);
}

void SimulatedClients::FinishJob(size_t job_index) {
  ReleaseGatewaySlot(job_index, absl::OkStatus());
  ApplyClientDecisions(clients_.EndCall(jobs_.extract(job_index).mapped().flow, absl::OkStatus(),
                                        events_.GetTime()));
}

void SimulatedClients::SetHasLeader(bool has_leader) {
  has_leader_ = has_leader;
  for (const auto& [job_index, gateway] : std::exchange(leaderless_calls_, {})) {
    CallLeader(job_index, *gateway);
  }
}

void SimulatedClients::EnterClientWindow(size_t job_index) {
  const Job& job = jobs_.at(job_index);
  if (clients_.TryBeginCall(job.flow, events_.GetTime())) return EnterGatewayWindow(job_index);
  clients_
      .AddWaiter(job.flow, job_index, events_.GetTime(), job.arrival_time + std::chrono::hours(24))
      .IgnoreError();
}

void SimulatedClients::EnterGatewayWindow(size_t job_index) {
  events_.AddAfter(kLinkDelaySeconds, [this, job_index] {
    Windows& gateway = gateways_[call_count_++ % gateways_.size()];
    const SubmissionFlow& flow = jobs_.at(job_index).flow;
    const TimePoint now = events_.GetTime();
    if (gateway.TryBeginCall(flow, now)) return CallLeader(job_index, gateway);
    const absl::Status status =
        gateway.AddWaiter(flow, job_index, now, now + SubmissionLimiter::kMaxWaitDuration,
                          SubmissionLimiter::kMaxWaiterCount);
    if (!status.ok()) RefuseCall(job_index, status);
  });
}

void SimulatedClients::CallLeader(size_t job_index, Windows& gateway) {
  if (!has_leader_) return leaderless_calls_.push_back({job_index, &gateway});
  jobs_.at(job_index).gateway = &gateway;
  const absl::Status status = submit_(job_index);
  if (status.ok()) {
    return events_.AddAfter(kMaxHoldSeconds,
                            [this, job_index] { ReleaseGatewaySlot(job_index, absl::OkStatus()); });
  }
  ReleaseGatewaySlot(job_index, status);
  RefuseCall(job_index, status);
}

void SimulatedClients::ReleaseGatewaySlot(size_t job_index, const absl::Status& status) {
  const auto job = jobs_.find(job_index);
  if (job == jobs_.end() || job->second.gateway == nullptr) return;
  Windows& gateway = *std::exchange(job->second.gateway, nullptr);
  ApplyGatewayDecisions(gateway, gateway.EndCall(job->second.flow, status, events_.GetTime()));
}

void SimulatedClients::RefuseCall(size_t job_index, const absl::Status& refusal) {
  events_.AddAfter(kLinkDelaySeconds, [this, job_index, refusal] {
    if (!HasErrorCode(refusal, ErrorCode::kOverloaded)) return FinishJob(job_index);
    ++refusal_count_;
    ApplyClientDecisions(clients_.EndCall(jobs_.at(job_index).flow, refusal, events_.GetTime()));
    EnterClientWindow(job_index);
  });
}

void SimulatedClients::ApplyClientDecisions(const Windows::Decisions& decisions) {
  for (const auto& [job_index, status] : decisions) EnterGatewayWindow(job_index);
}

void SimulatedClients::ApplyGatewayDecisions(Windows& gateway,
                                             const Windows::Decisions& decisions) {
  for (const auto& [job_index, status] : decisions) {
    if (status.ok()) {
      events_.AddAfter(0, [this, job_index, &gateway] { CallLeader(job_index, gateway); });
    } else {
      RefuseCall(job_index, status);
    }
  }
}

void SimulatedClients::PollWindows() {
  ApplyClientDecisions(clients_.Poll(events_.GetTime()));
  for (Windows& gateway : gateways_) {
    ApplyGatewayDecisions(gateway, gateway.Poll(events_.GetTime()));
  }
  events_.AddAt(events_.GetTime() + Windows::kPollInterval, [this] { PollWindows(); });
}

}  // namespace keylease::scheduler
