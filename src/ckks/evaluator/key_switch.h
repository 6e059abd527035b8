// The one routine behind every key switch.
#pragma once

#include <span>
#include <vector>

#include "ckks/evaluator/evaluator.h"

namespace keylease::ckks {

// Evaluator::SumRotationsOfBatch without validation, for keys of any role. It switches the last
// polynomial of each input and adds the others. `sum_scales` has each sum's scale for an input of
// scale 1.
std::vector<std::vector<Ciphertext>> SumKeySwitches(const Context& context,
                                                    const ParallelFor& parallel_for,
                                                    std::span<const Ciphertext* const> inputs,
                                                    std::span<const RotationTerm> terms,
                                                    std::span<const double> sum_scales,
                                                    DigitWidth digit_width);

}  // namespace keylease::ckks
