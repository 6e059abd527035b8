// Injects hardware faults into a simulated worker while it computes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <random>
#include <span>
#include <vector>

namespace keylease::test {

enum class InjectionPoint {
  // At an allocation, in any live block: a ciphertext, scratch space, a plaintext or a key.
  kBlockAllocation,
  // In a block of a key, plaintext or table, just before a checksum reads it.
  kChecksum,
  // In a ciphertext that was just serialized, before it gets its checksum.
  kSerialization,
  // In the header of an input, just before the task parses it.
  kInputParsing,
  // In a weight of a plan, just after it is parsed.
  kPlanParsing,
  // In a coefficient that the encoder's FFT has just computed.
  kEncoderFft,
};

// Acts on the thread that has created it, until it is destroyed. The linker redirects calls to it;
// see CMakeLists.txt.
class BitFlipInjector {
 public:
  // Flips a bit at occurrence `event_index` of `point`, counted from zero.
  BitFlipInjector(InjectionPoint point, size_t event_index);
  ~BitFlipInjector();

  size_t GetEventCount() const { return event_count_; }
  // Replaces the constructor's `event_index`, so that a flip can hit the blocks of earlier tasks.
  void ScheduleFlip(size_t event_index, uint64_t seed) {
    event_index_ = event_index;
    generator_.seed(seed);
  }

  // The rest is for the redirected calls. CountEvent returns whether to flip a bit now.
  bool CountEvent(InjectionPoint point);
  void FlipBit(std::span<uint64_t> words);
  void AddBlock(std::span<uint64_t> words);
  void RemoveBlock(const uint64_t* data);

 private:
  const InjectionPoint point_;
  size_t event_index_;
  size_t event_count_ = 0;
  std::mt19937_64 generator_;
  std::vector<std::span<uint64_t>> blocks_;
};

// Where a defective core sets one bit of every result.
enum class DefectSite { kNone, kEncoderNtt, kEncoderFft };

// Acts on the thread that has created it, until it is destroyed.
class RepeatingDefect {
 public:
  explicit RepeatingDefect(DefectSite site);
  ~RepeatingDefect();
};

}  // namespace keylease::test
