// A GELU as one gate. Its factor is one series in the argument, or in the sine of its bootstrap.
#pragma once

#include "compiler/networks/gate.h"

namespace keylease::compiler {

// Contains the slopes of the exact GELU.
inline constexpr Interval kGeluSlopes = {-0.129, 1.129};

// `radius` is NetworkLayer::gelu_radius. Empty if no series suffices for it.
std::vector<ActivationOption> ListGeluOptions(double radius, size_t max_sine_level);

// With a certificate for every argument in range. Requires levels from ListGeluOptions.
std::optional<CertifiedActivation> DesignGelu(const NetworkKeyShapes& keys, double radius,
                                              const GateLevels& levels, WorkBudget& budget);

}  // namespace keylease::compiler
