#include "apps/keylease/tenant/session.h"

#include <cstdlib>

#include "apps/common/interruption.h"
#include "base/status.h"

namespace keylease::cli {
namespace {

std::string_view GetPhaseLabel(client::Phase phase) {
  switch (phase) {
    case client::Phase::kUploadingKeys:
      return "Generating and uploading keys";
    case client::Phase::kActivatingKeys:
      return "Waiting for the acknowledgment";
    case client::Phase::kEncrypting:
      return "Encrypting";
    case client::Phase::kUploading:
      return "Uploading";
    case client::Phase::kWaiting:
      return "Waiting for the result";
    case client::Phase::kDecrypting:
      return "Decrypting";
  }
  return "";
}

}  // namespace

void AddSessionOptions(CLI::App& app, SessionOptions& options) {
  app.add_option("--home", options.home, "The tenant's directory; default $KEYLEASE_HOME")
      ->type_name("TENANT_DIR");
  app.add_option("--retry-timeout", options.retry_timeout_s,
                 "How long to retry UNAVAILABLE (default 30) and OVERLOADED (default 300)")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.0, 86400.0).description(""));
}

absl::StatusOr<std::string> GetHomeDirectory(const SessionOptions& options) {
  if (!options.home.empty()) return options.home;
  if (const char* home = std::getenv("KEYLEASE_HOME"); home != nullptr && *home != '\0')
    return home;
  return MakeError(ErrorCode::kInvalidArgument,
                   "the tenant's directory is unknown; pass --home TENANT_DIR or set "
                   "KEYLEASE_HOME");
}

client::ClientOptions MakeClientOptions(const SessionOptions& options) {
  client::ClientOptions client_options;
  if (options.retry_timeout_s >= 0) {
    const std::chrono::milliseconds timeout(static_cast<int64_t>(options.retry_timeout_s * 1000));
    client_options.retry = {.unavailable_timeout = timeout, .overloaded_timeout = timeout};
  }
  return client_options;
}

absl::StatusOr<Session> Session::Open(const SessionOptions& options) {
  KL_ASSIGN_OR_RETURN(const std::string home, GetHomeDirectory(options));
  Session session;
  KL_ASSIGN_OR_RETURN(session.client, client::Client::Open(home, MakeClientOptions(options)));
  DeferInterruption(std::chrono::seconds(3));
  session.progress = [bar = session.bar](const client::Progress& progress) {
    bar->Update(GetPhaseLabel(progress.phase), progress.completed_count, progress.total_count);
    return CheckInterruption();
  };
  return session;
}

}  // namespace keylease::cli
