#include "client/records/query_footer.h"

#include <algorithm>
#include <string>
#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "client/records/cell_text.h"

namespace keylease::client {
namespace {

constexpr std::string_view kStatusPrefixes[] = {
    // psql, Oracle, sqlite, SQL Server Management Studio and Hive.
    "Time: ", "Elapsed: ", "Run Time: ", "Completion time: ", "Time taken: ",
    // mysql, Oracle, Sybase, unixODBC, Teradata and Spark.
    "Empty set", "no rows selected", "SQL> ", "(return status = ", "SQLRowCount returns ",
    "*** Query completed", "*** Total elapsed time", "only showing top ",
    // Oracle, mysql and pgAdmin.
    "PL/SQL procedure ", "Query OK", "Query complete ", "Successfully run. "};

// Each precedes a row count: psql's command tags, pgAdmin, Impala, and psql and sqlcmd in Russian.
constexpr std::string_view kCountPrefixes[] = {
    "SELECT ", "COPY ", "Total rows: ", "Rows: ", "Fetched ", "(строк: ", "(затронуто строк: "};

// In the languages of psql, sqlcmd and Oracle.
constexpr std::string_view kRowWords[] = {
    "row",    "rows",    "record",  "records", "zeile",  "zeilen", "ligne", "lignes", "fila",
    "filas",  "riga",    "righe",   "linha",   "linhas", "rij",    "rijen", "rad",    "rader",
    "wiersz", "wiersze", "wierszy", "строка",  "строки", "строк",  "行",    "行记录", "행"};

// "3 rows" alone may be a category, so the count needs brackets or a further word.
bool IsRowCount(std::string_view line) {
  const bool has_bracket = line.starts_with('(') || line.starts_with('[');
  if (has_bracket) line.remove_prefix(1);
  if (line.empty() || !absl::ascii_isdigit(line[0])) return false;
  const std::vector<std::string> words =
      absl::StrSplit(ConvertToLowerCase(line), absl::ByAnyChar(" ()[].,"), absl::SkipEmpty());
  return words.size() >= (has_bracket ? 2 : 3) && std::ranges::count(kRowWords, words[1]) > 0;
}

bool HasPrefixedCount(std::string_view line) {
  return std::ranges::any_of(kCountPrefixes, [line](std::string_view prefix) {
    return line.size() > prefix.size() && line.starts_with(prefix) &&
           absl::ascii_isdigit(line[prefix.size()]);
  });
}

}  // namespace

bool IsQueryFooter(std::string_view line) {
  const auto is_prefix = [line](std::string_view prefix) { return line.starts_with(prefix); };
  // Oracle in Japanese, which has no spaces.
  if (line.ends_with("行が選択されました。")) return true;
  return line.find(' ') != std::string_view::npos &&
         (IsRowCount(line) || HasPrefixedCount(line) ||
          std::ranges::any_of(kStatusPrefixes, is_prefix));
}

}  // namespace keylease::client
