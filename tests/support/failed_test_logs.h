// Keeps the logs that a failed test would delete with its temporary directory.
#pragma once

#include <gtest/gtest.h>

#include <exception>
#include <filesystem>
#include <iostream>

namespace keylease::test {

// If the running test has failed, copies each logs/ below `directory` to "`directory`-logs".
inline void KeepLogsOfFailedTest(const std::filesystem::path& directory) {
  namespace fs = std::filesystem;
  if (!testing::Test::HasFailure() && std::uncaught_exceptions() == 0) return;
  const fs::path output_directory = directory.string() + "-logs";
  std::error_code error;
  for (fs::recursive_directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    if (entry->path().parent_path().filename() != "logs") continue;
    const fs::path path = output_directory / entry->path().lexically_relative(directory);
    fs::create_directories(path.parent_path(), error);
    fs::copy_file(entry->path(), path, error);
  }
  if (fs::exists(output_directory, error)) {
    std::cerr << "The nodes' logs are in " << output_directory << "\n";
  }
}

}  // namespace keylease::test
