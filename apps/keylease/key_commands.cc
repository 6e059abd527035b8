// `keylease keys generate|activate|extend|add-target|delete-target|status`.
#include <fmt/format.h>

#include <set>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "apps/common/text_format.h"
#include "apps/keylease/commands.h"
#include "apps/keylease/credential_commands.h"
#include "apps/keylease/study_commands.h"
#include "apps/keylease/tenant/session.h"
#include "base/byte_size.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "client/connection/certificates.h"
#include "plan/plan.h"

namespace keylease::cli {
namespace {

constexpr int64_t kMaxRangeLength = 4096;
// From this share of a secret's noise budget, `keys status` advises a new generation.
constexpr double kAdvisedNoiseBudgetFraction = 0.5;

struct KeyOptions : SessionOptions {
  std::string parameters;
  std::optional<std::string> steps;
  bool immediate = false;
  bool leave_seal = false;
  bool prepare = false;
  bool discard_prepared = false;
  std::string target;
  bool is_confirmed = false;
  std::string holder_file;
  uint32_t threshold = 3;
};

// Parses a list such as "1,-2,8..15".
absl::StatusOr<std::vector<int64_t>> ParseSteps(const std::string& list) {
  std::vector<int64_t> steps;
  for (const absl::string_view item :
       absl::StrSplit(list, absl::ByAnyChar(", \n"), absl::SkipEmpty())) {
    const std::vector<absl::string_view> ends = absl::StrSplit(item, "..");
    int32_t first = 0;
    int32_t last = 0;
    if (ends.size() > 2 || !absl::SimpleAtoi(ends.front(), &first) ||
        !absl::SimpleAtoi(ends.back(), &last) || last < first ||
        int64_t{last} - first >= kMaxRangeLength) {
      return MakeError(ErrorCode::kInvalidArgument,
                       fmt::format("{} in --steps is neither an integer nor a range FIRST..LAST of "
                                   "1 to {} steps; write a list such as 1,-2,8..15",
                                   QuoteText(std::string(item)), kMaxRangeLength));
    }
    for (int64_t step = first; step <= last; ++step) steps.push_back(step);
  }
  return steps;
}

absl::StatusOr<client::KeyOptions> MakeKeyOptions(const KeyOptions& options, const Session& session,
                                                  const ckks::ParameterChoice& parameters) {
  client::KeyOptions key_options{.immediate = options.immediate,
                                 .leave_seal = options.leave_seal,
                                 .prepare = options.prepare,
                                 .discard_prepared = options.discard_prepared,
                                 .progress = session.progress};
  if (options.steps) {
    KL_ASSIGN_OR_RETURN(const std::vector<int64_t> steps, ParseSteps(*options.steps));
    KL_ASSIGN_OR_RETURN(key_options.slices, client::ListStepKeys(parameters, steps));
  }
  return key_options;
}

CommandResult DescribeManifest(const v1::Manifest& manifest) {
  KL_ASSIGN_OR_RETURN(const auto parameters,
                      ckks::ParameterChoice::FromProto(manifest.parameters()));
  const std::vector<v1::KeySlice> keys = plan::GetManifestKeys(manifest);
  const uint64_t key_bytes = plan::GetKeyBytes(parameters, keys);
  const uint64_t generation = manifest.identity().generation();
  std::set<size_t> ring_degrees;
  if (parameters.GetFixed() != nullptr) ring_degrees.insert(parameters.GetFixed()->GetRingDegree());
  for (const v1::KeySlice& key : keys) {
    KL_ASSIGN_OR_RETURN(const ckks::Parameters ring, parameters.GetKeyRing(key));
    ring_degrees.insert(ring.GetRingDegree());
  }
  return CommandOutput{
      .json = {{"generation", generation},
               {"parameters", parameters.GetName()},
               {"ring_degrees", ring_degrees},
               {"key_count", keys.size()},
               {"key_bytes", key_bytes}},
      .text =
          fmt::format("Generation {} at {} has {} keys, which take at most {} on a worker.\n",
                      generation, parameters.GetName(), keys.size(), FormatByteSize(key_bytes))};
}

CommandResult DescribeUpload(const client::KeyReport& report) {
  KL_ASSIGN_OR_RETURN(CommandOutput output, DescribeManifest(report.manifest));
  output.json["uploaded_key_count"] = report.uploaded_key_count;
  output.json["uploaded_bytes"] = report.uploaded_byte_count;
  output.text.insert(0, fmt::format("Uploaded {} keys in {}. ", report.uploaded_key_count,
                                    FormatByteSize(report.uploaded_byte_count)));
  output.json["skipped_circuit_errors"] = report.skipped_circuit_errors;
  for (const std::string& error : report.skipped_circuit_errors) {
    output.text += fmt::format("No keys for {}\n", error);
  }
  return output;
}

CommandResult RunGenerate(const KeyOptions& options) {
  if (!options.holder_file.empty()) {
    return GenerateHolderKeys(options, options.holder_file, options.threshold);
  }
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_ASSIGN_OR_RETURN(const auto parameters,
                      options.parameters.empty()
                          ? session.client->GetKeyService().GetDefaultParameters()
                          : ckks::ParameterChoice::FromName(options.parameters));
  KL_ASSIGN_OR_RETURN(const auto key_options, MakeKeyOptions(options, session, parameters));
  KL_ASSIGN_OR_RETURN(const auto report,
                      session.client->GetKeyService().Generate(parameters, key_options));
  KL_ASSIGN_OR_RETURN(CommandOutput output, DescribeUpload(report));
  output.json["prepared"] = options.prepare;
  if (options.prepare) {
    output.text +=
        "It is prepared. Copy secrets/ to the other hosts that decrypt, then run `keylease keys "
        "activate`.\n";
  } else if (options.steps) {
    output.text +=
        "Circuits may run several times faster after `keylease keys extend`, which adds the keys "
        "that suit them.\n";
  }
  return output;
}

CommandResult RunActivate(const SessionOptions& options) {
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_ASSIGN_OR_RETURN(const auto report,
                      session.client->GetKeyService().Activate(session.progress));
  return DescribeUpload(report);
}

CommandResult RunExtend(const KeyOptions& options) {
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_ASSIGN_OR_RETURN(const v1::Manifest manifest, session.client->GetKeyService().GetManifest());
  KL_ASSIGN_OR_RETURN(const auto parameters,
                      ckks::ParameterChoice::FromProto(manifest.parameters()));
  KL_ASSIGN_OR_RETURN(const auto key_options, MakeKeyOptions(options, session, parameters));
  KL_ASSIGN_OR_RETURN(const auto report, session.client->GetKeyService().Extend(key_options));
  return DescribeUpload(report);
}

CommandResult RunAddTarget(const KeyOptions& options) {
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_RETURN_IF_ERROR(session.client->GetKeyService().AddTarget(options.target));
  return CommandOutput{
      .json = {{"target", options.target}},
      .text = fmt::format("Created the secret {}. After registering a circuit that switches to it, "
                          "run `keylease keys extend`.\n",
                          options.target)};
}

CommandResult RunDeleteTarget(const KeyOptions& options) {
  if (!options.is_confirmed) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "this host can then never decrypt the target's results, and a generation with a "
        "key to the target is replaced; confirm it with --yes");
  }
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_ASSIGN_OR_RETURN(const bool is_regenerated, session.client->GetKeyService().DeleteTarget(
                                                     options.target, session.progress));
  return CommandOutput{
      {{"target", options.target}, {"deleted", true}, {"regenerated", is_regenerated}},
      fmt::format(
          "Deleted target {}.{}\n", options.target,
          is_regenerated ? " A new generation has replaced the one that switched to it." : "")};
}

