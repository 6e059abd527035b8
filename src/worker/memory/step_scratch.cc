#include "worker/memory/step_scratch.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <utility>

namespace keylease::worker {

uint64_t GetMaxStepBytes(std::span<const StepDemand> demands, uint32_t thread_count,
                         uint32_t max_shared_chunk_count) {
  std::vector<std::pair<uintptr_t, uint64_t>> chunks;
  for (const StepDemand& demand : demands) {
    chunks.insert(chunks.end(), demand.chunk_count, {demand.plan_id, demand.bytes_per_chunk});
  }
  // In the worst case, the largest chunks of each plan share threads.
  std::ranges::sort(chunks, std::greater());
  std::vector<uint64_t> group_bytes;
  uint32_t group_chunk_count = 0;
  for (size_t index = 0; index < chunks.size(); ++index) {
    if (index == 0 || chunks[index].first != chunks[index - 1].first ||
        group_chunk_count == max_shared_chunk_count) {
      group_bytes.push_back(0);
      group_chunk_count = 0;
    }
    group_bytes.back() += chunks[index].second;
    ++group_chunk_count;
  }
  std::ranges::sort(group_bytes, std::greater());
  group_bytes.resize(std::min<size_t>(group_bytes.size(), thread_count));
  return std::accumulate(group_bytes.begin(), group_bytes.end(), uint64_t{0});
}

}  // namespace keylease::worker
