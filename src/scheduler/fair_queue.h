// Each tenant's open work, and the admission and priority decisions that follow from it.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "absl/container/node_hash_map.h"
#include "absl/status/status.h"
#include "scheduler/scheduler.h"
#include "scheduler/tuning.h"

namespace keylease::scheduler {

// Weighted fair queueing over flows. A flow is one tenant's jobs of one size class, so a job waits
// neither for other tenants nor for much larger jobs of its own. The tenants share the pool by
// their weights, and a tenant's flows share its part.
//
// Work is estimated compute time in core-seconds. `thread_count` is that of the whole pool.
class FairQueue {
 public:
  struct Tenant;

  struct Flow {
    uint32_t GetAdmittedJobCount() const { return open_job_count + reserved_job_count; }

    Tenant* tenant = nullptr;
    // That of its tenant.
    double weight = 1;
    // While it has a backlog: the tenant's share over its own, which multiplies its virtual times.
    double stretch = 1;
    // Its finished work, which decays with each UpdateShares.
    double served_s = 0;
    uint32_t open_job_count = 0;
    // During an overload: the admitted jobs that have not been opened.
    uint32_t reserved_job_count = 0;
    double open_work_s = 0;
    // While it has a backlog: the virtual time at which its oldest open work starts.
    double virtual_time_s = 0;
    // The total by which CorrectWork has shortened its open work, in virtual time.
    double refunded_s = 0;
    absl::btree_multiset<uint64_t> open_ranks;
  };

  // The open work of one part.
  struct Charge {
    double work_s = 0;
    // Its start in virtual time, in nanoseconds, and what that would be without its flow's backlog.
    uint64_t rank = 0;
    uint64_t min_rank = 0;
    // Flow::refunded_s when it was added.
    double refunded_s = 0;
  };

  struct Tenant {
    // By size class: jobs of up to 1/512, 1/64 and so on to 512 core-seconds, and larger ones.
    std::array<Flow, 8> flows;
    // The flows with open or reserved jobs.
    uint32_t admitted_flow_count = 0;
    // Whether a flow with a backlog has finished a part since the last UpdateShares.
    bool has_served_backlog = false;
  };

  // Converts the ranks of a flow whose stretch has changed.
  struct RankScale {
    uint64_t ScaleRank(uint64_t rank) const {
      return rank <= origin ? rank : origin + static_cast<uint64_t>((rank - origin) * factor);
    }

    uint64_t origin = 0;
    double factor = 1;
  };
  using RankScales = absl::flat_hash_map<const Flow*, RankScale>;

  explicit FairQueue(const Tuning& tuning) : tuning_(tuning) {}

  void SetTenant(const std::string& tenant, const TenantOptions& options);
  // See Scheduler::SetOverloaded.
  void SetOverloaded(bool is_overloaded);
  // See Pool::GetReceivingFraction.
  void SetReceivingFraction(double fraction) { receiving_fraction_ = fraction; }

  // The flow of the job `header`. It lives as long as the queue.
  Flow& GetFlow(const v1::JobHeader& header, const v1::Plan& plan);

  // The pool holds a bounded number of jobs and amount of work. Once it is half full, a flow that
  // has more than its part of its tenant's share of that half is refused, which leaves the rest to
  // the others.
  absl::Status CheckAdmission(const std::string& tenant, Flow& flow, uint32_t thread_count);

  void OpenJob(Flow& flow);
  void CloseJob(Flow& flow);

  // Virtual time
  // advances with all finished work, so later arrivals come to rank behind any task and none
  // starves. Open work within a small allowance is not a backlog, so that ordinary bursts are
  // served in order of arrival, which gives the lowest tail latency.
  Charge AddWork(Flow& flow, double work_s, uint32_t thread_count);
  // What a merged job costs is known only when its batch forms, and may be a fortieth of the
  // charge.
  void CorrectWork(Flow& flow, Charge& charge, double work_s, uint32_t thread_count);
  // The rank that `charge` would have had with the corrections since. It is at most `charge.rank`.
  static uint64_t GetCorrectedRank(const Flow& flow, const Charge& charge);
  // `was_served` is false for work that was cancelled.
  void RemoveWork(Flow& flow, const Charge& charge, bool was_served, uint32_t thread_count);

  // Divides each tenant's share, less what its other flows have lately used, among its flows with a
  // backlog. The caller must pass every open charge of the returned flows to ScaleCharge. Returns
  // none if the last call was too recent for the cost of that.
  RankScales UpdateShares(TimePoint now);
  static void ScaleCharge(Flow& flow, Charge& charge, const RankScale& scale);

  // Whether `flow` has only a few open parts, whose work is within its allowance.
  bool IsLight(const Flow& flow) const;
  // Whether `flow` has more parts per thread than an ordinary burst, and they are so short that
  // the allowance covers that many.
  static bool HasShortPartBacklog(const Flow& flow, uint32_t thread_count);

  const absl::node_hash_map<std::string, Tenant>& GetTenants() const { return tenants_; }

 private:
  void SetJobCounts(Flow& flow, uint32_t open_job_count, uint32_t reserved_job_count);
  size_t CountBackloggedFlows(const Tenant& tenant) const;
  // The open work of `flow` that is not a backlog, in seconds of the pool per unit of weight.
  double GetBurstAllowance(const Flow& flow, double pool_size) const;
  // The recent mean of 1 / `active_weight_`. The present value varies tenfold in a lightly loaded
  // pool, which would order long tasks at random.
  double GetVirtualRate() const;

  const Tuning& tuning_;
  double receiving_fraction_ = 0;
  bool is_overloaded_ = false;
  uint64_t reserved_job_count_ = 0;
  absl::node_hash_map<std::string, Tenant> tenants_;
  // The flows whose open work exceeds the allowance.
  absl::flat_hash_set<const Flow*> backlogged_flows_;
  // In seconds of the whole pool per unit of weight.
  double virtual_time_s_ = 0;
  uint64_t open_job_count_ = 0;
  double open_work_s_ = 0;
  // Of the flows with open jobs.
  double active_weight_ = 0;
  // Decaying sums of the served work, in seconds of the pool and of virtual time.
  double served_pool_s_ = 0;
  double served_virtual_s_ = 0;
  // Of the tenants with open or reserved jobs.
  double admitted_weight_ = 0;
  TimePoint next_share_update_time_;
};

}  // namespace keylease::scheduler
