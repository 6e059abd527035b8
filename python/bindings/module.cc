#include "base/status.h"
#include "client/keys/secret_directory.h"
#include "python/bindings/bindings.h"

namespace keylease::python {
namespace {

void TranslateStatusError(const std::exception_ptr& exception, void* /*payload*/) {
  try {
    std::rethrow_exception(exception);
  } catch (const StatusError& error) {
    // SIGINT may have cancelled the call.
    if (PyErr_CheckSignals() != 0) return;
    const nb::object raised =
        nb::module_::import_("keylease.errors")
            .attr("make_error")(
                GetErrorCodeName(GetErrorCode(error.status)),
                nb::bytes(error.status.message().data(), error.status.message().size())
                    .attr("decode")("utf-8", "replace"),
                std::chrono::duration<double>(GetRetryAfter(error.status)).count());
    PyErr_SetObject(raised.type().ptr(), raised.ptr());
  }
}

}  // namespace
}  // namespace keylease::python

// NOLINTNEXTLINE(performance-unnecessary-value-param): the macro declares the parameter.
NB_MODULE(_core, module) {
  nanobind::register_exception_translator(keylease::python::TranslateStatusError);
  // Daemon threads and forked children hold objects until the process ends.
  nanobind::set_leak_warnings(false);
  keylease::python::InstallExitHandler();
  module.def("is_network_inherited", keylease::client::IsNetworkInherited);
  module.def("claim_network", [] { keylease::python::Unwrap(keylease::client::ClaimNetwork()); });
  module.def("take_new_secret_notices", [] {
    nanobind::list notices;
    for (const std::string& notice : keylease::client::TakeNewSecretNotices()) {
      notices.append(nanobind::bytes(notice.data(), notice.size()));
    }
    return notices;
  });
  module.attr("__version__") = KEYLEASE_VERSION;
  keylease::python::BindCircuits(module);
  keylease::python::BindBatches(module);
  keylease::python::BindClient(module);
  keylease::python::BindCatalog(module);
  keylease::python::BindCluster(module);
  keylease::python::BindScorer(module);
  keylease::python::BindSignals(module);
  keylease::python::BindStudies(module);
  keylease::python::BindSubmission(module);
}
