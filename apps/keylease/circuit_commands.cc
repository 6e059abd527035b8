// `keylease circuit compile|register|subscribe|list|show|delete`.
#include <fmt/format.h>

#include "absl/algorithm/container.h"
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
  uint32_t version = 0;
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

// A circuit is registered whether or not the current keys can run it.
CommandResult AddReadiness(client::Client& client, const client::CircuitVersion& circuit,
                           CommandOutput output) {
  const absl::Status plan_status = client.GetPlan(circuit).status();
  output.json["ready"] = plan_status.ok();
  if (!plan_status.ok()) {
    output.json["not_ready_reason"] = std::string(plan_status.message());
    output.text += fmt::format("It cannot run yet: {}\n", std::string(plan_status.message()));
    KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse tenant, client.GetTenant());
    output.json["pending"] = tenant.pending_circuit_digests().contains(circuit.name);
    if (output.json["pending"])
      output.text += "Until it can, the name runs the previous version.\n";
  } else if (client.GetKeyService().CanAddFasterKeys(circuit.name, circuit.digest)) {
    output.json["faster_after_extend"] = true;
    output.text += "It may run several times faster after `keylease keys extend`.\n";
  }
  return output;
}

CommandResult RunRegister(const CircuitOptions& options) {
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_ASSIGN_OR_RETURN(const std::string json, ReadFile(options.path, compiler::kMaxCircuitBytes));
  KL_ASSIGN_OR_RETURN(const std::string name, session.client->RegisterCircuit(json));
  CommandOutput output{.json = {{"name", name}}, .text = fmt::format("Registered {}.\n", name)};
  return AddReadiness(*session.client, {name, ComputeDigest(json), json}, std::move(output));
}

CommandResult RunSubscribe(const CircuitOptions& options) {
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_ASSIGN_OR_RETURN(
      const v1::CatalogModel model,
      client::SubscribeCircuit(session.client->GetGatewayPool(), options.name, options.version));
  const std::string& digest = model.source().digest();
  return AddReadiness(
      *session.client, {model.name(), digest},
      {{{"name", model.name()},
        {"version", model.version()},
        {"circuit_digest", EncodeHex(digest)}},
       fmt::format("Subscribed to version {} of {}.\n", model.version(), model.name())});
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

CommandResult ShowSubscription(client::Client& client, const std::string& name) {
  CommandOutput output{
      {{"name", name}, {"subscribed", true}},
      fmt::format("{} is a model of the catalog, whose weights stay with the service.\n", name)};
  const absl::StatusOr<client::BoundPlan> bound = client.GetPlan(name);
  KL_RETURN_IF_ERROR(IsRetryable(bound.status()) ? bound.status() : absl::OkStatus());
  output.json["ready"] = bound.ok();
  if (!bound.ok()) {
    output.json["not_ready_reason"] = std::string(bound.status().message());
    output.text += fmt::format("It cannot run: {}\n", std::string(bound.status().message()));
    return output;
  }
  output.json["circuit_digest"] = EncodeHex(bound->plan->circuit_digest());
  KL_ASSIGN_OR_RETURN(output.json["interface"], client::DescribeInterface(*bound->plan));
  output.text += output.json["interface"].dump(2) + "\n";
  return output;
}

CommandResult RunShow(const CircuitOptions& options) {
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse tenant, session.client->GetTenant());
  if (absl::c_linear_search(tenant.subscription_names(), options.name))
    return ShowSubscription(*session.client, options.name);
  KL_ASSIGN_OR_RETURN(const std::string json, session.client->GetCircuit(options.name));
  return CommandOutput{{{"name", options.name},
                        {"subscribed", false},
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
  const auto subscribe = AddNameCommand(
      registry, "subscribe", "Register a model of the catalog under its name", RunSubscribe);
  subscribe.app.add_option("--version", subscribe.options.version, "Default the newest")
      ->check(CLI::PositiveNumber);
  AddNameCommand(registry, "show", "Print a circuit, or what a subscriber gets of a model",
                 RunShow);
  AddNameCommand(registry, "delete", "Delete a circuit's name and its versions", RunDelete);
  auto [app, options] = registry.AddCommand("circuit", "list", "List registered circuits", RunList);
  AddSessionOptions(app, options);
}

}  // namespace keylease::cli
