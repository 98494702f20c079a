// What the pass adds for a harness, which runs only in the sandbox and so can spare the time.
#pragma once

#include "sites.h"

namespace cordon {

// Whether the module is being compiled for a harness, and not for a server.
bool isHarness();
// Comes before the optimiser.
void prepareHarness(llvm::Module &module, Sites &sites);

} // namespace cordon
