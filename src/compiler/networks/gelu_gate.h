// A GELU or a SiLU as one gate. Its factor is one series in the argument, or in the sine of its
// bootstrap.
#pragma once

#include "compiler/networks/gate.h"
#include "compiler/networks/gelu_curve.h"

namespace keylease::compiler {

// `radius` is NetworkLayer::gelu_radius. Empty if no series suffices for it.
std::vector<ActivationOption> ListGeluOptions(GeluCurve curve, double radius,
                                              size_t max_sine_level);

// With a certificate for every argument in range. Requires levels from ListGeluOptions.
std::optional<CertifiedActivation> DesignGelu(const NetworkKeyShapes& keys, GeluCurve curve,
                                              double radius, const GateLevels& levels,
                                              WorkBudget& budget);

}  // namespace keylease::compiler
