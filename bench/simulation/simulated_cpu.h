// The cores of a simulated worker.
#pragma once

#include <array>
#include <cstdint>
#include <map>

#include "bench/simulation/event_queue.h"

namespace keylease::scheduler {

// Runs work items to completion, lowest rank first. While both kinds of work wait, they share the
// time as their threads would under the operating system.
class SimulatedCpu {
 public:
  enum Kind { kCompute, kTransfer };

  SimulatedCpu(EventQueue& events, uint32_t core_count)
      : events_(events), idle_core_count_(core_count) {}

  void AddWork(Kind kind, uint64_t rank, double duration_s, EventQueue::Callback on_done);
  // A paused processor neither starts nor finishes work.
  void SetPaused(bool is_paused);

  double GetBusySeconds(Kind kind) const { return busy_s_[kind]; }

 private:
  struct Item {
    double duration_s = 0;
    EventQueue::Callback on_done;
  };

  void StartWork();

  EventQueue& events_;
  uint32_t idle_core_count_;
  bool is_paused_ = false;
  bool is_in_callback_ = false;
  std::array<std::multimap<uint64_t, Item>, 2> queues_;
  std::array<double, 2> busy_s_ = {};
  // Compute time minus the time per transfer thread, since both kinds have been waiting.
  double compute_lead_s_ = 0;
};

}  // namespace keylease::scheduler
