// The resources that this process may use.
#pragma once

#include <cstdint>
#include <vector>

namespace keylease {

// The CPUs in the calling thread's affinity mask.
std::vector<uint32_t> GetAllowedCpus();

// The physical memory, or the control group's limit if that is lower.
uint64_t GetMemoryLimitBytes();

}  // namespace keylease