std::string DescribeHost(const client::KeyStatus& status) {
  std::string text = fmt::format(
      "This host {} encrypt and {} decrypt{}{}.\n", status.can_encrypt ? "can" : "cannot",
      status.can_decrypt ? "can" : "cannot", status.problem.empty() ? "" : ": ", status.problem);
  if (status.prepared_generation == 0) return text;
  return text + fmt::format("Generation {} is prepared, and this host {} its secret.\n",
                            status.prepared_generation,
                            status.has_prepared_secret ? "has" : "lacks");
}

CommandResult RunStatus(const SessionOptions& options) {
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_ASSIGN_OR_RETURN(const client::KeyStatus status, session.client->GetKeyService().GetStatus());
  CommandOutput output{.json = {{"generation", 0}}};
  const double used_fraction = status.noise_budget_used_fraction;
  if (status.manifest.has_identity()) {
    KL_ASSIGN_OR_RETURN(output, DescribeManifest(status.manifest));
    output.text +=
        fmt::format("Its results have used {:.3g}% of its noise budget.{}\n", 100 * used_fraction,
                    used_fraction >= kAdvisedNoiseBudgetFraction
                        ? " Replace the secret with `keylease keys generate`."
                        : "");
  }
  output.json["noise_budget_used_fraction"] = used_fraction;
  output.json["can_encrypt"] = status.can_encrypt;
  output.json["can_decrypt"] = status.can_decrypt;
  KL_ASSIGN_OR_RETURN(output.json["secrets_encrypted"],
                      session.client->GetKeyService().GetKeyring().IsProtected());
  if (!status.problem.empty()) output.json["problem"] = status.problem;
  if (status.prepared_generation != 0) {
    output.json["prepared_generation"] = status.prepared_generation;
    output.json["has_prepared_secret"] = status.has_prepared_secret;
  }
  KL_ASSIGN_OR_RETURN(const CertificateInfo certificate,
                      client::ReadCertificate(session.client->GetHomeDirectory()));
  output.json["certificate_expires_at"] = FormatUnixMilliseconds(certificate.expiry_unix_s * 1000);
  output.text += DescribeHost(status) + WarnOfExpiry("The certificate", certificate.expiry_unix_s);
  return output;
}

