// The rules for the text of a cell or a column label that do not depend on a circuit.
#pragma once

#include <string>
#include <string_view>

namespace keylease::client {

bool IsValidUtf8(std::string_view text);

// Removes ASCII whitespace and Unicode's spaces at both ends.
std::string_view TrimCell(std::string_view text);

// Returns `text` trimmed and in Unicode normalization form C. Invalid UTF-8 is only trimmed.
std::string NormalizeText(std::string_view text);

// Converts each letter by itself, so "ß" stays distinct from "ss". Invalid UTF-8 is unchanged.
std::string ConvertToLowerCase(std::string_view text);

// Returns `text` trimmed and without what distinguishes the spellings of one word: letter case,
// width and other compatibility forms, accents, and invisible characters. Requires valid UTF-8.
std::string FoldSpelling(std::string_view text);

// Removes each run of spaces, '_', '-' and '.' that is between two letters or digits. A sign at an
// end stays, as in "HER2-". Requires valid UTF-8.
std::string RemoveInnerSeparators(std::string_view text);

// Of any script. Requires valid UTF-8.
bool HasLetterOrDigit(std::string_view text);

// Whether the trimmed `cell` is empty, or is what pandas, R or a database writes for a missing
// value.
bool IsMissingValue(std::string_view cell);

}  // namespace keylease::client
