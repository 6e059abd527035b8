// Calls from the client library back into Python.
#pragma once

#include <exception>

#include "client/jobs/submission.h"
#include "client/seal/seal_cipher.h"
#include "python/bindings/bindings.h"

namespace keylease::python {

// The Python callbacks of one operation. They run on any of its threads, each time acquiring the
// GIL. An exception from one, or from a signal handler, stops the operation.
class Callbacks {
 public:
  // `report_progress` takes a phase and two counts. `seal_secret` is a
  // keylease.seal.LockedSealSecrets. Either may be None.
  Callbacks(nb::object report_progress, nb::object seal_secret)
      : report_progress_(std::move(report_progress)), seal_secret_(std::move(seal_secret)) {}

  // What these return refers to this object.
  client::ProgressCallback MakeProgressCallback();
  client::SealCallbacks MakeSealCallbacks(uint64_t generation);
  client::StepOptions MakeStepOptions(const client::Client& client);
  // Null without a SEAL secret.
  std::shared_ptr<const client::SlotCipher> OpenCipher(const client::Client& client,
                                                       const client::BoundPlan& plan);

  // As python::Unwrap, but rethrows the exception of a callback if one stopped the operation.
  template <typename Result>
  auto Unwrap(Result result) const {
    if (exception_) std::rethrow_exception(exception_);
    return python::Unwrap(std::move(result));
  }

 private:
  template <typename Call>
  auto CallPython(Call call) -> decltype(call());

  const nb::object report_progress_;
  const nb::object seal_secret_;
  // Written with the GIL held.
  std::exception_ptr exception_;
};

}  // namespace keylease::python
