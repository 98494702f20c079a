// Gives each function a gate of its own, so that an armed server can run plain code until it nears a signed bug.
// `runtime/checks/levels.c` has the rules.
#pragma once

#include <vector>

#include "cordon_gates.h"
#include "resume.h"
#include "runtime.h"

namespace cordon {

class Gates {
public:
    Gates(llvm::Module &module, Unit &unit);

    // Returns the byte that sends `original` to its copies. That is the module's one flag, unless the build has gates.
    // The sites that the unit gets from now until the next call are this function's.
    llvm::Constant *add(llvm::Function &original);
    // Makes a copy of that function tell the runtime if it is near a bug, at its start and after each wait, or is about
    // to allocate for a named origin.
    void watch(llvm::Function &copy, const Waits &waits);
    // Comes before the copies are made. A hook's work that only calls through a pointer then counts as that callee.
    void announceWork(llvm::Function &function);
    // Comes after the last function's sites.
    void emit();

private:
    llvm::Constant *gate() const;
    void callIf(uint8_t bit, llvm::StringRef name, llvm::Instruction *before);
    void finishFunction();
    void linkOrigins(llvm::LoadInst &first);

    llvm::Module &module;
    Unit &unit;
    llvm::GlobalVariable *placeholder = nullptr;
    std::vector<cordon_function> functions;
    std::vector<uint32_t> links;
    bool followsCallers;
};

} // namespace cordon
