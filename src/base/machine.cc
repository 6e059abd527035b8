#include "base/machine.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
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

std::chrono::nanoseconds GetThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

uint64_t GetMemoryLimitBytes(const std::filesystem::path& root_directory) {
  uint64_t limit = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  // Applies the limits of `group` and of its ancestors. A file without a number means no limit.
  const auto apply_limits = [&](const std::filesystem::path& hierarchy, std::filesystem::path group,
                                const char* file_name) {
    for (group = group.relative_path();; group = group.parent_path()) {
      uint64_t group_limit = 0;
      if (absl::SimpleAtoi(ReadFile(root_directory / hierarchy / group / file_name).value_or(""),
                           &group_limit)) {
        limit = std::min(limit, group_limit);
      }
      if (group.empty()) return;
    }
  };
  // Each line is "ID:CONTROLLERS:PATH". Version 2 of control groups names no controller.
  const std::string groups = ReadFile(root_directory / "proc/self/cgroup").value_or("");
  for (const absl::string_view line : absl::StrSplit(groups, '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    if (fields[1].empty()) apply_limits("sys/fs/cgroup", fields[2], "memory.max");
    if (fields[1] == "memory")
      apply_limits("sys/fs/cgroup/memory", fields[2], "memory.limit_in_bytes");
  }
  return limit;
}

}  // namespace keylease
