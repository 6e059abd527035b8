// Runs one compilation in a child process, whose memory has a limit and whose failure is its own.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>

#include "absl/status/statusor.h"
#include "keylease/v1/compilation.pb.h"

namespace keylease::gateway {

// A program whose arguments are this and a number must return ServeCompilation of that number.
inline constexpr char kCompilerProcessOption[] = "--compile-with-memory-limit";
inline constexpr std::chrono::seconds kCompilerIdleTimeout{20};

// Blocks until `program` has exited. Fails with LIMIT_EXCEEDED if it needs more than
// `memory_limit_bytes`, and with OVERLOADED if it cannot start, if the kernel kills it, or if it is
// killed for using no CPU time during `idle_timeout`. If the shared libraries of `program` are
// gone, this process compiles instead, without the limit.
absl::StatusOr<v1::CompilationResponse> RunCompilerProcess(
    const std::string& program, const v1::CompilationRequest& request, uint64_t memory_limit_bytes,
    std::chrono::seconds idle_timeout = kCompilerIdleTimeout);

// Reads the request from standard input, and writes the response to standard output. Returns the
// process's exit code.
int ServeCompilation(uint64_t memory_limit_bytes);

}  // namespace keylease::gateway
