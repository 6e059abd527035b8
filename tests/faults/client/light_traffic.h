// Jobs at a rate that leaves cores idle, so that they start before their acceptance.
#pragma once

#include <mutex>
#include <utility>
#include <vector>

#include "tests/faults/client/recorded_tenant.h"

namespace keylease::faults {

// For tenants with a short submission window. Most jobs are deleted, so tombstones merge around the
// others. Submissions conflict, hold their upload tokens, or come late. Thread-safe.
class LightTraffic {
 public:
  explicit LightTraffic(std::vector<RecordedTenant*> tenants) : tenants_(std::move(tenants)) {}

  RecordedTenant& DrawTenant(Random& random) const;
  // Returns whether a job was accepted.
  bool RunJob(Random& random);
  void SubmitRetainedBatches();

 private:
  struct RetainedBatch {
    RecordedTenant* tenant;
    Submission submission;
  };

  void RetainBatch(RecordedTenant& tenant, const Submission& submission);
  void SubmitRecentBatch(Random& random);

  const std::vector<RecordedTenant*> tenants_;
  std::mutex mutex_;
  // Submitted or not, in order of creation. Guarded by mutex_.
  std::vector<RetainedBatch> retained_batches_;
};

}  // namespace keylease::faults
