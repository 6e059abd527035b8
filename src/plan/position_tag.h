// The tags that tie each ciphertext to its position in a job.
//
// The client tags each input, the executor passes the tags on, and a sum over the batch adds them.
// So the client can tell a result from that of another chunk or block, and a complete sum from one
// that lacks or repeats a chunk, even if the ciphertext has no room for a known answer.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "ckks/evaluator/tag.h"
#include "keylease/v1/plan.pb.h"
#include "plan/merge/record_range.h"

namespace keylease::plan {

// The sum of the tags of `count` chunks from `first_index` on. Stored batches depend on it.
inline ckks::Tag GetChunkTag(uint64_t first_index, uint64_t count = 1) {
  // Coprime to the tags' modulus, and larger than most plans' count of values.
  constexpr uint64_t kChunkStride = 40'507;
  return ckks::Tag::FromInteger((count * first_index + count * (count + 1) / 2) * kChunkStride);
}

// What a value's tag adds to that of its chunks. An addend of a sum over the batch adds nothing.
inline uint32_t GetTagOffset(const v1::Plan& plan, uint32_t value_index) {
  return plan.values(value_index).is_summed_over_batch() ? 0 : value_index;
}

inline ckks::Tag AddRangeToTag(ckks::Tag tag, RecordRange range) {
  // The tags' modulus is prime, so a change of only the offset or the width changes the tag.
  constexpr int64_t kOffsetStride = 25'031;
  constexpr int64_t kWidthStride = 15'467;
  return tag.Shift(range.offset * kOffsetStride + range.width * kWidthStride);
}

// The tag of an input or output block that is computed from `chunk_count` chunks.
template <typename Port>
ckks::Tag GetBlockTag(const Port& block, uint64_t first_chunk_index, uint64_t chunk_count = 1) {
  return GetChunkTag(first_chunk_index, chunk_count).Shift(block.value_index());
}

// The same for a job with the record range `range`, in its inputs and in a result that was not
// merged.
template <typename Port>
ckks::Tag GetJobTag(const v1::Plan& plan, RecordRange range, const Port& block,
                    uint64_t first_chunk_index, uint64_t chunk_count = 1) {
  const ckks::Tag tag = GetBlockTag(block, first_chunk_index, chunk_count);
  return plan.has_record_ranges() ? AddRangeToTag(tag, range) : tag;
}

// The tag of an output block of a merged plan, for the member with the result range `range`. The
// padding of any other range would look like a result.
inline ckks::Tag GetSplitTag(const v1::PlanOutput& block, std::string_view job_id,
                             uint32_t merged_plan_index, RecordRange range) {
  constexpr int64_t kRadix = 257;
  int64_t hash = merged_plan_index + 1;
  for (const char character : job_id) {
    hash = (hash * kRadix + static_cast<uint8_t>(character)) % ckks::Tag::kModulus;
  }
  return AddRangeToTag(GetBlockTag(block, 0), range).Shift(hash);
}

// The sum of the 32-bit words of `bytes`, and of the bytes that remain.
inline uint64_t SumWords(std::string_view bytes) {
  uint64_t sum = 0;
  size_t offset = 0;
  for (uint32_t word = 0; offset + sizeof(word) <= bytes.size(); offset += sizeof(word)) {
    std::memcpy(&word, &bytes[offset], sizeof(word));
    sum += word;
  }
  for (; offset < bytes.size(); ++offset) sum += static_cast<uint8_t>(bytes[offset]);
  return sum;
}

// The tag of a serialized result, which also covers its bytes after the tag itself. A flipped bit
// changes their sum by a power of two, which the tags' modulus does not divide.
inline ckks::Tag AddResultChecksum(ckks::Tag tag, std::string_view bytes) {
  constexpr size_t kTagEndOffset = 8;
  const uint64_t sum = SumWords(bytes.substr(std::min(kTagEndOffset, bytes.size())));
  return tag.Shift(static_cast<int64_t>(sum % ckks::Tag::kModulus));
}

// What the ciphertext at `index` adds to EncryptedValue.checksum. Stored batches depend on it.
inline uint64_t ComputeChecksumTerm(uint64_t index, std::string_view ciphertext) {
  return (2 * index + 1) * SumWords(ciphertext);
}

}  // namespace keylease::plan
