// Recognizes what a database client prints below the result of a query.
#pragma once

#include <string_view>

namespace keylease::client {

// Whether the trimmed `line` is a row count such as "3 rows" or "(3 Zeilen)", an elapsed time, or a
// prompt.
bool IsQueryFooter(std::string_view line);

}  // namespace keylease::client
