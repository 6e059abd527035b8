// A vector over its Euclidean norm, as a chain of gates. Each multiplies all elements by one series
// in the sum of their squares, which narrows the range of the norm and keeps the direction. So the
// noise of every factor but the last changes only a norm that the next gate corrects.
#pragma once

#include "compiler/networks/gate.h"

namespace keylease::compiler {

// `norms` contains the Euclidean norm of the real parts of all positions of a decrypted argument.
// Empty if it is too wide.
std::vector<ActivationOption> ListNormalizationOptions(const Interval& norms,
                                                       size_t max_sine_level);

// With a certificate for every such argument. Requires levels from ListNormalizationOptions.
std::optional<CertifiedActivation> DesignNormalization(const NetworkKeyShapes& keys,
                                                       const Interval& norms, size_t period,
                                                       std::span<const GateLevels> levels,
                                                       WorkBudget& budget);

}  // namespace keylease::compiler
