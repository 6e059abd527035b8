// The model catalog, for tenants and for the operator, and the deletion of circuits.
#include "base/digest.h"
#include "client/circuit_service.h"
#include "client/client.h"
#include "operator/catalog_publisher.h"
#include "python/bindings/bindings.h"

namespace keylease::python {
namespace {

using client::Client;
using Models = std::vector<v1::CatalogModel>;

Models UnwrapModels(const absl::StatusOr<v1::ModelList>& list) {
  Unwrap(list.status());
  return {list->models().begin(), list->models().end()};
}

OperatorSession OpenSession(const std::filesystem::path& directory) {
  Unwrap(client::ClaimNetwork());
  return Unwrap(OperatorSession::Open(directory));
}

}  // namespace

void BindCatalog(nb::module_& module) {
  using Path = const std::filesystem::path&;
  using Text = const std::string&;
  nb::class_<v1::CatalogModel>(module, "CatalogModel", "One published version of a circuit.")
      .def_prop_ro("name", [](const v1::CatalogModel& self) { return self.name(); })
      .def_prop_ro("version", &v1::CatalogModel::version)
      .def_prop_ro("circuit_digest",
                   [](const v1::CatalogModel& self) { return EncodeHex(self.source().digest()); })
      .def_prop_ro("is_withdrawn", &v1::CatalogModel::is_withdrawn)
      .def("__repr__", [](const v1::CatalogModel& self) {
        return "<CatalogModel " + self.name() + " version " + std::to_string(self.version()) + ">";
      });
  nb::class_<Publication>(module, "Publication",
                          "A published version, and what its subscribers learn.")
      .def_ro("model", &Publication::model)
      .def_ro("disclosures", &Publication::disclosures);

  module.def(
      "delete_circuit",
      [](Client& client, Text name) {
        Unwrap(client::DeleteCircuit(client.GetGatewayPool(), name));
      },
      ReleaseGil());
  module.def(
      "has_pending_version",
      [](Client& client, Text name) {
        return Unwrap(client.GetTenant()).pending_circuit_digests().contains(name);
      },
      ReleaseGil());
  module.def(
      "list_offered_models",
      [](Client& client) { return UnwrapModels(client::ListCatalog(client.GetGatewayPool())); },
      ReleaseGil());
  module.def(
      "subscribe_circuit",
      [](Client& client, Text name, uint32_t version) {
        return Unwrap(client::SubscribeCircuit(client.GetGatewayPool(), name, version));
      },
      ReleaseGil());

  module.def(
      "publish_model",
      [](Path directory, Text json) { return Unwrap(PublishModel(OpenSession(directory), json)); },
      ReleaseGil());
  module.def(
      "list_models",
      [](Path directory) {
        return UnwrapModels(client::ListCatalog(*OpenSession(directory).gateways));
      },
      ReleaseGil());
  module.def(
      "withdraw_model",
      [](Path directory, Text name, uint32_t version) {
        return UnwrapModels(WithdrawModel(OpenSession(directory), name, version));
      },
      ReleaseGil());
}

}  // namespace keylease::python
