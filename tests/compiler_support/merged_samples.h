// Small plans with merged plans, written without the compiler. Each squares one number per record.
#pragma once

#include <vector>

#include "client/keys/secret_key.h"
#include "keylease/v1/job.pb.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::compiler::test {

enum class MergeKind {
  // Capacity 64, alignment 4, and up to 8 members.
  kAddition,
  // Capacity 64, and positions at the multiples of 8.
  kRotation,
  // The same, with repeated ranges and masks instead of keys.
  kSelection,
  // Capacity 32, and merged plans of 2 and 4 positions, which masked weights select.
  kWeights,
};

// At model-256.
v1::Plan MakeSquarePlan(MergeKind kind);

struct SquareJob {
  v1::JobHeader header;
  v1::JobPart part;
  std::vector<double> records;
};

// `header` gives all but the records. They are drawn from [-1, 1], and multiplied by `factor`.
SquareJob EncryptSquareJob(const v1::Plan& plan, const client::SecretKey& secret,
                           const v1::JobHeader& header, uint64_t seed, double factor = 1);

// The slots of a merged result, with those of the job's range divided by the rounded mask. Fails
// unless the result names a range of the job, and has its tag.
absl::StatusOr<client::Slots> DecryptSquareSlots(const v1::Plan& plan,
                                                 const client::SecretKey& secret,
                                                 const v1::JobHeader& header,
                                                 const v1::JobPart& result);

// The largest error in the range of a merged result, known answers and imaginary parts included.
absl::StatusOr<double> MeasureSquareError(const v1::Plan& plan, const client::SecretKey& secret,
                                          const SquareJob& job, const v1::JobPart& result);

}  // namespace keylease::compiler::test
