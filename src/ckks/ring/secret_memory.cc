#include "ckks/ring/secret_memory.h"

#include <cstring>

namespace keylease::ckks {

// AddressSanitizer would move the array off the stack.
[[gnu::noinline, gnu::no_sanitize_address]] StackWiper::~StackWiper() {
  // More than the deepest call of the kernels, which is the replacement of rejected seed values.
  constexpr size_t kWipedBytes = 32 << 10;
  char frames[kWipedBytes];
  explicit_bzero(frames, sizeof(frames));
}

}  // namespace keylease::ckks
