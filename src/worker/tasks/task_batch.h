// The tasks that share one merged computation.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "plan/merge/merge_group.h"
#include "runtime/synchronization.h"
#include "worker/memory/value_store.h"
#include "worker/tasks/task_inputs.h"
#include "worker/tasks/task_tracer.h"

namespace keylease::worker {

// Its members' coroutines own it, so it is cancelled together with the last of them. Not
// thread-safe.
struct TaskBatch {
  using Request = std::shared_ptr<const v1::Task>;
  using InputFetcher = std::function<Task<absl::StatusOr<VerifiedPart>>(Request)>;

  explicit TaskBatch(Runtime& runtime) : runtime(runtime), tracer(runtime), finished(runtime) {}

  // Whether the scheduler has put `request` in this batch, and it may share ciphertexts with the
  // members so far.
  bool Accepts(const v1::Task& request) const;
  // The layout that the scheduler has chosen, or nothing if the members do not have one.
  std::optional<plan::MergeLayout> SelectLayout(const plan::MergeRules& rules) const;
  // By member. An input is empty if it cannot be fetched, or arrives much later than the others.
  Task<std::vector<VerifiedPart>> FetchInputs(InputFetcher fetch_input);

  Runtime& runtime;
  std::vector<Request> requests;
  TaskTracer tracer;
  // Covers `results`.
  Lease output_lease;
  // By task id. A member without one runs alone.
  std::map<uint64_t, SerializedValue> results;
  // A hardware fault, with which all members fail instead. Their own plan may have no linear check
  // on this worker, and two runs would repeat a defect.
  absl::Status fault;
  bool is_finished = false;
  Condition finished;
  TaskGroup computation;
};

}  // namespace keylease::worker
