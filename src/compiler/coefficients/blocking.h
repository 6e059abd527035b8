// How the columns of an affine circuit are cut into ciphertexts, and what that costs.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "ckks/ring/parameters.h"
#include "compiler/coefficients/affine_circuit.h"
#include "compiler/compiler.h"

namespace keylease::compiler {

struct Blocking {
  // The products that one block of weights takes, with a key switch between two of them.
  size_t GetStepCount() const { return is_convolution ? 1 : record_stride; }
  size_t GetBlockCount(size_t length) const { return (length + record_stride - 1) / record_stride; }
  // Zero if the checksum and guard records leave no room.
  size_t GetRecordsPerChunk(size_t ring_degree) const {
    const size_t capacity = ring_degree / record_stride;
    return capacity - std::min(capacity, 1 + guard_record_count);
  }

  // The columns of a record in one ciphertext. With one, the weights are scalars.
  size_t record_stride = 1;
  // Whether each port is one ciphertext, and each row of an output is the previous one shifted.
  bool is_convolution = false;
  // The records of zeros that follow the checksum record.
  size_t guard_record_count = 0;
};

// The key of a blocking with several steps.
v1::KeySlice MakeBlockKey(const ckks::Parameters& parameters, const Blocking& blocking);

// The time of one output block with `operand_count` input blocks, on one core.
double EstimateBlockMicroseconds(const ckks::Parameters& parameters, const Blocking& blocking,
                                 size_t operand_count);

// The blocking with the least estimated cost for a job of `options.record_count` records, among
// those whose key is available. No value if the circuit is too large for all of them.
std::optional<Blocking> SelectBlocking(const AffineCircuit& circuit,
                                       const ckks::Parameters& parameters,
                                       const CompileOptions& options);

}  // namespace keylease::compiler
