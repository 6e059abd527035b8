// Generations, wards, and the secrets and certificate of a home.
#pragma once

#include "client/client.h"
#include "python/bindings/bindings.h"

namespace keylease::python {

void BindKeys(nb::module_& module, nb::class_<client::Client>& client_class);

}  // namespace keylease::python
