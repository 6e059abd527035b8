// Cleartext records.
#pragma once

#include <map>
#include <string>
#include <variant>
#include <vector>

namespace keylease {
inline namespace api {

// A number, or the text of a category. NaN is a missing value.
using Cell = std::variant<double, std::string>;

// One record, by column name.
using Record = std::map<std::string, Cell>;

struct Table {
  // Matched by name with the columns of a circuit input; other columns are ignored. If empty, each
  // row has the input's columns in order. A complex element takes two: real, then imaginary.
  std::vector<std::string> columns;
  // One per record.
  std::vector<std::vector<Cell>> rows;
};

// By input name, for a circuit whose inputs cannot share one table.
using InputTables = std::map<std::string, Table>;

}  // namespace api
}  // namespace keylease
