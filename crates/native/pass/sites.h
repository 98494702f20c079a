// Gives every access, call and variable a key that depends only on the source, and finds it again after the
// optimiser has inlined, merged and moved the code.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "llvm/ADT/MapVector.h"
#include "llvm/ADT/SmallVector.h"
#include "llvm/ADT/StringMap.h"
#include "llvm/IR/Instructions.h"
#include "llvm/IR/Module.h"

namespace cordon {

struct Site {
    uint64_t key = 0;
    // Source names. A variable outside any function has no `function`, and only a variable has a `variable`.
    std::string function, file, variable;
    unsigned line = 0;
    // The size of the load, if the source has a plain load here.
    uint64_t loadBytes = 0;
    // What `elementBytesOf` gave before the optimiser, which may lose the types.
    uint64_t elementBytes = 0;
    // Whether its function asks not to be checked by AddressSanitizer.
    bool isExempt = false;
};

// The source name of a function, with its namespaces but without its parameters.
std::string sourceName(llvm::StringRef linkageName);

// The size of the largest elements that an access or a call indexes. A bare pointer counts as an array of what is there.
uint64_t elementBytesOf(const llvm::Instruction &instruction);

class Sites {
public:
    // Runs before the optimiser.
    void name(llvm::Function &function);

    // The places in the source that an instruction stands for. There are several if the optimiser merged them, and
    // the first is the one to report.
    llvm::SmallVector<Site, 1> of(const llvm::Instruction &instruction) const;
    Site ofVariable(const llvm::AllocaInst &variable) const;
    static Site ofFunction(const llvm::Function &function);
    // This is the same for a function's declarations in other files. No signature can name it.
    static uint64_t keyOfCallee(const llvm::Function &function);
    static Site ofGlobal(const llvm::GlobalVariable &global);

    // Lists the site in the unit's table, and returns its key.
    uint64_t publish(const Site &site);
    void publishAllocator(llvm::StringRef name) { allocators.push_back(name.str()); }
    void emitTable(llvm::Module &module) const;

private:
    void nameInstruction(llvm::Instruction &instruction, Site site);

    std::vector<Site> all;
    llvm::MapVector<uint64_t, Site> published;
    std::vector<std::string> allocators;
};

} // namespace cordon
