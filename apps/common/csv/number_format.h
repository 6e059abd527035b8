// Numbers in CSV cells.
#pragma once

#include <optional>
#include <string_view>

namespace keylease::cli {

// Parses a decimal number with an optional sign and exponent, and no thousands separators.
// Returns nothing for other text, NaN and infinities.
std::optional<double> ParseNumber(std::string_view cell, char decimal_separator);

// Parses a number with thousands separators, if they can be nothing else: "1,234.5", "1.234.567" or
// "1'234", but not "1,234".
std::optional<double> ParseGroupedNumber(std::string_view cell, char decimal_separator);

// Returns '.' or ',' if `cell` is a number in which that character can only be the decimal
// separator. "1.234" proves nothing, because it may mean 1234.
std::optional<char> InferDecimalSeparator(std::string_view cell);

// Whether `cell` is a number whose one separator may also group thousands, such as "1.234".
bool MayGroupThousands(std::string_view cell);
// Whether `cell` is a number if its ordinary spaces group thousands, such as "1 234".
bool MayGroupThousandsWithSpaces(std::string_view cell);

// Parses "True" and "False", in any letter case, as 1 and 0.
std::optional<double> ParseBoolean(std::string_view cell);

// Whether `cell` is a measurement, valid or not, and so no column name or title: "5", "1,234.5",
// "<5", "12%", or a marker of a missing value such as "NA".
bool IsDataCell(std::string_view cell);

}  // namespace keylease::cli
