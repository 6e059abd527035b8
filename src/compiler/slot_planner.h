// Compiles a circuit for one ring and one layout of its records in the slots.
#pragma once

#include <vector>

#include "compiler/compiler.h"
#include "compiler/passes/graph.h"
#include "compiler/prepared_circuit.h"

namespace keylease::compiler {

// Whether a chunk keeps one record index for a known answer, in a plan with one row per record.
bool ReservesKnownAnswer(size_t record_capacity, uint64_t record_count);

// The layout with the most records per ciphertext and no optional feature, for a batch of
// `record_count`. Returns INVALID_CIRCUIT if a value is longer than the slots.
absl::StatusOr<Layout> GetPlainLayout(const PreparedCircuit& prepared,
                                      const ckks::Parameters& parameters, uint64_t record_count);

// `layout` with `record_period` slots per record, of which there must be enough.
Layout ResizeLayout(const Circuit& circuit, const ckks::Parameters& parameters, Layout layout,
                    size_t record_period, uint64_t record_count);

// The layouts with fitted scales that are worth trying.
std::vector<Layout> ListFittedLayouts(PreparedCircuit& prepared, const ckks::Parameters& parameters,
                                      uint64_t record_count);

// Searches approximations and scales, from the cheapest on, until the verifier accepts a program.
// With `options.available_keys` it reads no other key. Sets `depends_on_parameters` if a failure is
// one that other parameters may avoid. With a `dot_product_job_count`, the result has only
// `merged_plans`: the drafts for that count and for smaller powers of two, in descending order.
absl::StatusOr<v1::Plan> PlanSlots(PreparedCircuit& prepared, const ckks::Parameters& parameters,
                                   const Layout& layout, const CompileOptions& options,
                                   bool& depends_on_parameters);

}  // namespace keylease::compiler
