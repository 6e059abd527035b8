// Lets a small batch send only a part of c0 of an input that only dot products read.
//
// Slots that repeat k times are a polynomial in X^k, so one coefficient in k holds them. If the
// others do not travel they decrypt to arbitrary values, but those vanish in the sum of the k
// repetitions. A dot product over all repetitions, with a k-th of the weights, is such a sum.
//
// It is a rewrite of the circuit, which the slot planner compiles and the verifier checks like any
// other: the result does not depend on the omitted coefficients.
#pragma once

#include <optional>

#include "ckks/ring/parameters.h"
#include "compiler/frontend/circuit.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::compiler {

// Returns a circuit with the same name and digest, in which each such input is repeated until its
// pairs of elements fill `record_period` slots. No value if no input is repeated.
std::optional<Circuit> RepeatInputs(const Circuit& circuit, size_t record_period);

// The fewest slots of one repetition of any of those inputs.
size_t GetMinRepetitionPeriod(const Circuit& circuit, size_t record_period);

// Turns a plan of RepeatInputs(circuit, record_period) into one of `circuit` whose inputs send one
// repetition. No value unless its instructions treat all repetitions exactly alike.
std::optional<v1::Plan> OmitRepetitions(const Circuit& circuit, const ckks::Parameters& parameters,
                                        size_t record_period, v1::Plan plan);

}  // namespace keylease::compiler
