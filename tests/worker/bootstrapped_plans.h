// Plans with several equal bootstraps, at ring degree 256.
#pragma once

#include "keylease/v1/plan.pb.h"

namespace keylease::test {

// Its layers have pairs of ciphertexts.
v1::Plan CompileReluNetwork();
// A chain of quadratics, with inserted bootstraps.
v1::Plan CompileDeepPolynomial();

}  // namespace keylease::test
