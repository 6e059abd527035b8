// The part of the fault check that needs the client library. docs/guarantees.md describes the
// check.
#include <CLI/CLI.hpp>
#include <iostream>

#include "absl/debugging/failure_signal_handler.h"
#include "absl/debugging/symbolize.h"
#include "absl/strings/escaping.h"
#include "client/parallel.h"
#include "tests/faults/client/key_patterns.h"
#include "tests/faults/client/load.h"

namespace keylease::faults {
namespace {

void PrintLine(const Json& line) {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  std::cout << line.dump() << '\n' << std::flush;
}

Json ExecuteStep(Load& load, const Json& request) {
  const std::string step = request.at("step");
  const std::string tenant = request.value("tenant", "");
  if (step == "submit_jobs") {
    load.SubmitJobs(
        tenant, request.at("circuit"), request.at("job_count"),
        {request.at("has_several_parts"), request.at("job_timeout_s"), request.at("record_count")});
  } else if (step == "encrypt_burst") {
    load.EncryptBurst(tenant, request.at("circuit"), request.at("job_count"));
  } else if (step == "submit_burst") {
    load.SubmitBurst(tenant);
  } else if (step == "get_overloaded_count") {
    return load.GetTenant(tenant).GetOverloadedCount();
  } else if (step == "wait_for_jobs") {
    load.WaitForJobs(tenant);
  } else if (step == "regenerate_keys") {
    load.RegenerateKeys(tenant, request.at("immediate"));
  } else if (step == "generate_keys") {
    load.GetTenant(tenant).GenerateKeys(request.at("immediate"));
    load.GetTenant(tenant).RefreshPlans();
  } else if (step == "get_generation") {
    const v1::GetTenantResponse state = load.GetTenant(tenant).GetServiceState();
    return {{"generation", state.manifest().identity().generation()},
            {"is_acknowledged", state.generation_acknowledged()}};
  } else if (step == "read_open_jobs") {
    load.ReadOpenJobs(tenant);
  } else if (step == "read_jobs") {
    load.ReadJobs(tenant);
  } else if (step == "reread_outcomes") {
    load.RereadOutcomes(tenant);
  } else if (step == "reread_last_outcome") {
    RecordedTenant& recorded_tenant = load.GetTenant(tenant);
    recorded_tenant.WaitForOutcome(*recorded_tenant.GetJobs().back());
  } else if (step == "delete_jobs") {
    load.DeleteJobs(tenant);
  } else if (step == "reread_light_traffic") {
    load.RereadLightTraffic();
  } else if (step == "set_traffic_level") {
    static const std::map<std::string, TrafficLevel> kLevels = {{"idle", TrafficLevel::kIdle},
                                                                {"none", TrafficLevel::kNone},
                                                                {"light", TrafficLevel::kLight},
                                                                {"full", TrafficLevel::kFull}};
    load.SetTrafficLevel(kLevels.at(request.at("level")));
  } else if (step == "audit_jobs") {
    load.AuditJobs();
  } else if (step == "audit_restored_jobs") {
    load.AuditRestoredJobs();
  } else if (step == "get_accepted_count") {
    return load.GetAcceptedCount();
  } else {
    throw std::invalid_argument("unknown step " + step);
  }
  return nullptr;
}

// Runs each line of standard input as a concurrent step, until the input ends.
void ServeSteps(Load& load) {
  std::vector<std::future<void>> steps;
  for (std::string line; std::getline(std::cin, line);) {
    std::erase_if(steps, [](const auto& step) {
      return step.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
    });
    steps.push_back(std::async(std::launch::async, [&load, request = Json::parse(line)]() noexcept {
      PrintLine({{"index", request.at("index")}, {"value", ExecuteStep(load, request)}});
    }));
  }
}

void RunLoad(const LoadOptions& options) {
  std::filesystem::create_directories(options.output_directory / "homes");
  Load load(options);
  ServeSteps(load);
}

// A location is a path, or "pid:NUMBER". Prints one line for each, in any order.
void SearchLocations(std::vector<Pattern> patterns, const std::vector<std::string>& locations) {
  constexpr std::string_view kProcessPrefix = "pid:";
  constexpr size_t kSearchThreadCount = 4;
  const ByteSearch search(std::move(patterns));
  RequireOk(client::RunInParallel(locations.size(), kSearchThreadCount, [&](size_t index) {
    const std::string& location = locations[index];
    const SearchReport report =
        location.starts_with(kProcessPrefix)
            ? search.SearchProcess(std::stoi(location.substr(kProcessPrefix.size())))
            : search.SearchPath(location);
    PrintLine({{"location", location},
               {"searched_bytes", report.searched_bytes},
               {"matches", report.match_counts_by_label}});
    return absl::OkStatus();
  }));
}

int RunProgram(int argument_count, char** arguments) {
  CLI::App app("Load, audit and key searches of the Keylease fault check");
  app.require_subcommand(1);

  LoadOptions options;
  CLI::App* load = app.add_subcommand("load", "Run the load and the steps on standard input");
  load->add_option("--cluster", options.cluster_directory)->required();
  load->add_option("--output", options.output_directory)->required();
  load->add_option("--seed", options.seed);
  load->add_option("--rate", options.jobs_per_second, "Jobs per second")
      ->check(CLI::PositiveNumber);
  load->callback([&] { RunLoad(options); });

  std::vector<std::string> locations;
  std::filesystem::path homes_directory;
  CLI::App* search = app.add_subcommand("search-secrets", "Search for the tenants' secret keys");
  search->add_option("--homes", homes_directory)->required();
  search->callback([&] { SearchLocations(ListSecretPatterns(homes_directory), locations); });

  std::string hexadecimal_bytes;
  std::string hexadecimal_replacement;
  CLI::App* search_bytes = app.add_subcommand("search-bytes", "Find or overwrite a byte string");
  search_bytes->add_option("--bytes", hexadecimal_bytes, "Hexadecimal, at least 8 bytes")
      ->required();
  search_bytes->add_option("--replacement", hexadecimal_replacement, "Of the same length");
  search_bytes->callback([&] {
    SearchLocations({{"bytes", absl::HexStringToBytes(hexadecimal_bytes),
                      absl::HexStringToBytes(hexadecimal_replacement)}},
                    locations);
  });

  std::filesystem::path home_directory;
  std::string circuit_name;
  uint64_t record_count = 0;
  CLI::App* sample =
      app.add_subcommand("sample-cached-bytes", "Sample a circuit's keys and constants");
  sample->add_option("--cluster", options.cluster_directory)->required();
  sample->add_option("--home", home_directory)->required();
  sample->add_option("--circuit", circuit_name)->required();
  sample->add_option("--records", record_count, "Selects the plan")->required();
  sample->callback([&] {
    PrintLine(
        SampleCachedBytes(options.cluster_directory, home_directory, circuit_name, record_count));
  });

  SubstitutionOptions substitution;
  CLI::App* substitute = app.add_subcommand("substitute-keys", "Overwrite a tenant's keys");
  substitute->add_option("--cluster", substitution.cluster_directory)->required();
  substitute->add_option("--home", substitution.home_directory)->required();
  substitute->add_option("--mismatch", substitution.mismatch)
      ->required()
      ->check(CLI::IsMember({"step", "tenant", "generation"}));
  substitute->add_flag("--keep-all-headers", substitution.keeps_all_headers);
  substitute->callback([&] { SearchLocations(ListSubstitutionPatterns(substitution), locations); });

  for (CLI::App* command : {search, search_bytes, substitute}) {
    command->add_option("locations", locations, "Paths, or pid:NUMBER")->required();
  }
  CLI11_PARSE(app, argument_count, arguments);
  return 0;
}

}  // namespace
}  // namespace keylease::faults

int main(int argument_count, char** arguments) {
  // A crash of the client library is a finding too, and may not recur.
  absl::InitializeSymbolizer(arguments[0]);
  absl::InstallFailureSignalHandler({});
  return keylease::faults::RunProgram(argument_count, arguments);
}
