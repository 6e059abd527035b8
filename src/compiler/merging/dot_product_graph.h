// How k jobs share the positions of a graph from its dot products on. See
// journal/decisions/merged-dot-products.md.
//
// The graph is that of one job. A value with the job offset t holds, at each position p, what job
// (p - t) mod k alone would have there. So the graph's ranges and gains hold for it. The product of
// masked weights and the k inputs yields any offset, and a rotation by u positions turns the offset
// t + u into t. An output has the period 1, so at offset 0 its first k positions are the k results.
#pragma once

#include <set>
#include <vector>

#include "ckks/ring/parameters.h"
#include "compiler/passes/graph.h"

namespace keylease::compiler {

// Whether only weights read the inputs, only their sums rotate, and each output is one element.
bool CanMergeDotProducts(const Graph& graph);

// Whether `node` multiplies the inputs of several jobs by masked weights.
bool MasksJobs(const Graph& graph, const GraphNode& node);

// Per node, the job offsets at which the outputs need it. For an input they are the jobs.
std::vector<std::set<size_t>> ListJobOffsets(const Graph& graph);

// The weights of the positions that are `residue` modulo `job_count`, and zeros elsewhere.
Diagonal MaskDiagonal(const Diagonal& diagonal, size_t job_count, size_t residue);

// What the rounding of masked weights at the scale 1 leaves in a slot of an input of `magnitude`.
double GetLeakVariance(const ckks::Parameters& parameters, double magnitude, bool has_real_weights);

}  // namespace keylease::compiler
