// Loads a generation's keys on the workers before the generation goes live.
#pragma once

#include <chrono>
#include <functional>
#include <list>
#include <memory>

#include "coordinator/job_manager.h"
#include "coordinator/prefetch_deadlines.h"

namespace keylease::coordinator {

// Its state is soft: a commit that a lost term was delaying is repeated by the client.
class GenerationPrefetcher {
 public:
  using Clock = EventLoop::Clock;
  using Callback = std::function<void(const absl::Status&)>;

  explicit GenerationPrefetcher(const JobManager::Dependencies& dependencies);

  // Runs `done` on the loop, with OK once the keys that replace those in use are resident, or
  // scheduler::kGenerationPrefetchTimeout after the first call for this generation. If
  // `reply_deadline` comes first, it gets UNAVAILABLE. The transfers continue in every case.
  void PrefetchKeys(const v1::GenerationRecord& generation, Clock::time_point reply_deadline,
                    Callback done);

 private:
  struct Prefetch {
    v1::GenerationIdentity identity;
    Clock::time_point deadline;
    Clock::time_point reply_deadline;
    Callback done;
    bool is_reading_manifest = true;
  };

  void FinishPrefetches();

  TermContext& context_;
  ObjectCaches& caches_;
  scheduler::Scheduler& scheduler_;
  std::list<std::shared_ptr<Prefetch>> prefetches_;
  PrefetchDeadlines deadlines_;
};

}  // namespace keylease::coordinator
