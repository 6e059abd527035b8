// Writes the scheduled graph as instructions. Values stay over QP until a rescale or a product
// needs them over Q.
#pragma once

#include <set>

#include "compiler/passes/key_scheduling.h"
#include "compiler/program.h"

namespace keylease::compiler {

// The most plaintexts that one stage reads.
inline constexpr size_t kMaxStageConstantCount = 64;

// Everything that the earlier passes have decided.
struct Schedule {
  ScaleAssignment scales;
  KeySchedule keys;
  // The nodes whose relinearization or giant steps use a chain key with digits of two primes.
  std::set<NodeId> two_prime_nodes;
};

// The nodes at which digits of two primes would add about as much noise as the node's own rescale.
std::set<NodeId> ListTwoPrimeNodes(const Graph& graph, const Schedule& schedule,
                                   const ckks::Parameters& parameters);

Program EmitProgram(const Graph& graph, const Schedule& schedule,
                    const ckks::Parameters& parameters);

}  // namespace keylease::compiler
