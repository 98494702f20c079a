// What the pass adds for a harness, which runs only in the sandbox and so can spare the time.
#pragma once

#include "sites.h"

namespace cordon {

// Whether the module is being compiled for a harness, and not for a server.
bool isHarness();
// Keeps `cordon_trace`, a hash of all the numbers that decide what the program does.
void addTrace(llvm::Function &copy);
// Keeps `cordon_request_key`, the name that the request has as an object.
void nameRequest(llvm::Function &copy, const llvm::Function &original, Sites &sites);

} // namespace cordon