void AddStepsOption(CLI::App& app, KeyOptions& options) {
  app.add_option_function<std::string>(
         "--steps", [&options](const std::string& list) { options.steps = list; },
         "Whole keys for these rotations, in slots, and for relinearization: 1,-2,8..15")
      ->type_name("LIST");
}

}  // namespace

void RegisterKeyCommands(CommandRegistry& registry) {
  registry.AddGroup("keys", "Generate and upload evaluation keys");
  {
    auto [app, options] = registry.AddCommand(
        "keys", "generate", "Create the next generation, with the keys that the circuits need",
        RunGenerate);
    AddParametersOption(app, options.parameters)->default_str("the current ones, or auto");
    AddStepsOption(app, options);
    app.add_flag(
        "--immediate", options.immediate,
        "After a compromise: fail the previous generation's jobs and withdraw all targets");
    app.add_flag("--leave-seal", options.leave_seal,
                 "Create a secret in the home although the current one is in SEAL");
    app.add_flag("--prepare", options.prepare,
                 "Upload the generation, but keep the current one until `keys activate`");
    app.add_flag("--discard-prepared", options.discard_prepared,
                 "Discard a prepared generation instead of refusing");
    CLI::Option* holders =
        app.add_option("--holders", options.holder_file,
                       "For a consortium: start a generation of these key holders")
            ->type_name("HOLDERS.json")
            ->excludes("--parameters", "--steps", "--immediate", "--leave-seal", "--prepare",
                       "--discard-prepared");
    app.add_option("--threshold", options.threshold,
                   "The holders that together can read every contribution")
        ->capture_default_str()
        ->needs(holders);
    AddSessionOptions(app, options);
  }
  {
    auto [app, options] = registry.AddCommand("keys", "activate",
                                              "Make the prepared generation current", RunActivate);
    AddSessionOptions(app, options);
  }
  {
    auto [app, options] = registry.AddCommand(
        "keys", "extend", "Add the keys that newly registered circuits lack", RunExtend);
    AddStepsOption(app, options);
    AddSessionOptions(app, options);
  }
  {
    auto [app, options] = registry.AddCommand("keys", "add-target",
                                              "Create a named secret for switch_key", RunAddTarget);
    app.add_option("NAME", options.target, "The name that circuits give as `target`")->required();
    AddSessionOptions(app, options);
  }
  {
    auto [app, options] = registry.AddCommand(
        "keys", "delete-target", "Delete a target's secret and its switch keys", RunDeleteTarget);
    app.add_option("NAME", options.target, "The target's name")->required();
    app.add_flag("--yes", options.is_confirmed, "Confirm that this cannot be undone");
    AddSessionOptions(app, options);
  }
  auto [app, options] = registry.AddCommand(
      "keys", "status", "Show the generations, and what this host can do", RunStatus);
  AddSessionOptions(app, options);
  RegisterSecretCommands(registry);
}

}  // namespace keylease::cli
