// Access to Intel's ipsec-mb library, whose AVX-512 code is faster than OpenSSL 3.0's.
#pragma once

#ifdef __x86_64__

#include <intel-ipsec-mb.h>

#include "ckks/ring/context.h"

namespace keylease::ckks {

// Whether `instruction_set` permits AVX-512, and the processor has the library's other extensions.
bool CanUseIpsecManager(InstructionSet instruction_set);

// The calling thread's manager. Requires CanUseIpsecManager. Complete every job before returning.
IMB_MGR* GetIpsecManager();

}  // namespace keylease::ckks

#endif  // __x86_64__
