// Loads a generation's keys on the workers before the generation goes live.
#pragma once

#include <chrono>
#include <list>
#include <memory>

#include "coordinator/job_manager.h"

namespace keylease::coordinator {

// Its state is soft: a commit that a lost term was delaying is repeated by the client.
class GenerationPrefetcher {
 public:
  explicit GenerationPrefetcher(const JobManager::Dependencies& dependencies);

  // Runs `done` on the loop once the keys that replace those in use are resident, or at `deadline`.
  // The transfers continue after the deadline.
  void PrefetchKeys(const v1::GenerationRecord& generation, EventLoop::Clock::time_point deadline,
                    EventLoop::Task done);

 private:
  struct Prefetch {
    v1::GenerationIdentity identity;
    EventLoop::Clock::time_point deadline;
    EventLoop::Task done;
    bool is_reading_manifest = true;
  };

  void FinishPrefetches();

  TermContext& context_;
  ObjectCaches& caches_;
  placement::Scheduler& scheduler_;
  std::list<std::shared_ptr<Prefetch>> prefetches_;
};

}  // namespace keylease::coordinator
