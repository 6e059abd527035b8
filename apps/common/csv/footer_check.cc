#include "apps/common/csv/footer_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "apps/common/csv/number_format.h"
#include "base/identifiers.h"
#include "base/status.h"

namespace keylease::cli {
namespace {

// These limit the memory.
constexpr size_t kMaxTextCount = 1024;
constexpr size_t kMaxTextSize = 128;

// The messages of one word, which no punctuation tells from a category: farewells, statuses and the
// command tags of SQL.
constexpr std::string_view kStatusWords[] = {
    "bye",      "goodbye",   "exit",      "quit",        "go",    "ok",       "done",
    "end",      "eof",       "success",   "succeeded",   "error", "finished", "begin",
    "commit",   "rollback",  "savepoint", "release",     "set",   "reset",    "vacuum",
    "analyze",  "do",        "call",      "deallocate",  "grant", "revoke",   "prepare",
    "executed", "committed", "closed",    "disconnected"};

// These begin the usual categories of several words, such as "Not stated". A word that is missing
// here costs a refusal, not an answer.
constexpr std::string_view kCategoryWords[] = {"not",     "non",    "other",
                                               "unknown", "prefer", "declined"};

bool ContainsWord(std::span<const std::string_view> words, std::string_view text) {
  return std::ranges::any_of(words, [text](std::string_view word) {
    return std::ranges::equal(word, text, {}, {}, absl::ascii_tolower);
  });
}

}  // namespace

FooterCheck::Marks FooterCheck::FindMarks(std::string_view text) {
  // Stands for the characters from U+0800 on, whose scripts may write a sentence without spaces.
  constexpr unsigned char kWideCharacter = 0xE0;
  Marks marks;
  for (size_t index = 0; index < text.size(); ++index) {
    const auto byte = static_cast<unsigned char>(text[index]);
    if (byte >= kWideCharacter) marks.set(kWideCharacter);
    if (!absl::ascii_isascii(byte) || absl::ascii_isalnum(byte)) continue;
    // As in "E11.9", "non-binary", "not_stated", "Crohn's" and "AB+".
    const bool is_part_of_word =
        index > 0 && (byte == '+' || byte == '-' ||
                      (index + 1 < text.size() && absl::StrContains("._'/", text[index])));
    if (!is_part_of_word) marks.set(byte);
  }
  return marks;
}

void FooterCheck::AddSkippedRow(const CsvRow& row, QueryLine line) {
  follows_empty_row_ |= line == QueryLine::kNone;
  has_rule_ |= line == QueryLine::kPlainRule || line == QueryLine::kJoinedRule;
  if (line != QueryLine::kFooter) return;
  if (first_trailing_row_ && !follows_footer_ && row.GetWidth() == 1) {
    // A count decides whether the rows above it are records. A colon may precede a time instead.
    const std::string& text = row.cells[0];
    const uint64_t min_count = first_trailing_row_->record_count;
    if (text.find(':') == std::string::npos &&
        ContainsRowCount(text, record_count_, record_count_)) {
      message_.reset();
    } else if (!message_ && !ContainsRowCount(text, record_count_, UINT64_MAX) &&
               ContainsRowCount(text, min_count, record_count_ - 1)) {
      message_ = last_trailing_row_;
    }
  }
  follows_footer_ = true;
}

void FooterCheck::AddRecord(const CsvRow& row, uint64_t empty_record_count) {
  const std::string& cell = row.cells[0];
  const bool is_record = row.GetWidth() > 1 || layout_.IsCategory(0, cell) || IsDataCell(cell);
  if (!is_record) {
    last_trailing_row_ = {row.number, cell, record_count_};
    if (!first_trailing_row_) first_trailing_row_ = last_trailing_row_;
    if (!message_ && MayBeMessage(cell, empty_record_count)) message_ = last_trailing_row_;
  }
  trailing_marks_ |= FindMarks(cell);
  if (record_texts_.size() + trailing_texts_.size() < kMaxTextCount &&
      cell.size() <= kMaxTextSize && !record_texts_.contains(cell)) {
    trailing_texts_.insert(cell);
  }
  record_count_ += empty_record_count + 1;
  follows_empty_row_ = false;
  if (!is_record) return;
  record_marks_ = trailing_marks_;
  record_texts_.merge(trailing_texts_);
  follows_footer_ = false;
  first_trailing_row_.reset();
  message_.reset();
}

bool FooterCheck::MayBeMessage(const std::string& text, uint64_t empty_record_count) const {
  if (follows_footer_) return true;
  if (record_texts_.contains(text)) return false;
  Marks marks = FindMarks(text);
  if (ContainsWord(kCategoryWords, text.substr(0, text.find(' ')))) marks.reset(' ');
  // Clients draw a rule below the header, and print an empty line above a message.
  const bool has_unusual_marks =
      has_rule_ || follows_empty_row_ ? marks.any() : (marks & ~record_marks_).any();
  return has_unusual_marks || ContainsWord(kStatusWords, text) ||
         ContainsRowCount(text, record_count_, record_count_ + empty_record_count);
}

absl::Status FooterCheck::Finish() const {
  if (!message_) return absl::OkStatus();
  return MakeError(
      ErrorCode::kInvalidInput,
      fmt::format("row {} has {}, which may be a database client's footer or an unknown "
                  "category; remove it, or pass --no-summary-rows for a record",
                  message_->row_number, QuoteText(message_->text)));
}

}  // namespace keylease::cli
