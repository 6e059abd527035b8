// Registration and execution of the `keylease` commands, with uniform output and errors.
#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <utility>
#include <vector>

#include "absl/status/statusor.h"

namespace keylease::cli {

using Json = nlohmann::ordered_json;

// Whether the running command has the flag --json.
bool IsJsonOutput();

// What a command prints on standard output: `json` with --json, otherwise `text`.
struct CommandOutput {
  Json json = Json::object();
  // Complete lines.
  std::string text;
  // A command that has a report although it failed sets this. It is added to the output.
  absl::Status error;
};

using CommandResult = absl::StatusOr<CommandOutput>;

// A command and the struct that its options are bound to.
template <typename Options>
struct Command {
  CLI::App& app;
  Options& options;
};

// Example:
//   auto [app, options] = registry.AddCommand("cluster", "up", "Start a cluster", RunClusterUp);
//   app.add_option("DIR", options.directory, "The cluster directory")->required();
class CommandRegistry {
 public:
  CommandRegistry();

  void AddGroup(const std::string& name, const std::string& description);

  // Adds `keylease GROUP NAME`, or `keylease NAME` if `group` is empty, with the flag --json.
  template <typename Options>
  Command<Options> AddCommand(const std::string& group, const std::string& name,
                              const std::string& description,
                              CommandResult (*run)(const Options&)) {
    auto options = std::make_shared<Options>();
    return {AddHandler(group, name, description, [options, run] { return run(*options); }),
            *options};
  }

  // Adds `keylease NAME`, which replaces this process by `program` with the same arguments.
  void AddExternalCommand(const std::string& name, const std::string& description,
                          const std::string& program);

  // Parses the arguments, runs the command and prints its output or error. Returns the exit code:
  // 0 for success, 2 for invalid arguments, 75 for a retryable error and 1 for any other.
  int Run(int argument_count, const char* const* arguments);

 private:
  using Handler = std::function<CommandResult()>;

  CLI::App& AddHandler(const std::string& group, const std::string& name,
                       const std::string& description, Handler handler);

  CLI::App root_;
  // The program's name and arguments, during Run.
  std::vector<std::string> arguments_;
  std::vector<std::pair<const CLI::App*, Handler>> handlers_;
};

// Adds an option that takes a byte count or a value such as 64MiB.
CLI::Option* AddByteSizeOption(CLI::App& app, const std::string& name, uint64_t& byte_count,
                               const std::string& description);
CLI::Option* AddByteSizeOption(CLI::App& app, const std::string& name,
                               const std::function<void(uint64_t)>& set_byte_count,
                               const std::string& description);

// Adds --parameters, which takes the name of a parameter set.
CLI::Option* AddParametersOption(CLI::App& app, std::string& name);

}  // namespace keylease::cli
