#include "bench/simulation/simulated_cpu.h"

namespace keylease::scheduler {
namespace {

// The threads that receive keys and are runnable at once, against one that computes.
constexpr double kTransferThreadCount = 3;

}  // namespace

void SimulatedCpu::AddWork(Kind kind, uint64_t rank, double duration_s,
                           EventQueue::Callback on_done) {
  queues_[kind].emplace(rank, Item{duration_s, std::move(on_done)});
  if (!is_in_callback_) StartWork();
}

void SimulatedCpu::SetPaused(bool is_paused) {
  is_paused_ = is_paused;
  StartWork();
}

void SimulatedCpu::StartWork() {
  while (!is_paused_ && idle_core_count_ > 0) {
    const bool has_compute = !queues_[kCompute].empty();
    const bool has_transfer = !queues_[kTransfer].empty();
    if (!has_compute && !has_transfer) return;
    const Kind kind = has_compute && (!has_transfer || compute_lead_s_ <= 0) ? kCompute : kTransfer;
    Item item = std::move(queues_[kind].extract(queues_[kind].begin()).mapped());
    const double lead_s =
        kind == kCompute ? item.duration_s : -item.duration_s / kTransferThreadCount;
    compute_lead_s_ = has_compute && has_transfer ? compute_lead_s_ + lead_s : 0;
    busy_s_[kind] += item.duration_s;
    --idle_core_count_;
    events_.AddAfter(item.duration_s, [this, kind, on_done = std::move(item.on_done)]() mutable {
      ++idle_core_count_;
      if (is_paused_) return AddWork(kind, 0, 0, std::move(on_done));
      is_in_callback_ = true;
      on_done();
      is_in_callback_ = false;
      StartWork();
    });
  }
}

}  // namespace keylease::scheduler
