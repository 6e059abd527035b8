// The part of a plan that clients read: inputs, outputs, batch limits and known answers.
#pragma once

#include <span>

#include "compiler/analysis/verifier.h"
#include "compiler/passes/folding.h"

namespace keylease::compiler {

// Of all inputs or all outputs, because a part must fit one message.
inline constexpr uint64_t kMaxChunkBytes = 120'000'000;

// These set the name, length and columns of a port, and the ranges of an input. A second call for
// an input replaces the first one's description.
void DescribeInputColumns(const CircuitNode& node, v1::PlanInput& input);
void DescribeOutputColumns(const CircuitNode& node, v1::PlanOutput& output);
void DescribeOutputError(const OutputError& error, v1::PlanOutput& output);

// Takes chunks from a part until its task fits `max_task_bytes`, or needs no more than that of
// one chunk.
void LimitPartWorkspace(uint64_t max_task_bytes, v1::Plan& plan);

// Completes a plan that has its stages, values, ports and `records_per_chunk`. Blocks take their
// ranges and known answers from their ports.
absl::Status CompleteInterface(const Circuit& circuit, const ckks::Parameters& parameters,
                               v1::Plan& plan);

// Sets `has_private_weights` of a complete plan, and replaces its known answers accordingly.
absl::Status MarkWeightsPrivate(const Circuit& circuit, v1::Plan& plan);

// Adds the ports of a slot layout to a plan that has its stages and values, and completes it.
// `splits` is empty, or has one entry per output.
absl::Status DescribeSlotInterface(const Circuit& circuit, const FoldedCircuit& folded,
                                   const Graph& graph, const Verification& verification,
                                   const ckks::Parameters& parameters,
                                   std::span<const uint32_t> output_values,
                                   std::span<const v1::OutputSplit> splits, v1::Plan& plan);

template <typename Port>
void DescribeValue(const v1::Plan& plan, uint32_t value_index, Port& port) {
  port.set_value_index(value_index);
  port.set_limb_count(plan.values(value_index).limb_count());
  port.set_scale(plan.values(value_index).scale());
}

// Sets the wire bytes of the ports' values. Returns INVALID_CIRCUIT above kMaxChunkBytes.
absl::Status SetPortBytes(const ckks::Parameters& parameters, v1::Plan& plan);

}  // namespace keylease::compiler
