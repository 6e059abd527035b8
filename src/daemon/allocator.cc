#include "daemon/allocator.h"

#include <dlfcn.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <string>

namespace keylease::daemon {

void MaybeRestartWithJemalloc(char** arguments) {
  const std::string library = KEYLEASE_JEMALLOC_PATH;
  const char* const variable = std::getenv("LD_PRELOAD");
  const std::string preloaded = variable != nullptr ? variable : "";
  // A sanitizer brings its own allocator.
  const bool is_sanitized = dlsym(RTLD_DEFAULT, "__sanitizer_get_allocated_size") != nullptr;
  std::error_code error;
  const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error || is_sanitized || preloaded.find("jemalloc") != std::string::npos ||
      access(library.c_str(), R_OK) != 0) {
    return;
  }
  setenv("LD_PRELOAD", (library + " " + preloaded).c_str(), 1);
  execv(program.c_str(), arguments);
}

}  // namespace keylease::daemon
