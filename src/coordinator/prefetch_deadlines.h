// How long the commit of each uploaded generation may wait for its prefetch.
#pragma once

#include <chrono>
#include <map>
#include <string>
#include <utility>

#include "scheduler/scheduler.h"

namespace keylease::coordinator {

// A client repeats its commit until the prefetch ends, so a deadline has to outlast each request.
// Concurrent uploads of one tenant have separate deadlines.
class PrefetchDeadlines {
 public:
  // A deadline is forgotten this long after it has passed.
  static constexpr std::chrono::minutes kRetention{10};

  // Returns scheduler::kGenerationPrefetchTimeout after the first call for `identity`.
  scheduler::TimePoint GetOrCreateDeadline(const v1::GenerationIdentity& identity,
                                           scheduler::TimePoint now) {
    std::erase_if(deadlines_, [now](const auto& entry) { return entry.second + kRetention < now; });
    return deadlines_
        .try_emplace({identity.tenant(), identity.secret_key_id()},
                     now + scheduler::kGenerationPrefetchTimeout)
        .first->second;
  }

 private:
  // By tenant and secret key identifier.
  std::map<std::pair<std::string, std::string>, scheduler::TimePoint> deadlines_;
};

}  // namespace keylease::coordinator
