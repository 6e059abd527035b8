// The `keyleased` program: one node of a cluster.
#include <CLI/CLI.hpp>
#include <iostream>

#include "apps/keyleased/allocator.h"
#include "apps/keyleased/run_node.h"
#include "base/decimal_options.h"
#include "base/process_tuning.h"
#include "gateway/compiler_process.h"
#include "runtime/asio/name_resolver.h"

int main(int argument_count, char** arguments) {
  keylease::ReserveStandardDescriptors();
  if (argument_count == 3 &&
      std::string_view(arguments[1]) == keylease::gateway::kCompilerProcessOption) {
    return keylease::gateway::ServeCompilation(std::strtoull(arguments[2], nullptr, 10));
  }
  keylease::daemon::DaemonOptions options;
  CLI::App app("Runs one Keylease node until it gets SIGTERM", "keyleased");
  app.set_version_flag("--version", KEYLEASE_VERSION);
  app.add_option("ROLE", options.role, "The node's role")
      ->required()
      ->check(CLI::IsMember({"gateway", "coordinator", "worker", "store", "metadata"}));
  app.add_option("--config", options.config_path, "The node's config.json")->required();
  app.add_option("--pid-file", options.pid_path, "A file to keep locked, with the pid in it");
  app.add_option("--rotate-log", options.log_path,
                 "Rotate this file, to which the output is redirected");
  app.add_flag("--detach", options.detach, "Continue in the background once started");
  app.add_option("--exit-with-pid", options.watched_pid, "Stop when this process has ended")
      ->check(CLI::PositiveNumber);
  keylease::cli::RequireDecimalNumbers(app);
  CLI11_PARSE(app, argument_count, arguments);
  if (options.role == "coordinator" || options.role == "gateway" || options.role == "store") {
    keylease::daemon::MaybeRestartWithJemalloc(arguments);
  }
  if (options.role == "worker") keylease::daemon::MaybeRestartWithThreadCaches(arguments);
  keylease::ApplyResolverOptions();

  const absl::Status status = keylease::daemon::RunNode(options);
  if (!status.ok()) std::cerr << "keyleased: " << status.message() << "\n";
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}
