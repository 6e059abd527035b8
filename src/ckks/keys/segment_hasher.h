// The digest of a key segment. See journal/decisions/key-generation.md.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/digest.h"
#include "ckks/ring/context.h"

namespace keylease::ckks {

// In this version of the key format, a segment's digest is its SHA-256.
inline constexpr uint32_t kFirstKeyFormatVersion = 1;
// In later ones, it is the SHA-256 of the SHA-256 of each piece, so that vector code can hash 16
// pieces at once. The last piece may be shorter.
inline constexpr size_t kSegmentPieceBytes = 8192;
// This version added hybrid keys.
inline constexpr uint32_t kFirstHybridKeyVersion = 3;
inline constexpr uint32_t kKeyFormatVersion = 3;

// Fastest if each update has many pieces. Not thread-safe.
class SegmentHasher {
 public:
  SegmentHasher(InstructionSet instruction_set, uint32_t format_version);

  void Update(std::string_view bytes);
  // Returns the digest, and starts the next segment.
  std::string Finish();

 private:
  void HashWholePieces(std::string_view bytes);

  InstructionSet instruction_set_;
  bool has_pieces_;
  Hasher hasher_;
  std::string partial_piece_;
};

std::string ComputeSegmentDigest(InstructionSet instruction_set, uint32_t format_version,
                                 std::string_view segment);

}  // namespace keylease::ckks
