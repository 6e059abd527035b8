#include "operator/catalog_publisher.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/identifiers.h"
#include "client/circuit_service.h"
#include "compiler/compiler.h"
#include "deployment/authority/withdrawals.h"
#include "deployment/fenced_change.h"
#include "plan/plan.h"
#include "plan/ports.h"
#include "plan/private_weights.h"
#include "tenancy/tenant_id.h"

namespace keylease {
namespace {

using Calls = client::GatewayPool::Calls;

// `interface` is that of the default plan of `circuit`.
std::vector<std::string> ListDisclosures(const compiler::Circuit& circuit,
                                         const v1::Plan& interface) {
  int column_count = 0;
  for (const v1::PlanInput& input : interface.inputs()) column_count += input.minimum_size();
  std::vector<std::string> disclosures = {
      fmt::format(
          "The layout of the inputs: the names, ranges and preprocessing of their {} columns, and "
          "their scale, which depends on the weights' magnitude.",
          column_count),
      std::string(
          "The name, range and scale of each output. A range follows from the weights, and its "
          "center is "
          "a linear model's result for the centers of the inputs' ranges."),
      fmt::format("The error bound, {:.3g}, and the noise of each output, which grow with the "
                  "weights' magnitude.",
                  interface.error_bound()),
      fmt::format("The ring and the {} evaluation keys, which show the model's depth and may "
                  "show which diagonals of a matrix are zero.",
                  plan::GetRequiredKeys(interface).size()),
      std::string(
          "At most two known answers: records that are chosen without regard to the weights, and "
          "their exact results."),
      std::string(
          "The result of every record that the subscriber submits. One crafted batch reveals a "
          "linear or "
          "logistic model, and enough batches approximate any other.")};
  if (std::ranges::any_of(interface.inputs(), plan::HasComparisons)) {
    disclosures.emplace_back(
        "The feature and thresholds of each split of its trees, and the trees' approximate size "
        "and depth, but not their structure or leaves.");
  }
  // Only the plans of small batches have this encoding, and the subscriber's keys select them.
  if (circuit.has_chebyshev_inputs) {
    disclosures.emplace_back(
        "Which columns the model reads, how many functions of one variable read each, and their "
        "approximate degree.");
  }
  return disclosures;
}

template <typename Request, typename Response>
absl::StatusOr<Response> ChangeCatalog(const OperatorSession& session,
                                       client::GatewayPool::Method<Request, Response> method,
                                       Request request) {
  return deployment::SendFencedChange(
      [&] { return session.cluster->ReadTenantOrDefault(kCatalogTenantId); },
      &v1::TenantRecord::circuit_revision,
      [&](uint64_t revision) {
        request.set_seen_circuit_revision(revision);
        return session.gateways->Call(method, request);
      });
}

}  // namespace

absl::StatusOr<Publication> PublishModel(const OperatorSession& session,
                                         std::string_view circuit_json) {
  KL_ASSIGN_OR_RETURN(compiler::Circuit circuit, compiler::ParseCircuit(circuit_json));
  circuit.has_private_weights = true;
  KL_ASSIGN_OR_RETURN(const v1::Plan plan, compiler::Compile(circuit, ckks::ParameterChoice()));
  const v1::Plan interface = plan::ExtractInterface(plan);
  Publication publication{.disclosures = ListDisclosures(circuit, interface)};
  KL_ASSIGN_OR_RETURN(publication.interface, client::DescribeInterface(interface));

  v1::CreateTenantRequest creation;
  creation.set_name(kCatalogTenantId);
  creation.set_allow_existing(true);
  KL_RETURN_IF_ERROR(session.cluster->CreateTenant(creation).status());
  v1::PublishModelRequest request;
  request.set_circuit_json(std::string(circuit_json));
  request.set_request_id(GenerateNonzeroNumber());
  KL_ASSIGN_OR_RETURN(publication.model,
                      ChangeCatalog(session, &Calls::PublishModel, std::move(request)));
  KL_RETURN_IF_ERROR(
      deployment::RecordPublication(session.cluster->GetDirectory(), publication.model));
  return publication;
}

absl::StatusOr<v1::ModelList> WithdrawModel(const OperatorSession& session, const std::string& name,
                                            uint32_t version) {
  KL_ASSIGN_OR_RETURN(v1::ModelSelector selector, client::MakeModelSelector(name, version));
  KL_ASSIGN_OR_RETURN(v1::ModelList withdrawn,
                      ChangeCatalog(session, &Calls::WithdrawModel, std::move(selector)));
  KL_RETURN_IF_ERROR(deployment::RecordWithdrawals(session.cluster->GetDirectory(), withdrawn));
  return withdrawn;
}

}  // namespace keylease
