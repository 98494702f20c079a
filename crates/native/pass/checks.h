// Puts the checks into a checked copy of a function.
#pragma once

#include "llvm/ADT/DenseMap.h"
#include "llvm/IR/ValueHandle.h"

#include "runtime.h"
#include "sites.h"
#include "variables.h"

namespace cordon {

class Checker {
public:
    Checker(llvm::Function &function, const Variables &frame, const Variables &globals, Sites &sites, Unit &unit)
        : runtime(*function.getParent()), function(function), frame(frame), globals(globals), sites(sites), unit(unit) {
    }

    void run();

    // The record that tells the runtime which site `instruction` is.
    llvm::Constant *siteOf(llvm::Instruction &instruction, uint64_t bytes = 0, unsigned flags = 0);
    // The pointer from which `address` was calculated.
    llvm::Value *baseOf(llvm::Value *address);
    // The same, except that it is `b` for `a + (b - a)`. It may add a call.
    llvm::Value *trueBaseOf(llvm::IRBuilder<> &builder, llvm::Constant *site, llvm::Value *address);
    void checkRange(llvm::Instruction &access, llvm::Value *address, llvm::Value *bytes, bool writes);
    // Whether everything is watched, or a signature names one of the latest sites that have CORDON_SITE_ESCAPES.
    llvm::Value *isWatched(llvm::IRBuilder<> &builder);
    // Makes a crash in the code that follows a fault of `access`.
    void labelForCrashes(llvm::Instruction &access);

    const Runtime runtime;

private:
    struct Access {
        llvm::Instruction *instruction;
        llvm::Value *address;
        uint64_t bytes;
        llvm::Align alignment;
        bool writes;
        unsigned use;
        // `address` is `anchor` plus `offset`.
        llvm::Value *anchor = nullptr;
        int64_t offset = 0;
        // Between accesses in the same stretch, there is no call and no branch.
        unsigned stretch = 0;
        // The number of the first access with this anchor that comes on every path here, with no call since.
        size_t leader = 0;
    };

    llvm::SmallVector<Access, 2> accessesOf(llvm::Instruction &instruction) const;
    void plan(std::vector<Access> &accesses, std::vector<llvm::Instruction *> &others) const;
    const Variable *variableAt(llvm::Value *storage) const;
    bool checkAgainstVariable(llvm::Instruction &access, llvm::Value *address, llvm::Value *bytes, unsigned flags);
    void checkPoison(llvm::Instruction &access, llvm::Value *address, llvm::Value *bytes, unsigned flags);
    llvm::Value *shadowOf(llvm::Instruction &before, llvm::Value *anchor);
    void noteElements(llvm::CallBase &call);
    size_t lookCloser(llvm::IRBuilder<> &builder, llvm::ArrayRef<const Access *> accesses);
    void returnIf(llvm::IRBuilder<> &builder, llvm::Value *condition);
    void checkShadow(llvm::ArrayRef<const Access *> neighbours, llvm::Value *shadow);
    void checkCallee(llvm::CallBase &call);
    void noteExemptReads();
    void labelExemptAccesses(llvm::ArrayRef<llvm::Instruction *> all);
    void checkDivision(llvm::Instruction &division);
    void checkDepth();
    unsigned flagsOf(const Access &access) const;

    llvm::Function &function;
    const Variables &frame, &globals;
    Sites &sites;
    Unit &unit;
    llvm::DenseMap<llvm::Value *, llvm::WeakTrackingVH> bases;
    llvm::SmallPtrSet<llvm::CallBase *, 16> labelledCalls;
    // The function may return in place of these accesses, if it is given a freed block.
    llvm::SmallPtrSet<const llvm::Instruction *, 4> releasing;
};

// Keeps a crash in this function from being blamed on the last access of the one before it.
void labelStart(llvm::Function &function);

} // namespace cordon
