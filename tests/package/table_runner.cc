// Runs tables through the installed interface, for python/tests/test_client_agreement.py.
//
// Usage: table_runner HOME_DIRECTORY CIRCUIT_NAME. Standard input is a JSON array of tables with
// "columns" and "rows". A cell is a number, null for NaN, or the bytes of a text as an array.
// Standard output has, for each table, the "columns", "rows" and unknown categories' "counts" of
// its result, or an "error" code.
#include <keylease/client.h>

#include <cmath>
#include <exception>
#include <iostream>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace {

using Json = nlohmann::json;

keylease::Cell ParseCell(const Json& cell) {
  if (!cell.is_array()) return cell.is_null() ? NAN : cell.get<double>();
  const auto bytes = cell.get<std::vector<unsigned char>>();
  return std::string(bytes.begin(), bytes.end());
}

Json RunTable(const keylease::Client& client, const std::string& circuit_name, const Json& json) {
  keylease::Table table{.columns = json.at("columns").get<std::vector<std::string>>()};
  for (const Json& row : json.at("rows")) {
    std::vector<keylease::Cell>& cells = table.rows.emplace_back();
    for (const Json& cell : row) cells.push_back(ParseCell(cell));
  }
  try {
    const keylease::Result result = client.Run(circuit_name, table);
    return {{"columns", result.columns},
            {"rows", result.rows},
            {"counts", result.unknown_category_counts}};
  } catch (const keylease::Error& error) {
    return {{"error", error.GetCode()}};
  }
}

}  // namespace

int main(int argument_count, char** arguments) try {
  if (argument_count != 3) return 2;
  const keylease::Client client(arguments[1], {.thread_count = 2});
  Json results = Json::array();
  for (const Json& table : Json::parse(std::cin)) {
    results.push_back(RunTable(client, arguments[2], table));
  }
  std::cout << results << '\n';
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
