#include "client/records/column_matching.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <unordered_map>
#include <unordered_set>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "client/records/cell_text.h"

namespace keylease::client {
namespace {

// Returns `name` as R's `make.names` rewrites it: "2h BMI (kg)" becomes "X2h.BMI..kg.".
std::string MakeRName(std::string_view name) {
  const auto is_letter = [](char character) {
    return absl::ascii_isalpha(character) || !absl::ascii_isascii(character);
  };
  std::string r_name = name.empty() || !(is_letter(name[0]) || name[0] == '.') ? "X" : "";
  for (const char character : name) {
    const bool is_kept = is_letter(character) || absl::ascii_isdigit(character) || character == '_';
    r_name += is_kept ? character : '.';
  }
  return r_name;
}

// Returns the characters that tell `name` from a sibling column, such as "HER2+" from "HER2-" and
// "Neut%" from "Neut#". A hyphen that joins words is none of them.
std::string ListSigns(std::string_view name) {
  name = TrimCell(name);
  std::string signs;
  for (size_t index = 0; index < name.size(); ++index) {
    const char character = name[index];
    const bool is_last = index + 1 == name.size();
    const bool is_minus =
        character == '-' && (index == 0 || is_last ||
                             (name[index - 1] != ' ' && absl::ascii_isascii(name[index + 1]) &&
                              !absl::ascii_isalnum(name[index + 1])));
    if (is_minus || absl::StrContains(is_last ? "+<>%#" : "+<>", character)) signs += character;
  }
  return signs;
}

class LabelIndex {
 public:
  explicit LabelIndex(std::span<const std::string> labels) : labels_(labels) {
    for (size_t index = 0; index < labels.size(); ++index) {
      indexes_[NormalizeColumnName(labels[index])].push_back(index);
    }
  }

  // The indexes of the labels that equal `name`, or else of those that resemble it.
  std::vector<size_t> FindCandidates(const std::string& name) const {
    const std::vector<size_t> similar = FindSimilar(name);
    std::vector<size_t> exact = similar;
    const std::string normalized = NormalizeText(name);
    std::erase_if(exact, [&](size_t index) { return NormalizeText(labels_[index]) != normalized; });
    // A CSV file's labels are trimmed, so only a program's can differ in surrounding spaces.
    if (std::ranges::any_of(exact, [&](size_t index) { return labels_[index] == name; })) {
      std::erase_if(exact, [&](size_t index) { return labels_[index] != name; });
    }
    if (!exact.empty()) return exact;
    const std::string r_name = MakeRName(normalized);
    std::vector<size_t> candidates = similar;
    if (candidates.empty()) {
      candidates = FindSimilar(r_name);
      std::erase_if(candidates, [&](size_t index) {
        return !absl::EqualsIgnoreCase(NormalizeText(labels_[index]), r_name);
      });
    }
    if (candidates.size() == 1 && r_name != name && labels_[candidates[0]] == r_name) {
      // R rewrites "CD4+" and "CD4-" as "CD4." and "CD4..1", in the order of the columns.
      for (const size_t index : FindSimilar(r_name + ".1")) {
        if (labels_[index] == r_name + ".1") candidates.push_back(index);
      }
    }
    return candidates;
  }

 private:
  std::vector<size_t> FindSimilar(std::string_view name) const {
    const auto entry = indexes_.find(NormalizeColumnName(name));
    return entry == indexes_.end() ? std::vector<size_t>() : entry->second;
  }

