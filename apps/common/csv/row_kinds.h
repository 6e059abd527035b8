// Tells records from the other rows of an export.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

namespace keylease::cli {

struct TableShape {
  char delimiter;
  size_t width;
  // The number of columns that are read.
  size_t value_count;
};

// Whether `text`, split at any delimiter, may be a record of `table`, valid or not. Only a row for
// which this is false may be skipped.
bool MayBeRecord(std::string_view text, const TableShape& table);

// Whether `cell` spans lines and has a whole row's delimiters and a value. A stray quote in each of
// two rows, such as a ditto mark, makes such a cell of the text between them.
bool MayEncloseRecord(const std::string& cell, char delimiter, size_t cell_count);

}  // namespace keylease::cli
