// `keylease catalog publish|list|withdraw`.
#include <fmt/format.h>

#include "apps/common/text_format.h"
#include "apps/keylease/commands.h"
#include "apps/keylease/tenant/session.h"
#include "base/digest.h"
#include "base/file_io.h"
#include "client/circuit_service.h"
#include "operator/catalog_publisher.h"

namespace keylease::cli {
namespace {

struct CatalogOptions : SessionOptions {
  std::string directory;
  std::string path;
  std::string name;
  uint32_t version = 0;
};

Json DescribeModel(const v1::CatalogModel& model) {
  return {{"name", model.name()},
          {"version", model.version()},
          {"circuit_digest", EncodeHex(model.source().digest())},
          {"published_at", FormatUnixMilliseconds(model.published_unix_ms())},
          {"withdrawn", model.is_withdrawn()}};
}

// Withdrawn versions are listed apart, so that `models` has only those to which one can subscribe.
CommandOutput DescribeModels(const v1::ModelList& list) {
  Json json = {{"models", Json::array()}, {"withdrawn_models", Json::array()}};
  std::vector<TableRow> rows = {{"MODEL", "VERSION", "PUBLISHED", "STATE", "DIGEST"}};
  for (const v1::CatalogModel& model : list.models()) {
    const Json& entry = json[model.is_withdrawn() ? "withdrawn_models" : "models"].emplace_back(
        DescribeModel(model));
    rows.push_back({model.name(), fmt::to_string(model.version()), entry["published_at"],
                    model.is_withdrawn() ? "withdrawn" : "offered", entry["circuit_digest"]});
  }
  return {json, FormatTable(rows)};
}

CommandResult RunPublish(const CatalogOptions& options) {
  KL_ASSIGN_OR_RETURN(const std::string json, ReadFile(options.path, compiler::kMaxCircuitBytes));
  KL_ASSIGN_OR_RETURN(const OperatorSession session, OperatorSession::Open(options.directory));
  KL_ASSIGN_OR_RETURN(const Publication publication, PublishModel(session, json));
  CommandOutput output{
      DescribeModel(publication.model),
      fmt::format(
          "Published version {} of {}. Subscribers never receive its weights, but they get:\n- {}\n"
          "Repeat this command with --json for the values.\n",
          publication.model.version(), publication.model.name(),
          fmt::join(publication.disclosures, "\n- "))};
  output.json["disclosures"] = publication.disclosures;
  output.json["interface"] = publication.interface;
  return output;
}

CommandResult RunWithdraw(const CatalogOptions& options) {
  KL_ASSIGN_OR_RETURN(const OperatorSession session, OperatorSession::Open(options.directory));
  KL_ASSIGN_OR_RETURN(const v1::ModelList models,
                      WithdrawModel(session, options.name, options.version));
  return DescribeModels(models);
}

CommandResult RunList(const CatalogOptions& options) {
  v1::ModelList models;
  if (options.directory.empty()) {
    KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
    KL_ASSIGN_OR_RETURN(models, client::ListCatalog(session.client->GetGatewayPool()));
  } else {
    KL_ASSIGN_OR_RETURN(const OperatorSession session, OperatorSession::Open(options.directory));
    KL_ASSIGN_OR_RETURN(models, client::ListCatalog(*session.gateways));
  }
  return DescribeModels(models);
}

}  // namespace

void RegisterCatalogCommands(CommandRegistry& registry) {
  registry.AddGroup("catalog", "Offer models to every tenant, without their weights");
  const auto publish = registry.AddCommand(
      "catalog", "publish", "Add a circuit as the next version of its name", RunPublish);
  publish.app.add_option("FILE", publish.options.path, "The circuit's JSON file")->required();
  const auto withdraw = registry.AddCommand(
      "catalog", "withdraw", "Stop a model's subscriptions and new jobs", RunWithdraw);
  withdraw.app.add_option("NAME", withdraw.options.name, "The model's name")->required();
  withdraw.app.add_option("--version", withdraw.options.version, "Only this version")
      ->check(CLI::PositiveNumber);
  for (const auto& command : {publish, withdraw}) {
    command.app.add_option("--cluster", command.options.directory, "The cluster directory")
        ->required();
  }
  const auto list =
      registry.AddCommand("catalog", "list", "List the models and their versions", RunList);
  list.app.add_option("--cluster", list.options.directory,
                      "The cluster directory, to list as the operator");
  AddSessionOptions(list.app, list.options);
}

}  // namespace keylease::cli
