#include "worker/tasks/task_batch.h"

#include <algorithm>

#include "runtime/combinators.h"
#include "tenancy/generation_identity.h"

namespace keylease::worker {
namespace {

// After an input has arrived, the next may take as long as all so far, and at least this long.
constexpr Duration kMinInputTimeout = std::chrono::milliseconds(200);

}  // namespace

bool TaskBatch::Accepts(const v1::Task& request) const {
  if (!request.has_batch() || request.header().merge_key().empty() || !request.has_input() ||
      request.result_name().empty() || !request.intermediates().empty()) {
    return false;
  }
  if (requests.empty()) return true;
  const v1::Task& first = *requests.front();
  return request.batch().task_id() == first.batch().task_id() &&
         request.header().merge_key() == first.header().merge_key() &&
         request.header().plan_digest() == first.header().plan_digest() &&
         request.plan().digest() == first.plan().digest() &&
         request.manifest().digest() == first.manifest().digest() &&
         IsSameGeneration(request.header().identity(), first.header().identity());
}

std::optional<plan::MergeLayout> TaskBatch::SelectLayout(const plan::MergeRules& rules) const {
  const uint32_t index = requests.front()->batch().merged_plan_index();
  if (index >= rules.GetMergedPlanCount()) return std::nullopt;
  plan::MergeGroup group(rules, {.merged_plan_mask = uint64_t{1} << index});
  for (const Request& request : requests) {
    if (!group.TryAdd(request->header())) break;
  }
  return group.SelectLayout();
}

Task<std::vector<VerifiedPart>> TaskBatch::FetchInputs(InputFetcher fetch_input) {
  std::vector<VerifiedPart> inputs(requests.size());
  size_t open_count = requests.size();
  const TimePoint start_time = runtime.GetTime();
  std::optional<TimePoint> deadline;
  Condition changed(runtime);
  TaskGroup fetches;
  for (size_t index = 0; index < requests.size(); ++index) {
    fetches.Spawn(
        ForwardResult(fetch_input(requests[index]), [&, index](absl::StatusOr<VerifiedPart> input) {
          --open_count;
          changed.NotifyAll();
          if (!input.ok()) return;
          inputs[index] = *std::move(input);
          const TimePoint now = runtime.GetTime();
          deadline = now + std::max(kMinInputTimeout, now - start_time);
        }));
  }
  while (open_count > 0 && (!deadline || runtime.GetTime() < *deadline)) {
    if (deadline) {
      co_await WhenAny(runtime, changed.Wait(), runtime.Sleep(*deadline - runtime.GetTime()));
    } else {
      co_await changed.Wait();
    }
  }
  co_return inputs;
}

}  // namespace keylease::worker
