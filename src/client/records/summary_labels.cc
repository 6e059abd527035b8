#include "client/records/summary_labels.h"

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_split.h"

namespace keylease::client {
namespace {

constexpr std::string_view kSummaryWords[] = {
    "total", "totals", "subtotal", "subtotals", "sub-total", "sub total", "grand total",
    "grand_total", "sum", "average", "averages", "avg", "mean", "median",
    // German, French, Italian, Dutch and Spanish.
    "summe", "gesamt", "gesamtergebnis", "gesamtsumme", "zwischensumme", "mittelwert",
    "durchschnitt", "sous-total", "moyenne", "totale", "totaal", "gemiddelde", "promedio"};
// These are also endpoints, diagnoses, places or names.
constexpr std::string_view kAmbiguousWords[] = {"overall", "summary",   "stdev",    "stddev",
                                                "std",     "deviation", "variance", "minimum",
                                                "maximum", "count",     "somme",    "suma"};
constexpr std::string_view kAmbiguousSingleWords[] = {"min", "max", "all"};

bool Contains(std::span<const std::string_view> words, std::string_view word) {
  return std::ranges::find(words, word) != words.end();
}

}  // namespace

bool IsSummaryWord(std::string_view cell) {
  cell = cell.substr(0, cell.find_last_not_of(" :.*") + 1);
  return std::ranges::any_of(kSummaryWords, [cell](std::string_view word) {
    return std::ranges::equal(word, cell, {}, {}, absl::ascii_tolower);
  });
}

bool IsSummaryLabel(std::string_view cell) {
  // Identifiers such as "P0017" take this exit.
  if (cell.size() < 3 || cell.size() > 64 ||
      (absl::ascii_isdigit(cell.back()) && cell.find(' ') == std::string_view::npos)) {
    return false;
  }
  // Not split at '_' or '-': among a million base64url pseudonyms, some start with "sum_".
  const std::vector<std::string> words =
      absl::StrSplit(absl::AsciiStrToLower(std::string(cell.substr(0, cell.find('(')))),
                     absl::ByAnyChar(" :.*"), absl::SkipEmpty());
  if (words.empty()) return false;
  const auto is_aggregate = [](std::string_view word) {
    return Contains(kSummaryWords, word) || Contains(kAmbiguousWords, word);
  };
  return is_aggregate(words.front()) || is_aggregate(words.back()) ||
         (words.size() == 1 && Contains(kAmbiguousSingleWords, words[0]));
}

std::string GetLabelForm(std::string_view label) {
  std::string form;
  for (const char character : label) {
    const bool is_letter = absl::ascii_isalpha(character) || !absl::ascii_isascii(character);
    const char kind = absl::ascii_isdigit(character) ? '0' : is_letter ? 'a' : character;
    if (!form.ends_with(kind)) form += kind;
  }
  return form;
}

bool IsPseudonym(std::string_view label) {
  constexpr size_t kMinSize = 8;
  constexpr size_t kMaxDateSize = 11;
  const std::string form = GetLabelForm(label);
  const bool is_date = (form == "0-0-0" && label.size() < kMaxDateSize) ||
                       ((form == "0-a-0" || form == "0a0") && label.size() <= kMaxDateSize);
  const bool is_phrase = absl::StrContains(form, ' ') && absl::StrContains(form, 'a');
  return label.size() >= kMinSize && absl::StrContains(form, '0') && form != "0" && !is_date &&
         !is_phrase && form.find_first_not_of("a0-_ ") == std::string::npos;
}

}  // namespace keylease::client
