// Runs the `keylease` program as a user does.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>

#include "base/file_io.h"
#include "tests/support/program_directory.h"
#include "tests/support/test_authority.h"

namespace keylease::cli {

// Commands run in a temporary directory. Their `arguments` are split by the shell.
class CommandTest : public ::testing::Test {
 protected:
  void SetHome(const std::filesystem::path& home) { home_ = home; }
  std::filesystem::path GetPath(const std::string& name) const {
    return directory_.GetPath() / name;
  }

  void WriteText(const std::string& name, std::string_view text) const {
    ASSERT_TRUE(WriteFileAtomically(GetPath(name), text).ok());
  }
  std::string ReadText(const std::string& name) const { return ReadFile(GetPath(name)).value(); }

  // Returns the exit code of a shell script, in which `keylease` is the program under test.
  int RunShell(const std::string& script) const {
    const int status =
        std::system(fmt::format("cd '{}' && export KEYLEASE_HOME='{}' PATH='{}':\"$PATH\" && {}",
                                directory_.GetPath().string(), home_.string(),
                                test::GetProgramDirectory().string(), script)
                        .c_str());
    return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  }

  // Returns standard output. Thread-safe.
  std::string RunText(const std::string& arguments, bool expect_success = true) const {
    const std::string output_name = fmt::format("standard-output-{}", gettid());
    const int status = RunShell(fmt::format("keylease {} > {}", arguments, output_name));
    std::string output = ReadText(output_name);
    EXPECT_EQ(status == 0, expect_success) << arguments << "\n" << output;
    return output;
  }

  nlohmann::json RunJson(const std::string& arguments) const {
    return nlohmann::json::parse(RunText(arguments + " --json"));
  }

  void ExpectFailure(const std::string& arguments, std::string_view code,
                     const std::string& message_part = "") const {
    nlohmann::json error = nlohmann::json::parse(RunText(arguments + " --json", false))["error"];
    EXPECT_EQ(error["code"], code) << arguments << "\n" << error;
    EXPECT_THAT(error["message"].get<std::string>(), ::testing::HasSubstr(message_part));
  }

 private:
  const test::TemporaryDirectory directory_;
  std::filesystem::path home_;
};

// The circuit "score": y = a + 2 b + 1, for a and b in [0, 10].
inline constexpr char kScoreCircuit[] = R"({
  "name": "score", "max_error": 0.001,
  "inputs": [{"name": "x", "length": 2, "columns": ["a", "b"], "min": 0, "max": 10}],
  "nodes": [{"name": "y", "op": "affine", "inputs": ["x"], "weights": [[1, 2]], "bias": 1}],
  "outputs": ["y"]})";

}  // namespace keylease::cli