  std::span<const std::string> labels_;
  std::unordered_map<std::string, std::vector<size_t>> indexes_;
};

// A label split into its text and its integers: "day_12" is "day #" and {12}.
struct NumberedLabel {
  std::string pattern;
  std::vector<double> numbers;
};

NumberedLabel SplitNumbers(std::string_view label) {
  NumberedLabel split;
  bool is_in_number = false;
  for (const char character : NormalizeColumnName(label)) {
    const bool is_digit = absl::ascii_isdigit(character);
    if (!is_digit) {
      split.pattern += character;
    } else if (is_in_number) {
      split.numbers.back() = 10 * split.numbers.back() + (character - '0');
    } else {
      split.pattern += '#';
      split.numbers.push_back(character - '0');
    }
    is_in_number = is_digit;
  }
  return split;
}

}  // namespace

absl::StatusOr<std::vector<size_t>> MatchColumns(std::span<const std::string> names,
                                                 std::span<const std::string> labels,
                                                 std::span<const std::string> other_names) {
  std::unordered_set<std::string> reserved_labels;
  for (const std::string& name : names) reserved_labels.insert(NormalizeText(name));
  for (const std::string& name : other_names) reserved_labels.insert(NormalizeText(name));
  const LabelIndex label_index(labels);
  std::vector<size_t> indexes;
  std::vector<std::string> missing_names;
  std::vector<const std::string*> names_by_label(labels.size());
  for (const std::string& name : names) {
    std::vector<size_t> candidates = label_index.FindCandidates(name);
    std::erase_if(candidates, [&](size_t index) {
      const std::string label = NormalizeText(labels[index]);
      return label != NormalizeText(name) && reserved_labels.contains(label);
    });
    if (candidates.empty()) {
      missing_names.push_back(name);
      continue;
    }
    const size_t index = candidates[0];
    if (candidates.size() > 1) {
      return MakeError(ErrorCode::kInvalidInput,
                       fmt::format("columns {} and {} ({} and {}) both match {}; rename one",
                                   index + 1, candidates[1] + 1, QuoteText(labels[index]),
                                   QuoteText(labels[candidates[1]]), QuoteText(name)));
    }
    if (ListSigns(labels[index]) != ListSigns(name)) {
      return MakeError(ErrorCode::kInvalidInput,
                       fmt::format("column {} may be {} or a column with another sign; use the "
                                   "exact name (in R, pass check.names = FALSE)",
                                   QuoteText(labels[index]), QuoteText(name)));
    }
    if (names_by_label[index] != nullptr && *names_by_label[index] != name) {
      return MakeError(ErrorCode::kInvalidInput,
                       fmt::format("column {} matches both {} and {}; use the exact names",
                                   QuoteText(labels[index]), QuoteText(*names_by_label[index]),
                                   QuoteText(name)));
    }
    names_by_label[index] = &name;
    indexes.push_back(index);
  }
  if (missing_names.empty()) return indexes;
  return MakeError(ErrorCode::kInvalidInput,
                   fmt::format("there is no column {}; the columns are {}",
                               FormatColumnNames(missing_names), FormatColumnNames(labels)));
}

size_t CountMatchingColumns(std::span<const std::string> names,
                            std::span<const std::string> labels) {
  const LabelIndex label_index(labels);
  return std::count_if(names.begin(), names.end(), [&](const std::string& name) {
    return !label_index.FindCandidates(name).empty();
  });
}

absl::Status CheckColumnOrder(std::span<const std::string> labels) {
  // Two labels such as "CD8" and "CD4" among others are names, not a sequence.
  const size_t min_sequence_length = std::min<size_t>(3, labels.size());
  std::vector<NumberedLabel> splits;
  std::map<std::string, std::vector<size_t>> sequences;
  for (const std::string& label : labels) {
    const NumberedLabel& split = splits.emplace_back(SplitNumbers(label));
    if (!split.numbers.empty()) sequences[split.pattern].push_back(splits.size() - 1);
  }
  for (const auto& [pattern, indexes] : sequences) {
    const auto descent = std::adjacent_find(
        indexes.begin(), indexes.end(),
        [&](size_t left, size_t right) { return splits[left].numbers >= splits[right].numbers; });
    if (indexes.size() < min_sequence_length || descent == indexes.end()) continue;
    return MakeError(
        ErrorCode::kInvalidInput,
        fmt::format("column {} precedes {}, so the order by position differs from the order by "
                    "number; reorder the columns, or list `columns` in the circuit",
                    QuoteText(labels[descent[0]]), QuoteText(labels[descent[1]])));
  }
  return absl::OkStatus();
}

std::string NormalizeColumnName(std::string_view name) {
  std::string normalized = ConvertToLowerCase(NormalizeText(name));
  for (char& character : normalized) {
    if (character == '_' || character == '-' || character == '.') character = ' ';
  }
  return normalized;
}

std::vector<std::string> MakeDistinctNames(std::vector<std::string> names) {
  std::unordered_set<std::string> used_names(names.begin(), names.end());
  std::unordered_set<std::string> earlier_names;
  for (std::string& name : names) {
    if (earlier_names.insert(name).second) continue;
    int suffix = 1;
    while (!used_names.insert(fmt::format("{}.{}", name, suffix)).second) ++suffix;
    name = fmt::format("{}.{}", name, suffix);
  }
  return names;
}

std::string FormatColumnNames(std::span<const std::string> names) {
  constexpr size_t kMaxListedNames = 8;
  std::vector<std::string> quoted;
  for (const std::string& name : names.first(std::min(names.size(), kMaxListedNames))) {
    quoted.push_back(QuoteText(name));
  }
  std::string text = fmt::format("{}", fmt::join(quoted, ", "));
  if (names.size() > quoted.size()) {
    text += fmt::format(" and {} more", names.size() - quoted.size());
  }
  return text;
}

}  // namespace keylease::client
