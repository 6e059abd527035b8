// The format of the split that gives each merged job its own result, and what it adds to the
// verified error. plan.proto describes the split.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "compiler/analysis/verifier.h"
#include "compiler/frontend/circuit.h"

namespace keylease::compiler {

// The factor by which the modulus of a split's source must exceed that of an unsplit result: the
// least mask scale for `record_capacity`, times the growth from the padding.
double GetSplitHeadroom(size_t record_capacity);

// That factor times the magnitude of the slots of the output `id`, which counts as at least
// `min_magnitude`. Zero unless the graph has `splits_results`.
double GetSplitMagnitude(const Graph& graph, NodeId id, double min_magnitude);

// An output of a merged plan, before the split.
struct SplitSource {
  ckks::PrimeSet primes;
  double scale = 0;
  size_t record_capacity = 0;
  // With which the client adds slots. Empty without lanes.
  std::vector<double> lane_weights;
  OutputError error;
};

struct ResultSplit {
  double mask_scale = 0;
  double padding_magnitude = 0;
  // Of the result.
  ckks::PrimeSet primes;
  double scale = 0;
  // In the job's range, after the client's division by the rounded mask. The magnitude bounds the
  // padded slots too.
  OutputError error;
};

// Returns the split with the fewest primes whose error `circuit` accepts, or else with all of the
// source's. Returns no value if the source's modulus has no room for the least mask scale.
std::optional<ResultSplit> SelectSplit(const Circuit& circuit, const ckks::Parameters& parameters,
                                       const SplitSource& source);

// Returns a split for each output of `program`, and gives `verification` their errors, or an
// unbounded node.
std::vector<ResultSplit> SplitOutputs(const Circuit& circuit, const Graph& graph,
                                      const Program& program, const ckks::Parameters& parameters,
                                      Verification& verification);

// Appends the stage that brings the outputs `values` to the primes and scales of `splits`, as a
// mask of ones without padding would. So a job that runs alone has the format of a split result,
// and no larger error. Replaces `values` by the results, and returns each output's OutputSplit.
std::vector<v1::OutputSplit> AppendScalingStage(const ckks::Parameters& parameters,
                                                std::span<const ResultSplit> splits,
                                                std::vector<uint32_t>& values, v1::Plan& plan);

// Returns a merged plan without positions, whose shared stages are those of `draft` before that
// stage. Its splits yield that stage's results.
v1::Plan ExtractSharedStages(const v1::Plan& draft);

}  // namespace keylease::compiler
