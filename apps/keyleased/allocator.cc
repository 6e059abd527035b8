#include "apps/keyleased/allocator.h"

#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <string>

namespace keylease::daemon {

void MaybeRestartWithJemalloc(char** arguments) {
  const std::string library = KEYLEASE_JEMALLOC_PATH;
  const char* const variable = std::getenv("LD_PRELOAD");
  const std::string preloaded = variable != nullptr ? variable : "";
  if (const std::string prefix = library + " "; !library.empty() && preloaded.starts_with(prefix)) {
    // A gateway's compiler processes have a limit on their data, which jemalloc would waste.
    setenv("LD_PRELOAD", preloaded.substr(prefix.size()).c_str(), 1);
    return;
  }
  std::error_code error;
  const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error || preloaded.find("jemalloc") != std::string::npos ||
      access(library.c_str(), R_OK) != 0) {
    return;
  }
  setenv("LD_PRELOAD", (library + " " + preloaded).c_str(), 1);
  // With huge pages, the event loop takes fewer page faults and TLB misses. Each arena adds some.
  setenv("MALLOC_CONF", "thp:always,metadata_thp:always,narenas:4", 0);
  execv(program.c_str(), arguments);
}

}  // namespace keylease::daemon
