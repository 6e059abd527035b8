// The labels that mark a row of totals or averages, in a file or a data frame.
#pragma once

#include <string>
#include <string_view>

namespace keylease::client {

// Whether the whole of `cell` is a word such as "Total", "Subtotal" or "Mean", in any letter case
// and with any final colon. Such a label refuses every table.
bool IsSummaryWord(std::string_view cell);

// Also true for "All", "Mean (n=5)" or "Ward 4 Average", and so for "Total knee replacement". Such
// a label refuses only the input of a statistic of the batch, whose answer an extra row changes.
bool IsSummaryLabel(std::string_view cell);

// The kinds of character in `label`, in order and without repetitions: "a0" for "P0017".
std::string GetLabelForm(std::string_view label);

// Whether `label` may be a UUID, a digest or a formatted number such as "943 476 5919". Such
// identifiers have one size, but not always one form. Measurements, dates and times are none.
bool IsPseudonym(std::string_view label);

}  // namespace keylease::client
