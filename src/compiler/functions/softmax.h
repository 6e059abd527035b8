// Rewrites softmax into element-wise functions.
#pragma once

#include "compiler/frontend/circuit.h"

namespace keylease::compiler {

// A softmax that is only an output is left to the client if it has more than three classes or the
// circuit has `has_client_link`. It becomes half of its logits, which have the error that the
// probabilities may have. Returns per output whether it is such a softmax.
std::vector<bool> RemoveFinalSoftmaxes(Circuit& circuit);

// Each softmax becomes p_i = sigmoid(-log(the sum over j != i of exp(z_j - z_i))), where softplus
// forms the logarithm pair by pair. No slope there exceeds 1 and nothing is inverted, so three
// classes take 10 levels, against 16 for exponentials and an inverse.
Circuit ExpandSoftmax(Circuit circuit);

}  // namespace keylease::compiler
