#include "apps/common/command_registry.h"

#include <fmt/format.h>
#include <sysexits.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <new>
#include <string_view>
#include <system_error>

#include "base/byte_size.h"
#include "base/decimal_options.h"
#include "base/file_io.h"
#include "base/program.h"
#include "base/status.h"
#include "client/keys/secret_directory.h"

namespace keylease::cli {
namespace {

constexpr int kFailureExitCode = 1;
constexpr int kUsageExitCode = 2;
constexpr int kRetryableExitCode = EX_TEMPFAIL;

void PrintError(const absl::Status& error) {
  fmt::print(stderr, "error: {}: {}\n", GetErrorCodeName(GetErrorCode(error)),
             std::string(error.message()));
}

bool is_json_output = false;

// Returns whether the command succeeded and all of its output was written.
bool PrintOutput(CommandOutput output, bool as_json) {
  for (const std::string& notice : client::TakeNewSecretNotices()) {
    output.json["backup_notices"].push_back(notice);
    if (!as_json) fmt::print(stderr, "note: {}\n", notice);
  }
  if (as_json) {
    if (!output.error.ok()) {
      output.json["error"] = {{"code", GetErrorCodeName(GetErrorCode(output.error))},
                              {"message", std::string(output.error.message())}};
    }
    output.text = output.json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
  }
  if (std::fwrite(output.text.data(), 1, output.text.size(), stdout) != output.text.size() ||
      std::fflush(stdout) != 0) {
    PrintError(MakeFileError("write", "standard output", errno));
    return false;
  }
  if (!as_json && !output.error.ok()) PrintError(output.error);
  return output.error.ok();
}

int ReportResourceLimit(std::string_view problem, bool as_json) {
  PrintOutput({.error = MakeError(ErrorCode::kLimitExceeded,
                                  fmt::format("{}; raise the limits of this process (ulimit -v, "
                                              "ulimit -u)",
                                              problem))},
              as_json);
  return kFailureExitCode;
}

// Returns the innermost command that the arguments name, as in "keylease job status".
std::string GetCommandPath(const CLI::App& app) {
  const std::vector<CLI::App*> selected = app.get_subcommands();
  return selected.empty() ? app.get_name() : app.get_name() + " " + GetCommandPath(*selected[0]);
}

}  // namespace

bool IsJsonOutput() { return is_json_output; }

CommandRegistry::CommandRegistry()
    : root_("Runs CKKS circuits on encrypted patient records.", "keylease") {
  root_.set_version_flag("--version", "keylease " KEYLEASE_VERSION);
  root_.require_subcommand(0, 1);
  // These two may also precede the command.
  root_.add_flag("--json")->group("");
  root_
      .add_option_function<std::string>(
          "--home", [](const std::string& home) { setenv("KEYLEASE_HOME", home.c_str(), 1); })
      ->group("");
}

void CommandRegistry::AddGroup(const std::string& name, const std::string& description) {
  root_.add_subcommand(name, description);
}

CLI::App& CommandRegistry::AddHandler(const std::string& group, const std::string& name,
                                      const std::string& description, Handler handler) {
  CLI::App* parent = group.empty() ? &root_ : root_.get_subcommand(group);
  CLI::App* app = parent->add_subcommand(name, description);
  app->add_flag("--json")->description("Print one JSON object on standard output");
  handlers_.emplace_back(app, std::move(handler));
  return *app;
}

void CommandRegistry::AddExternalCommand(const std::string& name, const std::string& description,
                                         const std::string& program) {
  CLI::App* app = root_.add_subcommand(name, description)->prefix_command();
  // The other program prints the help.
  app->set_help_flag();
  handlers_.emplace_back(app, [this, program]() -> CommandResult {
    KL_ASSIGN_OR_RETURN(const std::filesystem::path path, FindCompanionProgram(program));
    arguments_[0] = path.string();
    execv(path.c_str(), MakeArgumentPointers(arguments_).data());
    return MakeFileError("execute", path, errno);
  });
}

int CommandRegistry::Run(int argument_count, const char* const* arguments) {
  arguments_.assign(arguments, arguments + argument_count);
  // Not taken from the parser, because a parse error must be printed as JSON too.
  const bool as_json = is_json_output =
      std::any_of(arguments, arguments + argument_count,
                  [](std::string_view argument) { return argument == "--json"; });
  std::string usage_error = "a subcommand is required";
  RequireDecimalNumbers(root_);
  try {
    root_.parse(argument_count, arguments);
    for (const auto& [app, handler] : handlers_) {
      if (!app->parsed()) continue;
      CommandResult result = handler();
      if (!result.ok()) result = CommandOutput{.error = result.status()};
      const bool is_retryable = IsRetryable(result->error);
      if (PrintOutput(*std::move(result), as_json)) return 0;
      return is_retryable ? kRetryableExitCode : kFailureExitCode;
    }
    if (!as_json) fmt::print(stderr, "{}", root_.help());
  } catch (const CLI::Success& request) {
    return root_.exit(request);
  } catch (const CLI::ParseError& error) {
    usage_error = error.what();
  } catch (const std::bad_alloc&) {
    return ReportResourceLimit("out of memory", as_json);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::resource_unavailable_try_again) throw;
    return ReportResourceLimit("cannot start a thread", as_json);
  }
  const std::string message =
      fmt::format("{}; see `{} --help`", usage_error, GetCommandPath(root_));
  PrintOutput({.error = MakeError(ErrorCode::kInvalidArgument, message)}, as_json);
  return kUsageExitCode;
}

CLI::Option* AddByteSizeOption(CLI::App& app, const std::string& name, uint64_t& byte_count,
                               const std::string& description) {
  return AddByteSizeOption(
      app, name, [&byte_count](uint64_t size) { byte_count = size; }, description);
}

CLI::Option* AddByteSizeOption(CLI::App& app, const std::string& name,
                               const std::function<void(uint64_t)>& set_byte_count,
                               const std::string& description) {
  const auto parse = [name, set_byte_count](const std::string& text) {
    const absl::StatusOr<uint64_t> size = ParseByteSize(text);
    if (!size.ok()) throw CLI::ValidationError(name, std::string(size.status().message()));
    set_byte_count(*size);
  };
  return app.add_option_function<std::string>(name, parse, description)->type_name("SIZE");
}

CLI::Option* AddParametersOption(CLI::App& app, std::string& name) {
  return app.add_option("--parameters", name, "auto, small, medium, full, or the insecure model-N")
      ->type_name("NAME");
}

}  // namespace keylease::cli
