#include "client/records/query_footer.h"

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "client/records/cell_text.h"

namespace keylease::client {
namespace {

constexpr std::string_view kStatusPrefixes[] = {
    // psql, Oracle, sqlite, DuckDB, SQL Server Management Studio and Hive.
    "Time: ", "Elapsed: ", "Run Time", "changes: ", "Completion time: ", "Time taken: ",
    // mysql, Oracle, Sybase, unixODBC, Teradata and Spark.
    "Empty set", "no rows selected", "SQL> ", "(return status = ", "SQLRowCount returns ",
    "*** Query completed", "*** Total elapsed time", "only showing top ",
    // Oracle, mysql, pgAdmin and Db2.
    "PL/SQL procedure ", "Disconnected from Oracle", "Query OK", "Query complete ",
    "Successfully run. ", "DB20000I "};

// mysql's last line, and psql's after a transaction.
constexpr std::string_view kClosingWords[] = {"Bye", "COMMIT", "ROLLBACK"};

// psql's command tags, which precede a row count.
constexpr std::string_view kCommandTags[] = {"SELECT", "COPY", "FETCH"};

// In the languages of psql, sqlcmd, Oracle and Db2.
constexpr std::string_view kRowWords[] = {
    "row",        "rows",     "record",         "records",         "tuples", "zeile",   "zeilen",
    "datensätze", "satz",     "ligne",          "lignes",          "fila",   "filas",   "riga",
    "righe",      "registro", "linha",          "registros",       "linhas", "rij",     "rijen",
    "rad",        "rader",    "enregistrement", "rækker",          "riviä",  "řádka",   "řádky",
    "řádek",      "řádků",    "satır",          "enregistrements", "wiersz", "wiersze", "wierszy",
    "строка",     "строки",   "строк",          "рядок",           "рядки",  "рядків",  "σειρές"};
// These follow their count without a space, and further characters follow them.
constexpr std::string_view kRowCounters[] = {"行", "件", "筆", "条记录", "행", "개 행", "개의 행"};

constexpr std::string_view kTimeUnits[] = {"ms",      "msec", "s",      "sec", "secs",
                                           "seconds", "мс",   "ミリ秒", "毫秒"};

bool Contains(std::span<const std::string_view> words, std::string_view word) {
  return std::ranges::find(words, word) != words.end();
}

bool IsNumber(std::string_view word) {
  return !word.empty() && absl::ascii_isdigit(word[0]) &&
         word.find_first_not_of("0123456789.,") == std::string_view::npos;
}

// As in "2 rows", "Fetched 1,000 row(s)" and "Records affected: 2".
bool HasRowCount(std::string_view line, std::span<const std::string> words) {
  const auto is_row_word = [](std::string_view word) {
    return Contains(kRowWords, word.substr(0, word.find_first_of(".,/")));
  };
  for (size_t index = 0; index < words.size(); ++index) {
    if (!is_row_word(words[index])) continue;
    if ((index == 1 || index == 2) && IsNumber(words[index - 1])) return true;
    // "Row 2" is a name.
    if (line.find(':') != std::string_view::npos &&
        std::ranges::any_of(words.subspan(index), IsNumber)) {
      return true;
    }
  }
  return false;
}

bool HasRowCounter(std::string_view line) {
  if (line.starts_with('(')) line.remove_prefix(1);
  const size_t end = line.find_first_not_of("0123456789, ");
  return end != std::string_view::npos && absl::ascii_isdigit(line[0]) &&
         std::ranges::any_of(kRowCounters, [&](std::string_view counter) {
           return line.substr(end).starts_with(counter);
         });
}

// As in "Zeit: 0,412 ms" and "Abgelaufen: 00:00:00.01".
bool HasElapsedTime(std::string_view line, std::span<const std::string> words) {
  if (line.find(": 00:") != std::string_view::npos && line.find('.') != std::string_view::npos)
    return true;
  for (size_t index = 2; line.find(':') != std::string_view::npos && index < words.size();
       ++index) {
    const std::string& number = words[index - 1];
    if (Contains(kTimeUnits, words[index]) && IsNumber(number) &&
        number.find_first_of(".,") != std::string::npos) {
      return true;
    }
  }
  return false;
}

}  // namespace

bool IsQueryFooter(std::string_view line) {
  // Numbers, identifiers and most categories take this exit.
  if (std::ranges::all_of(line, absl::ascii_isgraph)) return Contains(kClosingWords, line);
  const auto is_prefix = [line](std::string_view prefix) { return line.starts_with(prefix); };
  if (std::ranges::any_of(kStatusPrefixes, is_prefix)) return true;
  if (std::ranges::none_of(line, absl::ascii_isdigit)) return false;
  const std::vector<std::string> words =
      absl::StrSplit(ConvertToLowerCase(line), absl::ByAnyChar(" ()[]:"), absl::SkipEmpty());
  return HasRowCount(line, words) || HasRowCounter(line) || HasElapsedTime(line, words) ||
         (words.size() > 1 && Contains(kCommandTags, line.substr(0, line.find(' '))) &&
          IsNumber(words[1]));
}

}  // namespace keylease::client
