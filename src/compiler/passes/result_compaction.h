// Selects the form in which a result travels.
#pragma once

#include <optional>

#include "compiler/analysis/compaction_error.h"
#include "compiler/frontend/circuit.h"

namespace keylease::compiler {

// Returns `format` with the multiplier and the bit counts that give the fewest bytes while `output`
// still meets what `circuit` demands, or no value if even exact residues do not.
// `c0_coefficient_count` coefficients of c0 travel. Of equal sizes it takes the one with the most
// bits of c1, because only the errors of c1 depend on the secret.
std::optional<v1::CompactFormat> SelectResultFormat(const Circuit& circuit,
                                                    const OutputError& output,
                                                    const ResultShape& shape,
                                                    size_t c0_coefficient_count,
                                                    v1::CompactFormat format = {});

// Gives the output `block` of a slot layout, whose slots repeat `repetition_count` times, its
// compact format if it has one. Returns its error in the form in which it then travels.
OutputError CompactSlotResult(const Circuit& circuit, const ckks::Parameters& parameters,
                              const v1::Plan& plan, OutputError output, size_t repetition_count,
                              v1::PlanOutput& block);

}  // namespace keylease::compiler
