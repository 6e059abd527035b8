// Selects the memory allocator by role.
#pragma once

namespace keylease::daemon {

// Executes this program again with jemalloc preloaded, keeping the pid. Returns if jemalloc is
// already loaded or cannot be, which costs only speed. Call it before any thread starts.
//
// Coordinators, gateways and stores free on one thread what another has allocated, and spend 20 to
// 50% of their time in glibc's allocator. Linking jemalloc would impose it on workers too, whose
// resident set must follow their budgets. See journal/decisions/coordinator-scale.md.
void MaybeRestartWithJemalloc(char** arguments);

// The same for a worker, with larger thread caches in glibc's allocator. Its threads share one
// arena, whose lock they would otherwise take for most allocations. A cache holds at most 2 MB.
void MaybeRestartWithThreadCaches(char** arguments);

}  // namespace keylease::daemon
