// Numbers in CSV cells.
#pragma once

#include <optional>
#include <string_view>

namespace keylease::cli {

// Parses a decimal number with an optional sign and exponent, and no thousands separators.
// Returns nothing for other text, NaN and infinities.
std::optional<double> ParseNumber(std::string_view cell, char decimal_separator);

// Returns '.' or ',' if `cell` is a number in which that character can only be the decimal
// separator. "1.234" proves nothing, because it may mean 1234.
std::optional<char> InferDecimalSeparator(std::string_view cell);

// Whether `cell` is a number or a marker of a missing one, such as "NA", and so not a column name.
bool IsDataCell(std::string_view cell);

}  // namespace keylease::cli
