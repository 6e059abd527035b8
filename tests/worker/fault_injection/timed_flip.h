// Flips one bit of a computing task from a timer's signal. For a process with one thread.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <string_view>

namespace keylease::test {

enum class FlipSite {
  // A limb that was allocated before ScheduleFlip: a key, a constant, a table or a check's weights.
  kCachedLimb,
  kTaskLimb,
  // What the task has allocated with `new`: any object alike, or any byte alike.
  kHeapObject,
  kHeapByte,
  kStack,
  kGeneralRegister,
  kVectorRegister,
};
inline constexpr std::array<std::string_view, 7> kFlipSiteNames = {
    "cached limb", "task limb",        "heap object",    "heap byte",
    "stack",       "general register", "vector register"};

// The flip comes once tasks have computed for `delay`. Call it once per process.
void ScheduleFlip(FlipSite site, std::chrono::nanoseconds delay, uint64_t seed);
bool HasFlipped();
// Since ScheduleFlip.
std::chrono::nanoseconds GetComputeTime();

}  // namespace keylease::test
