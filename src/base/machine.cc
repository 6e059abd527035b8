#include "base/machine.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>

#include "absl/strings/numbers.h"
#include "base/file_io.h"

namespace keylease {

std::vector<uint32_t> GetAllowedCpus() {
  cpu_set_t mask{};
  if (sched_getaffinity(0, sizeof(mask), &mask) != 0) return {0};
  std::vector<uint32_t> cpus;
  for (uint32_t cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &mask)) cpus.push_back(cpu);
  }
  return cpus;
}

uint64_t GetMemoryLimitBytes() {
  uint64_t limit = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  for (const char* path :
       {"/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"}) {
    uint64_t group_limit = 0;
    if (absl::SimpleAtoi(ReadFile(path).value_or(""), &group_limit)) {
      limit = std::min(limit, group_limit);
    }
  }
  return limit;
}

}  // namespace keylease
