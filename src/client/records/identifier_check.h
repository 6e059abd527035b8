// Finds a row without an identifier in a table whose records have one. A summary belongs to no
// patient, so this holds whatever its values, their rounding and the order of the rows are.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_set>
#include <vector>

namespace keylease::client {

// Sees every cell of one column once, in constant memory. The column has identifiers if most of its
// cells have one form, such as that of "P0017", or are pseudonyms of one size, and are distinct or
// declared to be identifiers.
class IdentifierCheck {
 public:
  struct Cell {
    uint64_t row_number = 0;
    std::string text;
  };

  explicit IdentifierCheck(bool is_declared) : is_declared_(is_declared) {}

  void AddCell(uint64_t row_number, std::string_view text);

  bool HasIdentifiers() const { return FindIdentifierForm() != nullptr || FindPseudonymSize() > 0; }
  // Returns the first cell that is empty, a word, a phrase, or the concatenation of identifiers
  // that pandas computes as their sum. Requires HasIdentifiers.
  std::optional<Cell> FindUnidentifiedCell() const;

 private:
  // The cells with one result of GetLabelForm, or with one size.
  struct FormCells {
    void Add(uint64_t row_number, std::string_view text);

    Cell first_cell;
    uint64_t count = 0;
    // Of the first cells. Cleared once one repeats.
    std::unordered_set<size_t> hashes;
    bool is_distinct = true;
    std::string last_text;
    bool is_ascending = true;
  };

  const std::string* FindIdentifierForm() const;
  // Returns 0 if the cells are no pseudonyms.
  size_t FindPseudonymSize() const;
  // Whether `text` may start or end with one of the pseudonyms of `size` bytes.
  bool MayContainPseudonym(std::string_view text, size_t size) const;

  bool is_declared_;
  uint64_t cell_count_ = 0;
  std::map<std::string, FormCells> cells_by_form_;
  std::map<size_t, FormCells> cells_by_size_;
  uint64_t pseudonym_count_ = 0;
  // The first cells that have the form of a SHA-256 digest, as two MD5 digests do.
  std::vector<Cell> digest_cells_;
};

}  // namespace keylease::client
