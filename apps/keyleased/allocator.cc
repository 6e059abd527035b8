#include "apps/keyleased/allocator.h"

#include <sys/auxv.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <string>

namespace keylease::daemon {
namespace {

// Returns only after a failure.
void RestartProgram(char** arguments) {
  std::error_code error;
  const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe", error);
  if (!error) execv(program.c_str(), arguments);
}

}  // namespace

void MaybeRestartWithJemalloc(char** arguments) {
  const std::string library = KEYLEASE_JEMALLOC_PATH;
  const char* const variable = std::getenv("LD_PRELOAD");
  const std::string preloaded = variable != nullptr ? variable : "";
  if (const std::string prefix = library + " "; !library.empty() && preloaded.starts_with(prefix)) {
    // A gateway's compiler processes have a limit on their data, which jemalloc would waste.
    setenv("LD_PRELOAD", preloaded.substr(prefix.size()).c_str(), 1);
    return;
  }
  if (preloaded.find("jemalloc") != std::string::npos || access(library.c_str(), R_OK) != 0) {
    return;
  }
  setenv("LD_PRELOAD", (library + " " + preloaded).c_str(), 1);
  // With huge pages, the event loop takes fewer page faults and TLB misses. Each arena adds some.
  setenv("MALLOC_CONF", "thp:always,metadata_thp:always,narenas:4", 0);
  RestartProgram(arguments);
}

void MaybeRestartWithThreadCaches(char** arguments) {
  // A privileged program ignores the variable, and glibc removes it.
  if (getauxval(AT_SECURE) != 0) return;
  const char* const variable = std::getenv("GLIBC_TUNABLES");
  const std::string tunables = variable != nullptr ? std::string(":") + variable : "";
  if (tunables.find("glibc.malloc.tcache_count") != std::string::npos) return;
  // Without fast bins, a large allocation need not merge small chunks while it holds the lock.
  setenv("GLIBC_TUNABLES",
         ("glibc.malloc.tcache_count=64:glibc.malloc.mxfast=0" + tunables).c_str(), 1);
  RestartProgram(arguments);
}

}  // namespace keylease::daemon
