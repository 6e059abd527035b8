#include "client/circuit_service.h"

#include <fmt/format.h>

#include <vector>

#include "absl/algorithm/container.h"
#include "base/identifiers.h"
#include "compiler/report.h"
#include "plan/ports.h"

namespace keylease::client {
namespace {

using Calls = GatewayPool::Calls;

// Returns the known records of each port, by its name.
template <typename Ports>
nlohmann::json DescribeKnownAnswers(const Ports& ports) {
  nlohmann::json records_by_name = nlohmann::json::object();
  for (const auto& port : ports) {
    std::vector<std::vector<double>> records;
    // The input of a tree ensemble keeps the records from which its blocks derive theirs.
    for (const auto* block :
         port.known_answer().empty() ? plan::ListBlocks(port) : std::vector{&port}) {
      records.resize(block->known_answer_size() / block->minimum_size());
      for (int index = 0; index < block->known_answer_size(); ++index) {
        records[index / block->minimum_size()].push_back(block->known_answer(index));
      }
    }
    records_by_name[port.name()] = records;
  }
  return records_by_name;
}

}  // namespace

absl::Status DeleteCircuit(GatewayPool& gateways, const std::string& circuit_name) {
  KL_RETURN_IF_ERROR(ValidateName("circuit name", circuit_name));
  // The deletion itself is idempotent, so it cannot tell a wrong name from a repetition.
  KL_ASSIGN_OR_RETURN(const auto tenant, gateways.Call(&Calls::GetTenant, v1::GetTenantRequest()));
  v1::DeleteCircuitRequest request;
  request.set_circuit_name(circuit_name);
  KL_RETURN_IF_ERROR(ChangeCircuit(gateways, &Calls::DeleteCircuit, request).status());
  if (absl::c_linear_search(tenant.circuit_names(), circuit_name)) return absl::OkStatus();
  return MakeError(ErrorCode::kNotFound, fmt::format("tenant {} has no circuit {}", tenant.tenant(),
                                                     QuoteText(circuit_name)));
}

absl::StatusOr<v1::ModelList> ListCatalog(GatewayPool& gateways) {
  return gateways.Call(&Calls::ListCatalog, v1::ListCatalogRequest());
}

absl::StatusOr<v1::ModelSelector> MakeModelSelector(const std::string& name, uint32_t version) {
  KL_RETURN_IF_ERROR(ValidateName("model name", name));
  v1::ModelSelector selector;
  selector.set_name(name);
  selector.set_version(version);
  selector.set_request_id(GenerateNonzeroNumber());
  return selector;
}

absl::StatusOr<v1::CatalogModel> SubscribeCircuit(GatewayPool& gateways, const std::string& name,
                                                  uint32_t version) {
  KL_ASSIGN_OR_RETURN(v1::ModelSelector selector, MakeModelSelector(name, version));
  return ChangeCircuit(gateways, &Calls::SubscribeCircuit, std::move(selector));
}

absl::StatusOr<nlohmann::json> DescribeInterface(const v1::Plan& interface) {
  KL_ASSIGN_OR_RETURN(const auto parameters, ckks::Parameters::FromProto(interface.parameters()));
  nlohmann::json report = compiler::FormatPlanJson(parameters, interface);
  report.erase("stages");
  report["known_answers"] = {{"inputs", DescribeKnownAnswers(interface.inputs())},
                             {"outputs", DescribeKnownAnswers(interface.outputs())}};
  return report;
}

}  // namespace keylease::client
