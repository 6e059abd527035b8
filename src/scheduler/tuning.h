// The scheduler's switches and constants.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "absl/status/status.h"
#include "ckks/keys/resident_key.h"

namespace keylease::scheduler {

// Where a worker is told to fetch a key that a peer holds too.
enum class KeySourceChoice {
  kLeastLoaded,  // From a peer that is idle, or from any peer while the stores are busy.
  kStore,
};

// How a job runs whose keys together exceed a worker's budget.
enum class OversizedJobMode {
  kSplit,   // Its stages go to several workers, where their keys stay.
  kStream,  // One worker leases and releases its keys in schedule order.
};

// The defaults are those of the `schedule` policy. A member's name is its name in
// SchedulerOptions::tuning, and a Boolean is "on" or "off". journal/decisions/placement-switches.md
// has the measured effect of each switch.
struct Tuning {
  // Tasks wait in the scheduler until a worker with their keys is about to need work.
  bool late_binding = true;
  // Placement counts the later cost of what a transfer would evict, and names the victims.
  bool eviction_cost = true;
  // A working set gets more copies while its tasks wait and other workers are idle.
  bool replication = true;
  // Keys of a tenant's next generation are loaded in advance.
  bool prefetch = true;
  // The stages of a job with many keys are placed separately.
  bool stage_splitting = true;
  // Waiting tasks of one working set go to a worker together. They share passes over the keys, and
  // in an overloaded pool each copy serves more tasks before it is evicted.
  bool batching = true;
  // The time to encode constants and build linear checks counts in the cost of a copy.
  bool check_cost = true;
  // Queued jobs share ciphertexts where their plans allow it.
  bool merging = true;
  // A worker loads keys for one miss at a time, and first serves the queues of its resident keys.
  bool miss_batching = true;
  // A tenant's backlog delays only its own tasks.
  bool fair_queueing = true;
  // A short task overtakes a long one that arrived shortly before it.
  bool short_tasks_first = true;
  // The tasks of a worker that stops making progress also run elsewhere.
  bool hedging = true;
  // "least-loaded", or "store", which gains 9 to 13% for the baselines with whole keys and
  // nothing for `schedule`. So it is off, and is only for those baselines.
  KeySourceChoice key_source = KeySourceChoice::kLeastLoaded;
  // "split" or "stream". Streaming needs one worker only. It is off because it fetches the keys for
  // every job, which made p99 three times as long. Select it only to compare the two.
  OversizedJobMode oversized = OversizedJobMode::kSplit;

  // "worker.key_storage", which decides how many keys fit a budget. Under kAuto the scheduler
  // counts seeded keys, because a worker evicts their expansions first.
  ckks::KeyStorage key_storage = ckks::KeyStorage::kAuto;

  // "gateway.forward_inputs" belongs to the gateways, and is only validated here.
  bool forwards_inputs = false;

  // The first estimate of the time to receive, verify and expand 10^9 resident key bytes.
  double fetch_s_per_gb = 2;
  // Compute time that late binding keeps outstanding per thread, in addition to what hides the
  // measured delays of commands, reports and input reads.
  double lookahead_s = 0.015;
  // With stage splitting, the fewest key bytes that end a stage group, as a fraction of the key
  // budget.
  double group_budget_fraction = 0.15;
  // The period over which the misses that an eviction causes are counted.
  double eviction_horizon_s = 3;
  // A copy is added once waiting has wasted this multiple of its cost in idle core time.
  double replication_threshold = 2;
  // With miss batching, a miss yields to resident work for this multiple of its transfer time.
  double miss_delay_factor = 20;
  // A partial batch yields to other work for at most this multiple of a task's compute time.
  double batch_yield_factor = 25;
  // The least time without progress after which a worker's tasks are hedged.
  double hedge_delay_s = 0.25;
  // Admission limit on open work, in seconds of the whole pool.
  double max_backlog_s = 60;

  // `bounded-hash`: a worker is full at this multiple of the mean backlog...
  double hash_load_factor = 1.25;
  // ...but never below this backlog.
  double hash_min_backlog_s = 0.15;
  // `least-loaded-holder`: a copy is added once the best holder's backlog exceeds the least in the
  // pool by this multiple of the transfer time.
  double holder_overflow_factor = 2;
  // `pinned`: workers per tenant, as a multiple of the worker count over the tenant count. A tenant
  // has at least this many.
  double pinned_worker_factor = 3;
};

// An empty `policy` means "schedule". The other policies are baselines, which know nothing of
// schedules, but share the key storage, merging, fair queueing, hedging and peer transfers.
Tuning GetDefaultTuning(std::string_view policy);

// Returns INVALID_ARGUMENT for an unknown name or an invalid value. Names that start with
// "worker." belong to the workers, and all but "worker.key_storage" are skipped, as are the retired
// switches that a cluster's configuration files may still name.
absl::Status ApplyTuningOverrides(const std::map<std::string, std::string>& overrides,
                                  Tuning& tuning);

}  // namespace keylease::scheduler
