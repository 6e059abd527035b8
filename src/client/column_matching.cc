#include "client/column_matching.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <unordered_map>
#include <unordered_set>

#include "absl/strings/ascii.h"
#include "base/identifiers.h"
#include "base/status.h"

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
    std::erase_if(exact, [&](size_t index) { return labels_[index] != name; });
    if (!exact.empty()) return exact;
    const std::string r_name = MakeRName(name);
    std::vector<size_t> candidates = similar.empty() ? FindSimilar(r_name) : similar;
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
  std::unordered_set<std::string_view> reserved_labels(names.begin(), names.end());
  reserved_labels.insert(other_names.begin(), other_names.end());
  const LabelIndex label_index(labels);
  std::vector<size_t> indexes;
  std::vector<std::string> missing_names;
  std::vector<const std::string*> names_by_label(labels.size());
  for (const std::string& name : names) {
    std::vector<size_t> candidates = label_index.FindCandidates(name);
    std::erase_if(candidates, [&](size_t index) {
      return labels[index] != name && reserved_labels.contains(labels[index]);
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
  std::string normalized(name);
  for (char& character : normalized) {
    const bool is_separator = character == '_' || character == '-' || character == '.';
    character = is_separator ? ' ' : absl::ascii_tolower(character);
  }
  return normalized;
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
