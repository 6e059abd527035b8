// `keylease circuit compile|register|list|show|delete`.
#include <fmt/format.h>

#include "apps/keylease/commands.h"
#include "apps/keylease/tenant/session.h"
#include "base/digest.h"
#include "base/file_io.h"
#include "base/status.h"
#include "client/circuit_service.h"
#include "compiler/compiler.h"
#include "compiler/report.h"

namespace keylease::cli {
namespace {

struct CircuitOptions : SessionOptions {
  std::string path;
  std::string name;
  std::string parameters = "auto";
  uint64_t record_count = 0;
  std::string format = "text";
  bool conventional = false;
};

CommandResult RunCompile(const CircuitOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto choice, ckks::ParameterChoice::FromName(options.parameters));
  KL_ASSIGN_OR_RETURN(const std::string json, ReadFile(options.path, compiler::kMaxCircuitBytes));
  KL_ASSIGN_OR_RETURN(const compiler::Circuit circuit, compiler::ParseCircuit(json));
  compiler::CompileOptions compile_options{.record_count = options.record_count};
  if (options.conventional) compile_options.objective = compiler::Objective::kConventional;
  KL_ASSIGN_OR_RETURN(const v1::Plan plan, compiler::Compile(circuit, choice, compile_options));
  KL_ASSIGN_OR_RETURN(const auto parameters, ckks::Parameters::FromProto(plan.parameters()));
  CommandOutput output{.json = compiler::FormatPlanJson(parameters, plan)};
  if (options.format == "text") output.text = compiler::FormatPlanText(parameters, plan);
  if (options.format == "json") output.text = output.json.dump(2) + "\n";
  if (options.format == "dot") output.text = compiler::FormatPlanGraph(parameters, plan);
  return output;
}

CommandResult RunRegister(const CircuitOptions& options) {
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_ASSIGN_OR_RETURN(const std::string json, ReadFile(options.path, compiler::kMaxCircuitBytes));
  KL_ASSIGN_OR_RETURN(const std::string name, session.client->RegisterCircuit(json));
  CommandOutput output{.json = {{"name", name}}, .text = fmt::format("Registered {}.\n", name)};
  // The circuit is registered whether or not the current keys can run it.
  const absl::Status plan_status =
      session.client->GetPlan(client::CircuitVersion{name, ComputeDigest(json), json}).status();
  output.json["ready"] = plan_status.ok();
  if (!plan_status.ok()) {
    output.json["not_ready_reason"] = std::string(plan_status.message());
    output.text += fmt::format("It cannot run yet: {}\n", std::string(plan_status.message()));
    KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse tenant, session.client->GetTenant());
    output.json["pending"] = tenant.pending_circuit_digests().contains(name);
    if (output.json["pending"])
      output.text += "Until it can, the name runs the previous version.\n";
  }
  return output;
}

CommandResult RunList(const SessionOptions& options) {
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse tenant, session.client->GetTenant());
  CommandOutput output{.json = {{"circuits", Json::array()}}};
  for (const std::string& name : tenant.circuit_names()) {
    output.json["circuits"].push_back(name);
    output.text += name + "\n";
  }
  return output;
}

CommandResult RunShow(const CircuitOptions& options) {
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_ASSIGN_OR_RETURN(const std::string json, session.client->GetCircuit(options.name));
  return CommandOutput{{{"name", options.name},
                        {"circuit_digest", EncodeHex(ComputeDigest(json))},
                        {"circuit", Json::parse(json, nullptr, /*allow_exceptions=*/false)}},
                       json};
}

CommandResult RunDelete(const CircuitOptions& options) {
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_RETURN_IF_ERROR(client::DeleteCircuit(session.client->GetGatewayPool(), options.name));
  return CommandOutput{{{"name", options.name}, {"deleted", true}},
                       fmt::format("Deleted {}.\n", options.name)};
}

Command<CircuitOptions> AddNameCommand(CommandRegistry& registry, const std::string& name,
                                       const std::string& description,
                                       CommandResult (*run)(const CircuitOptions&)) {
  const auto command = registry.AddCommand("circuit", name, description, run);
  command.app.add_option("NAME", command.options.name, "The circuit's name")->required();
  AddSessionOptions(command.app, command.options);
  return command;
}

}  // namespace

void RegisterCircuitCommands(CommandRegistry& registry) {
  registry.AddGroup("circuit", "Compile and register circuits");
  {
    auto [app, options] = registry.AddCommand(
        "circuit", "compile", "Show a circuit's stages, keys and error bound, offline", RunCompile);
    app.add_option("FILE", options.path, "The circuit's JSON file")->required();
    AddParametersOption(app, options.parameters);
    app.add_option("--records", options.record_count, "Show the plan for a batch of this size")
        ->type_name("N")
        ->check(CLI::PositiveNumber);
    app.add_option("--format", options.format, "Default text; dot is a Graphviz graph")
        ->check(CLI::IsMember({"text", "json", "dot"}));
    app.add_flag("--conventional", options.conventional,
                 "Show the plan with the least compute instead of the key-aware one");
    // Accepted like every hospital command's, and unused.
    app.add_option("--home", options.home)->group("");
  }
  {
    auto [app, options] = registry.AddCommand(
        "circuit", "register", "Store a circuit under its name, replacing any other", RunRegister);
    app.add_option("FILE", options.path, "The circuit's JSON file")->required();
    AddSessionOptions(app, options);
  }
  AddNameCommand(registry, "show", "Print a registered circuit", RunShow);
  AddNameCommand(registry, "delete", "Delete a circuit's name and its versions", RunDelete);
  auto [app, options] = registry.AddCommand("circuit", "list", "List registered circuits", RunList);
  AddSessionOptions(app, options);
}

}  // namespace keylease::cli
