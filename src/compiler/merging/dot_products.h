// Plans whose jobs merge during their dot products, with one key switch per job and no extra level.
// See journal/decisions/merged-dot-products.md.
#pragma once

#include "absl/status/statusor.h"
#include "compiler/slot_planner.h"

namespace keylease::compiler {

// The products of weights and inputs take time in proportion to it, for each job.
inline constexpr size_t kMaxDotProductJobCount = 32;

// Whether only matrices of one row read the inputs, and each output is one element.
bool StartsWithDotProducts(const FoldedCircuit& folded);

// Whether a batch of `batch_class` takes one chunk of `layout`, and its inputs can merge as they
// are.
bool SuitsDotProducts(const Layout& layout, uint64_t batch_class);

// Returns the plan of `layout` for one job, with merged plans for up to its `dot_product_job_count`
// jobs. They have no known answers yet. Returns INVALID_CIRCUIT if none of them would save time.
absl::StatusOr<v1::Plan> PlanDotProducts(PreparedCircuit& prepared,
                                         const ckks::Parameters& parameters, Layout layout,
                                         CompileOptions options);

// Gives the outputs of the merged plans the known answers of `plan`.
void CopyKnownAnswers(v1::Plan& plan);

}  // namespace keylease::compiler
