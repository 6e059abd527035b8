// The path of a submission to the scheduler: the real windows of the clients and the gateways.
#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "bench/simulation/event_queue.h"
#include "tenancy/submission_windows.h"

namespace keylease::scheduler {

// Each tenant has one client, which spreads its calls over all gateways and never gives up.
class SimulatedClients {
 public:
  // Opens the job with that index, or returns the refusal.
  using Submitter = std::function<absl::Status(size_t)>;

  SimulatedClients(EventQueue& events, size_t gateway_count, Submitter submit);

  void SubmitJob(size_t job_index, SubmissionFlow flow);
  void FinishJob(size_t job_index);
  // While there is no leader, the calls wait in the gateways.
  void SetHasLeader(bool has_leader);

  uint64_t GetRefusalCount() const { return refusal_count_; }

 private:
  using Windows = SubmissionWindows<size_t>;
  struct Job {
    SubmissionFlow flow;
    TimePoint arrival_time;
    // Set while it has a slot there.
    Windows* gateway = nullptr;
  };

  void EnterClientWindow(size_t job_index);
  void EnterGatewayWindow(size_t job_index);
  void CallLeader(size_t job_index, Windows& gateway);
  void ReleaseGatewaySlot(size_t job_index, const absl::Status& status);
  void RefuseCall(size_t job_index, const absl::Status& refusal);
  void ApplyClientDecisions(const Windows::Decisions& decisions);
  void ApplyGatewayDecisions(Windows& gateway, const Windows::Decisions& decisions);
  void PollWindows();

  EventQueue& events_;
  const Submitter submit_;
  Windows clients_;
  std::deque<Windows> gateways_;
  absl::flat_hash_map<size_t, Job> jobs_;
  bool has_leader_ = true;
  std::vector<std::pair<size_t, Windows*>> leaderless_calls_;
  size_t call_count_ = 0;
  uint64_t refusal_count_ = 0;
};

}  // namespace keylease::scheduler
