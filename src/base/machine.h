// The resources that this process may use.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <vector>

namespace keylease {

// The CPUs in the calling thread's affinity mask.
std::vector<uint32_t> GetAllowedCpus();

// What the calling thread has used.
std::chrono::nanoseconds GetThreadCpuTime();

// The physical memory, or the least limit of the process's control group and its ancestors if that
// is lower. A test passes its own `root_directory`, which contains proc and sys.
uint64_t GetMemoryLimitBytes(const std::filesystem::path& root_directory = "/");

}  // namespace keylease
