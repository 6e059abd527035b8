// Selects the memory allocator by role.
#pragma once

namespace keylease::daemon {

// Executes this program again with jemalloc preloaded, keeping the pid. Returns if jemalloc is
// already loaded or cannot be, which costs only speed. Call it before any thread starts.
//
// The event loops of coordinators and gateways free what other threads allocate, and spend 30 to
// 50% of their time in glibc's allocator. Linking jemalloc would impose it on workers too, whose
// resident set must follow their budgets. See journal/decisions/coordinator-scale.md.
void MaybeRestartWithJemalloc(char** arguments);

}  // namespace keylease::daemon
