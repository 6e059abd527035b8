// The child process in which a gateway compiles.
#include "gateway/compiler_process.h"

#include <gtest/gtest.h>

#include <fstream>

#include "build_paths.h"
#include "gateway/compilation.h"
#include "tests/cluster/test_tenant.h"
#include "tests/support/test_authority.h"

namespace keylease::test {
namespace {

constexpr char kProgram[] = KEYLEASE_PROGRAM_DIRECTORY "/keyleased";
constexpr uint64_t kMemoryLimitBytes = 128 << 20;

v1::CompilationRequest MakeRequest(const std::string& circuit_json) {
  v1::CompilationRequest request;
  request.set_circuit_json(circuit_json);
  *request.mutable_parameters() = ckks::ParameterChoice().ToProto();
  return request;
}

TEST(CompilerProcessTest, GivesTheResponseOfTheCompiler) {
  v1::CompilationRequest request = MakeRequest(kRiskCircuit);
  const v1::CompilationResponse selected =
      gateway::RunCompilerProcess(kProgram, request, kMemoryLimitBytes).value();
  request.mutable_plan();
  EXPECT_THAT(
      FromErrorProto(gateway::RunCompilerProcess(kProgram, request, kMemoryLimitBytes)->error()),
      HasCode(ErrorCode::kMissingKey));
  *request.mutable_keys() = selected.selection().keys();
  const std::string plan =
      gateway::RunCompilerProcess(kProgram, request, kMemoryLimitBytes)->plan();
  EXPECT_FALSE(plan.empty());
  EXPECT_TRUE(plan == gateway::ExecuteCompilation(request).plan());
}

TEST(CompilerProcessTest, CompilesAfterAnInstallationHasRemovedItsLibraries) {
  const TemporaryDirectory directory;
  const std::filesystem::path program = directory.GetPath() / "keyleased";
  // The message and the exit code of the dynamic loader.
  std::ofstream(program)
      << "#!/bin/sh\necho 'error while loading shared libraries' >&2\nexit 127\n";
  std::filesystem::permissions(program, std::filesystem::perms::owner_all);
  const v1::CompilationRequest request = MakeRequest(kRiskCircuit);
  const auto response = gateway::RunCompilerProcess(program, request, kMemoryLimitBytes);
  ASSERT_EQ(response.status(), absl::OkStatus());
  EXPECT_TRUE(response->has_selection());
  EXPECT_EQ(response->SerializeAsString(),
            gateway::ExecuteCompilation(request).SerializeAsString());
}

TEST(CompilerProcessTest, IsKilledOnlyIfItUsesNoCpuTime) {
  const TemporaryDirectory directory;
  const std::filesystem::path program = directory.GetPath() / "keyleased";
  const auto run_after = [&](const std::string& command, std::chrono::seconds idle_timeout) {
    std::ofstream(program) << "#!/bin/bash\n" << command << "\nexec " << kProgram << " \"$@\"\n";
    std::filesystem::permissions(program, std::filesystem::perms::owner_all);
    return gateway::RunCompilerProcess(program, MakeRequest(kRiskCircuit), kMemoryLimitBytes,
                                       idle_timeout)
        .status();
  };
  EXPECT_THAT(run_after("kill -STOP $$", std::chrono::seconds(1)), HasCode(ErrorCode::kOverloaded));
  EXPECT_EQ(run_after("while ((SECONDS < 8)); do :; done", std::chrono::seconds(5)),
            absl::OkStatus());
}

TEST(CompilerProcessTest, IsAbandonedIfItDoesNotEndAfterItsKill) {
  const TemporaryDirectory directory;
  const std::filesystem::path program = directory.GetPath() / "keyleased";
  // A parent learns of a traced process's end only after the tracer, which here never waits. The
  // tracer removes the program after a minute, unless the test's end has done so.
  std::ofstream(program) << R"(#!/usr/bin/python3
import ctypes, os, signal, sys, time
PR_SET_PTRACER, PTRACE_SEIZE = 0x59616D61, 0x4206
libc = ctypes.CDLL(None)
libc.prctl(PR_SET_PTRACER, ctypes.c_long(-1), 0, 0, 0)
if os.fork() > 0:
    signal.pause()
libc.ptrace(PTRACE_SEIZE, os.getppid(), None, None)
deadline = time.monotonic() + 60
while os.path.exists(sys.argv[0]) and time.monotonic() < deadline:
    time.sleep(0.1)
os.remove(sys.argv[0])
)";
  std::filesystem::permissions(program, std::filesystem::perms::owner_all);
  EXPECT_THAT(gateway::RunCompilerProcess(program, MakeRequest(kRiskCircuit), kMemoryLimitBytes,
                                          std::chrono::seconds(1))
                  .status(),
              HasCode(ErrorCode::kOverloaded));
  EXPECT_TRUE(std::filesystem::exists(program));
}

TEST(CompilerProcessTest, EndsAtItsMemoryLimit) {
  // NOLINTNEXTLINE(misc-redundant-expression): without a sanitizer, both expand to 0.
  if (__has_feature(address_sanitizer) || __has_feature(thread_sanitizer)) {
    GTEST_SKIP() << "a sanitized process has no memory limit";
  }
  const v1::CompilationRequest request = MakeRequest(R"({
    "name": "large", "inputs": [{"name": "x", "length": 1048576, "min": 0, "max": 1}],
    "nodes": [{"name": "y", "op": "sigmoid", "inputs": ["x"]}], "outputs": ["y"]})");
  EXPECT_THAT(gateway::RunCompilerProcess(kProgram, request, kMemoryLimitBytes).status(),
              HasCode(ErrorCode::kLimitExceeded));
}

}  // namespace
}  // namespace keylease::test
