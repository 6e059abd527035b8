// Finds, and optionally overwrites, many byte strings in files and in other processes' memory.
// A search that overwrites nothing also decompresses every Zstandard frame that it finds.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

namespace keylease::faults {

struct Pattern {
  std::string label;
  // At least eight bytes.
  std::string bytes;
  // Empty, or as long as `bytes`.
  std::string replacement;
};

struct SearchReport {
  uint64_t searched_bytes = 0;
  // The label of a match in decompressed bytes ends with " in a Zstandard frame".
  std::map<std::string, uint64_t> match_counts_by_label;
};

// Returns 16 bytes from the middle of `bytes`, in hexadecimal. They identify random content.
std::string SampleBytes(std::string_view bytes);

class ByteSearch {
 public:
  explicit ByteSearch(std::vector<Pattern> patterns);

  // Searches a file, or all files below a directory. Files may disappear meanwhile.
  SearchReport SearchPath(const std::filesystem::path& path) const;
  // Searches the resident and swapped pages of the writable mappings.
  SearchReport SearchProcess(pid_t pid) const;

 private:
  // Eight bytes of a pattern that are compared first.
  struct Anchor {
    size_t pattern_index;
    size_t offset;
  };

  // Calls `visit` with the pattern and the offset of each match.
  void VisitMatches(std::string_view content,
                    const std::function<void(const Pattern&, size_t)>& visit) const;
  void SearchFrames(std::string_view content, SearchReport& report) const;
  void SearchFile(const std::filesystem::path& path, SearchReport& report) const;
  void SearchRange(int descriptor, uint64_t offset, uint64_t size, SearchReport& report) const;

  const std::vector<Pattern> patterns_;
  int open_flags_;
  std::unordered_multimap<uint64_t, Anchor> anchors_;
  // By hash of an anchor.
  std::vector<bool> anchor_filter_;
};

}  // namespace keylease::faults
